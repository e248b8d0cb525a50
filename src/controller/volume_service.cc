#include "controller/volume_service.h"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <tuple>
#include <utility>

#include "base/result_macros.h"
#include "base/text.h"
#include "controller/volume_status.h"
#include "rpc/rpc.h"
#include "rpc/storage_messages.h"

namespace spindown {
namespace {

constexpr Duration kOperationSlack = 30s;
constexpr Duration kReportTimeout = 500ms;
constexpr Duration kReclaimPollInterval = 100ms;
constexpr Duration kGarbageHintTimeout = 5s;
// Only the first creations of a burst wait for spin-ups; see journal/controller.md.
constexpr uint32_t kMaxAwaitedCreationCount = 8;
constexpr Duration kCreationBurstGap = 1min;
constexpr Duration kCommandRetention = 24h;
// Model time.
constexpr Duration kReclaimTimeout = 1min;
constexpr Duration kSleepTimeout = 5min;
constexpr Duration kStandbyTimeout = 75s;

// Keyed by volume ID: the last `volume sleep` or `volume wake`.
struct CommandRecord {
  static constexpr std::string_view kKeyPrefix = "commands/";

  VolumeId id = 0;
  bool should_sleep = false;
  WallTime time;
};

Result<> ValidateName(std::string_view kind, std::string_view name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("._-").contains(character);
  };
  if (!name.empty() && name.size() <= kMaxNameLength && absl::ascii_isalnum(name.front()) &&
      std::ranges::all_of(name, is_allowed)) {
    return {};
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "invalid {} name {:?}: expected 1 to {} letters, digits, '.', '_' or '-', "
                   "starting with a letter or a digit",
                   kind, name.substr(0, 2 * kMaxNameLength), kMaxNameLength);
}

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
    SPINDOWN_RETURN_IF_ERROR(ValidateName("client", *update.granted_client));
    clients.insert(*update.granted_client);
  }
  if (clients.size() > kMaxAllowedClientCount) {
    return MakeError(ErrorCode::kLimitExceeded, "volume {} already has {} allowed clients",
                     record.name, kMaxAllowedClientCount);
  }
  record.allowed_clients.assign(clients.begin(), clients.end());
  return {};
}

bool CanFinishReclaim(const ClusterState& cluster, const VolumeReport& report) {
  return report.offloaded_bytes > 0 &&
         std::ranges::all_of(report.home_disks, [&](const HomeDiskReport& home) {
           return cluster.IsDiskReachable(home.disk);
         });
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

  const auto commands = co_await context_.store.List<CommandRecord>();
  if (!commands) co_return ForwardError(commands);
  for (const auto& [command, revision] : *commands) {
    const Duration age =
        std::max<Duration>(context_.runtime.clock.GetWallTime() - command.time, 0s);
    if (age > kCommandRetention || !volumes.contains(command.id)) continue;
    const Duration model_age = FromSeconds(ToSeconds(age) * context_.config.time_scale);
    context_.cluster.FindVolume(command.id)->observation.command = {
        command.should_sleep, context_.runtime.model_clock.GetTime() - model_age};
  }
  co_return {};
}

