#include "controller/volume_service.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <tuple>
#include <utility>

#include "base/result_macros.h"
#include "base/text.h"
#include "controller/sleep_service.h"
#include "controller/volume_status.h"
#include "controller/volume_wait.h"
#include "rpc/rpc.h"
#include "rpc/storage_messages.h"

namespace spindown {
namespace {

constexpr Duration kGarbageHintTimeout = 5s;
// Only the first creations of a burst wait for spin-ups; see journal/controller.md.
constexpr uint32_t kMaxAwaitedCreationCount = 8;
constexpr Duration kCreationBurstGap = 1min;

Result<> ValidateSize(uint64_t size) {
  if (size != 0 && size % kSectorSize == 0 && size <= kMaxVolumeSize) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "invalid volume size {}: expected a positive multiple of {} bytes, at most {}",
                   size, kSectorSize, FormatSize(kMaxVolumeSize));
}

Result<> UpdateClients(VolumeRecord& record, const VolumeUpdate& update) {
  std::set clients(record.allowed_clients.begin(), record.allowed_clients.end());
  if (update.revoked_client) clients.erase(*update.revoked_client);
  if (update.granted_client) {
    SPINDOWN_RETURN_IF_ERROR(CheckName("client", *update.granted_client));
    clients.insert(*update.granted_client);
  }
  if (clients.size() > kMaxAllowedClientCount) {
    return MakeError(ErrorCode::kLimitExceeded, "volume {} already has {} allowed clients",
                     record.name, kMaxAllowedClientCount);
  }
  record.allowed_clients.assign(clients.begin(), clients.end());
  return {};
}

std::string DescribeVolume(const VolumeRecord& record) {
  return fmt::format("size {}, class {}, {} replicas, {} allowed clients", FormatSize(record.size),
                     FormatEnum(record.volume_class), record.replica_count,
                     record.allowed_clients.size());
}

}  // namespace

Result<const VolumeEntry*> FindVolumeByName(const ClusterState& cluster, std::string_view name) {
  for (const auto& [id, volume] : cluster.volumes()) {
    if (volume.record().name == name) return &volume;
  }
  return MakeError(ErrorCode::kNotFound, "volume {:?} does not exist", name);
}

Task<Result<>> VolumeService::Load() {
  std::optional<VolumeCounterRecord> counter;
  if (Result<> loaded = co_await context_.store.LoadSingleton(counter); !loaded) co_return loaded;
  if (counter) last_id_ = counter->last_id;
  const auto& volumes = context_.cluster.volumes();
  if (!volumes.empty()) last_id_ = std::max(last_id_, volumes.rbegin()->first);
  co_return {};
}

Task<Result<VolumeId>> VolumeService::CreateVolume(VolumeSpecification specification) {
  Semaphore::Permit permit = co_await context_.cluster.placement_mutex().Acquire();
  Result<VolumeRecord> record = MakeRecord(specification);
  if (!record) co_return ForwardError(record);
  const VolumeId id = last_id_ = record->id;
  const Result<Revision> revision = co_await context_.store.Write(
      {.puts = {MakePut("", VolumeCounterRecord{id}), MakePut(id, *record),
                MakePut(record->name, VolumeNameRecord{record->name, id})}});
  if (!revision) co_return ForwardError(revision);
  context_.events.RecordEvent("volume_created", record->name, DescribeVolume(*record));
  context_.cluster.ApplyVolumeRecord({*std::move(record), *revision});
  permit = {};
  const bool is_bulk = CountCreation() > kMaxAwaitedCreationCount;

  const Result<> serving = co_await WaitForVolume(
      context_, id, "start serving", GetWakeTimeout(context_), [&](const VolumeEntry& volume) {
        return context_.cluster.IsServing(volume) &&
               volume.state_revision >= volume.observation.report.layout_revision;
      });
  if (!serving) co_return ForwardError(serving);
  if (specification.should_wait_until_awake && !is_bulk) {
    // The volume serves even if a cap keeps it from waking.
    std::ignore = co_await WaitForVolume(
        context_, id, "wake", GetWakeTimeout(context_), [&](const VolumeEntry& volume) {
          return IsVolumeAwake(context_, volume) || IsVolumeSleeping(context_, volume);
        });
  }
  co_return id;
}

Task<Result<>> VolumeService::UpdateVolume(VolumeId id, VolumeUpdate update) {
  Semaphore::Permit permit = co_await context_.cluster.placement_mutex().Acquire();
  Result<VolumeRecord> record = MakeUpdatedRecord(id, update);
  if (!record) co_return ForwardError(record);
  const Result<Revision> revision = co_await context_.store.Write({.puts = {MakePut(id, *record)}});
  if (!revision) co_return ForwardError(revision);
  context_.events.RecordEvent("volume_updated", record->name, DescribeVolume(*record));
  context_.cluster.ApplyVolumeRecord({*std::move(record), *revision});
  permit = {};

  if (!update.size) co_return {};
  co_return co_await WaitForVolume(context_, id, "apply its new size", GetWakeTimeout(context_),
                                   [&](const VolumeEntry& volume) {
                                     return volume.observation.report.record_revision >= *revision;
                                   });
}