// A later leader must not obey a sleep command that a read has ended.
void VolumeService::ApplyPlan() {
  for (auto& [id, volume] : context_.cluster.observation().volumes) {
    if (volume.command && volume.command->should_sleep &&
        context_.planner.plan().volumes.at(id).power_state != VolumePowerState::kSleeping) {
      volume.command.reset();
      tasks_.Spawn(DeleteCommand(id));
    }
  }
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

  const Result<> serving =
      co_await WaitForVolume(id, "start serving", GetWakeTimeout(), [&](const VolumeEntry& volume) {
        return context_.cluster.IsServing(volume) &&
               volume.state_revision >= volume.observation.report.layout_revision;
      });
  if (!serving) co_return ForwardError(serving);
  if (specification.should_wait_until_awake && !is_bulk) {
    // The volume serves even if a cap keeps it from waking.
    std::ignore = co_await WaitForVolume(
        id, "wake", GetWakeTimeout(),
        [&](const VolumeEntry& volume) { return IsAwake(volume) || IsSleeping(volume); });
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
  co_return co_await WaitForVolume(id, "apply its new size", GetWakeTimeout(),
                                   [&](const VolumeEntry& volume) {
                                     return volume.observation.report.record_revision >= *revision;
                                   });
}

Task<Result<>> VolumeService::DeleteVolume(VolumeId id) {
  const Semaphore::Permit placement_permit = co_await context_.cluster.placement_mutex().Acquire();
  const Semaphore::Permit epoch_permit = co_await assigner_.epoch_mutex().Acquire();
  const Result<VolumeEntry*> volume = GetVolume(id);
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

Task<Result<>> VolumeService::SleepVolume(VolumeId id) {
  const Result<VolumeEntry*> volume = GetVolume(id);
  if (!volume) co_return ForwardError(volume);
  if ((*volume)->record().volume_class == VolumeClass::kLatency) {
    co_return MakeError(ErrorCode::kConflict, "volume {} has the class latency, which never sleeps",
                        (*volume)->record().name);
  }
  if (Result<> reclaimed = co_await ReclaimBeforeSleep(id); !reclaimed) co_return reclaimed;
  if (Result<> set = co_await SetCommand(id, true); !set) co_return set;
  Result<> slept = co_await WaitForVolume(
      id, "go to sleep", context_.ToClockDuration(kSleepTimeout) + kOperationSlack,
      [&](const VolumeEntry& entry) { return IsSleeping(entry) || !entry.observation.command; });
  if (!slept) co_return slept;
  // The I/O of other volumes can keep a disk spinning, so a timeout is no failure.
  std::ignore = co_await WaitForVolume(
      id, "stop its disks", context_.ToClockDuration(kStandbyTimeout) + 2s,
      [&](const VolumeEntry& entry) { return AreIdleDisksInStandby(entry); });
  co_return {};
}

Task<Result<>> VolumeService::WakeVolume(VolumeId id) {
  if (Result<> set = co_await SetCommand(id, false); !set) co_return set;
  co_return co_await WaitForVolume(id, "wake", GetWakeTimeout(),
                                   [&](const VolumeEntry& entry) { return IsAwake(entry); });
}

// A wake command makes the policy reclaim at once. This boots no server, does not wake a sleeping
// volume, and gives up on a volume that keeps being written.
Task<Result<>> VolumeService::ReclaimBeforeSleep(VolumeId id) {
  const TimePoint deadline = context_.GetTime() + context_.ToClockDuration(kReclaimTimeout);
  for (bool is_commanded = false; context_.GetTime() < deadline; is_commanded = true) {
    const VolumeEntry* volume = context_.cluster.FindVolume(id);
    if (volume == nullptr || !context_.cluster.IsServing(*volume) || IsSleeping(*volume)) break;
    co_await heartbeats_.CollectReport(context_.cluster.nodes().at(volume->epoch.manager),
                                       context_.GetTime() + kReportTimeout);
    volume = context_.cluster.FindVolume(id);
    if (volume == nullptr || !CanFinishReclaim(context_.cluster, volume->observation.report)) break;
    if (!is_commanded) {
      if (Result<> set = co_await SetCommand(id, false); !set) co_return set;
    }
    co_await context_.runtime.clock.SleepFor(kReclaimPollInterval);
  }
  co_return {};
}

Task<Result<>> VolumeService::SetCommand(VolumeId id, bool should_sleep) {
  const Semaphore::Permit permit = co_await context_.cluster.placement_mutex().Acquire();
  const Result<VolumeEntry*> volume = GetVolume(id);
  if (!volume) co_return ForwardError(volume);
  const CommandRecord record{id, should_sleep, context_.runtime.clock.GetWallTime()};
  const Result<Revision> saved = co_await context_.store.Write({.puts = {MakePut(id, record)}});
  if (!saved) co_return ForwardError(saved);
  (*volume)->observation.command = {should_sleep, context_.runtime.model_clock.GetTime()};
  context_.cluster.changed().Set();
  co_return {};
}

Task<> VolumeService::DeleteCommand(VolumeId id) {
  const Semaphore::Permit permit = co_await context_.cluster.placement_mutex().Acquire();
  const auto deleted = co_await context_.store.Write({.deletes = {MakeKey<CommandRecord>(id)}});
  if (!deleted)
    spdlog::warn("cannot delete the command of volume {}: {}", id, deleted.error().message);
}

// Returns the number of creations in the current burst, including this one.
uint32_t VolumeService::CountCreation() {
  if (context_.GetTime() > burst_end_time_) burst_creation_count_ = 0;
  burst_end_time_ = context_.GetTime() + kCreationBurstGap;
  return ++burst_creation_count_;
}

Result<VolumeEntry*> VolumeService::GetVolume(VolumeId id) const {
  if (VolumeEntry* const volume = context_.cluster.FindVolume(id)) return volume;
  return MakeError(ErrorCode::kNotFound, "the volume with ID {} has been deleted", id);
}

Result<VolumeRecord> VolumeService::MakeRecord(const VolumeSpecification& specification) const {
  SPINDOWN_RETURN_IF_ERROR(ValidateName("volume", specification.name));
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
  SPINDOWN_ASSIGN_OR_RETURN(const VolumeEntry* const volume, GetVolume(id));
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

bool VolumeService::AreIdleDisksInStandby(const VolumeEntry& volume) const {
  return std::ranges::all_of(GetVolumeStatus(context_, volume).home_disks, [&](DiskId disk) {
    // An earlier directive that is still in flight can spin the disk up.
    const NodeEntry& node = context_.cluster.nodes().at(disk.node);
    if (node.is_running() && node.unacknowledged_version) return false;
    return context_.cluster.GetDiskState(disk) == DiskState::kStandby ||
           !context_.cluster.IsDiskReachable(disk) || context_.planner.ShouldSpin(disk);
  });
}

bool VolumeService::IsSleeping(const VolumeEntry& volume) const {
  return GetVolumeStatus(context_, volume).condition == VolumeCondition::kSleeping;
}

// Also requires the disks of the preferred log pair, so that a write does not stall either.
bool VolumeService::IsAwake(const VolumeEntry& volume) const {
  VolumeStatus status = GetVolumeStatus(context_, volume);
  if (status.condition != VolumeCondition::kActive &&
      status.condition != VolumeCondition::kReduced) {
    return false;
  }
  const std::vector<LogPair>& pairs = context_.planner.plan().volumes.at(volume.id()).log_pairs;
  std::set<DiskId> disks = std::move(status.home_disks);
  if (!pairs.empty()) disks.insert(pairs.front().begin(), pairs.front().end());
  return std::ranges::all_of(disks, [&](DiskId disk) {
    return IsSpinning(context_.cluster.GetDiskState(disk)) || !context_.planner.ShouldSpin(disk) ||
           !IsIntact(context_.cluster, {.disk = disk});
  });
}

Task<Result<>> VolumeService::WaitForVolume(VolumeId id, std::string_view goal, Duration timeout,
                                            VolumePredicate predicate) {
  const bool is_done = co_await context_.planner.WaitUntil(
      [&] {
        const VolumeEntry* const volume = context_.cluster.FindVolume(id);
        return volume == nullptr || predicate(*volume);
      },
      timeout);
  const Result<VolumeEntry*> volume = GetVolume(id);
  if (!volume) co_return ForwardError(volume);
  if (is_done) co_return {};
  const VolumeStatus status = GetVolumeStatus(context_, **volume);
  const VolumePlan* const plan = context_.planner.FindVolumePlan(id);
  co_return MakeError(
      ErrorCode::kTimeout, "volume {} did not {} within {:.0f} s; it is {}: {}",
      (*volume)->record().name, goal, ToSeconds(timeout), FormatEnum(status.condition),
      status.blocked_reason.empty() && plan != nullptr ? plan->reason : status.blocked_reason);
}

// Allows for a shutdown, a boot and staggered spin-ups.
Duration VolumeService::GetWakeTimeout() const {
  return GetShutdownTimeout(context_.config) + GetBootTimeout(context_.config) +
         context_.ToClockDuration(4 * context_.disk_profile.spin_up_time) + kOperationSlack;
}

}  // namespace spindown