Task<Result<>> VolumeService::DeleteVolume(VolumeId id) {
  const Semaphore::Permit placement_permit = co_await context_.cluster.placement_mutex().Acquire();
  const Semaphore::Permit epoch_permit = co_await assigner_.epoch_mutex().Acquire();
  const Result<VolumeEntry*> volume = FindVolumeById(context_, id);
  if (!volume) co_return ForwardError(volume);
  const std::string name = (*volume)->record().name;
  const Result<Revision> deleted = co_await context_.store.Write(
      {.deletes = {MakeKey<VolumeRecord>(id), MakeKey<VolumeNameRecord>(name),
                   MakeKey<EpochRecord>(id), MakeKey<VolumeState>(id), MakeKey<HistoryRecord>(id),
                   MakeKey<CommandRecord>(id)}});
  if (!deleted) co_return ForwardError(deleted);

  const VolumeStatus status = GetVolumeStatus(context_, **volume);
  std::set<NodeId> holders = status.logger_nodes;
  for (const DiskId disk : status.home_disks) holders.insert(disk.node);
  for (const NodeId holder : holders) {
    const NodeEntry& node = context_.cluster.nodes().at(holder);
    if (!node.is_running()) continue;
    CallPeer(context_.runtime.network, node.peer, CollectGarbageRequest{id}, kGarbageHintTimeout);
  }
  context_.cluster.EraseVolume(id);
  context_.events.RecordEvent("volume_deleted", name, "deleted by request");
  co_return {};
}

Task<Result<>> VolumeService::AcceptLoss(VolumeId id) {
  // The recovery reports each stream once the disks of both members have spun up.
  while (true) {
    bool is_serving = false;
    Result<> status = co_await WaitForVolume(
        context_, id, "start serving", GetWakeTimeout(context_), [&](const VolumeEntry& volume) {
          is_serving = context_.cluster.IsServing(volume);
          return is_serving || !std::ranges::includes(volume.record().abandoned_streams,
                                                      volume.observation.report.lost_streams);
        });
    if (status && !is_serving) status = co_await AbandonLostStreams(id);
    if (!status || is_serving) co_return status;
  }
}

// The record names the streams, so that the operator's consent does not extend to a later loss.
Task<Result<>> VolumeService::AbandonLostStreams(VolumeId id) {
  const Semaphore::Permit permit = co_await context_.cluster.placement_mutex().Acquire();
  const Result<VolumeEntry*> volume = FindVolumeById(context_, id);
  if (!volume) co_return ForwardError(volume);
  VolumeRecord record = (*volume)->record();
  std::ranges::set_union(std::exchange(record.abandoned_streams, {}),
                         (*volume)->observation.report.lost_streams,
                         std::back_inserter(record.abandoned_streams));
  const Result<Revision> revision = co_await context_.store.Write({.puts = {MakePut(id, record)}});
  if (!revision) co_return ForwardError(revision);
  context_.events.RecordEvent("volume_loss_accepted", record.name,
                              fmt::format("the missing records of streams {} are abandoned",
                                          fmt::join(record.abandoned_streams, ", ")));
  context_.cluster.ApplyVolumeRecord({std::move(record), *revision});
  co_return {};
}

// Returns the number of creations in the current burst, including this one.
uint32_t VolumeService::CountCreation() {
  if (context_.GetTime() > burst_end_time_) burst_creation_count_ = 0;
  burst_end_time_ = context_.GetTime() + kCreationBurstGap;
  return ++burst_creation_count_;
}

Result<VolumeRecord> VolumeService::MakeRecord(const VolumeSpecification& specification) const {
  SPINDOWN_RETURN_IF_ERROR(CheckName("volume", specification.name));
  SPINDOWN_RETURN_IF_ERROR(ValidateSize(specification.size));
  if (specification.replica_count != 2 && specification.replica_count != 3) {
    return MakeError(ErrorCode::kInvalidArgument, "invalid replica count {}: expected 2 or 3",
                     specification.replica_count);
  }
  if (FindVolumeByName(context_.cluster, specification.name)) {
    return MakeError(ErrorCode::kAlreadyExists, "volume {} already exists", specification.name);
  }
  if (context_.cluster.volumes().size() >= kMaxVolumeCount) {
    return MakeError(ErrorCode::kLimitExceeded, "the cluster has the maximum of {} volumes",
                     kMaxVolumeCount);
  }
  VolumeRecord record{.id = last_id_ + 1,
                      .name = specification.name,
                      .size = specification.size,
                      .volume_class = specification.volume_class,
                      .replica_count = specification.replica_count,
                      .is_preallocated = specification.is_preallocated};
  SPINDOWN_RETURN_IF_ERROR(PlaceRuns(record));
  return record;
}

Result<VolumeRecord> VolumeService::MakeUpdatedRecord(VolumeId id,
                                                      const VolumeUpdate& update) const {
  SPINDOWN_ASSIGN_OR_RETURN(const VolumeEntry* const volume, FindVolumeById(context_, id));
  VolumeRecord record = volume->record();
  record.volume_class = update.volume_class.value_or(record.volume_class);
  SPINDOWN_RETURN_IF_ERROR(UpdateClients(record, update));
  if (!update.size) return record;
  SPINDOWN_RETURN_IF_ERROR(ValidateSize(*update.size));
  if (*update.size < record.size) {
    return MakeError(ErrorCode::kConflict, "volume {} cannot shrink from {} to {} bytes",
                     record.name, record.size, *update.size);
  }
  record.size = *update.size;
  SPINDOWN_RETURN_IF_ERROR(PlaceRuns(record));
  return record;
}

Result<> VolumeService::PlaceRuns(VolumeRecord& record) const {
  if (!record.runs.empty() && record.runs.back().range.end() >= record.size) return {};
  SPINDOWN_ASSIGN_OR_RETURN(
      const std::vector<RunPlacement> runs,
      context_.planner.policy().PlaceRuns(context_.cluster.observation(), record));
  record.runs.insert(record.runs.end(), runs.begin(), runs.end());
  return {};
}

}  // namespace spindown
