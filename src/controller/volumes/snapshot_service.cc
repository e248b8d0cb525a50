#include "controller/volumes/snapshot_service.h"

#include <fmt/ranges.h>
#include <algorithm>
#include <set>
#include <utility>

#include "base/result_macros.h"
#include "base/text.h"
#include "controller/volumes/run_extension.h"
#include "controller/volumes/snapshot_checks.h"
#include "controller/volumes/volume_cut.h"
#include "controller/volumes/volume_wait.h"
#include "rpc/snapshot_messages.h"

namespace spindown {
namespace {

constexpr Duration kRetryDelay = 50ms;
constexpr Duration kApplyTimeout = 2s;
// It doubles only after an attempt that failed because a hold expired.
constexpr Duration kFirstHoldTimeout = 40ms;
constexpr Duration kMaxHoldTimeout = 1280ms;
constexpr Duration kGrowthRetryDelay = 10s;
// The first store takes this share of the volume's size, and at least kMinStoreSize of a large one.
constexpr uint64_t kStoreDivisor = 64;
constexpr uint64_t kMinStoreSize = 256 * kMiB;
constexpr uint64_t kMaxGrowthDivisor = 64;

uint64_t DrawId(Random& random) { return 1 + random.DrawBelow(UINT64_MAX); }

bool IsRevertComplete(const VolumeEntry& volume) {
  const std::optional<RevertIntent>& intent = volume.record().revert_intent;
  return intent && intent->id == volume.observation.report->snapshots.completed_revert_id;
}

bool IsCloneComplete(const VolumeEntry& volume) {
  return volume.record().clone_origin && volume.observation.report->snapshots.uncopied_size == 0;
}

bool HasAbandonedCut(const VolumeEntry& volume) {
  return volume.observation.report->snapshots.cut_revision == volume.record_revision;
}

bool HasEndedStep(const VolumeEntry& volume) {
  return HasAbandonedCut(volume) || IsRevertComplete(volume) || IsCloneComplete(volume);
}

bool NeedsLargerStore(const VolumeEntry& volume) {
  const uint64_t size = volume.observation.report->snapshots.requested_store_size;
  return size > 0 && size > volume.record().GetPlacedSize(kSnapshotStoreOffset) &&
         volume.observation.report->record_revision == volume.record_revision;
}

std::unexpected<Error> MakeOversizedCutError(const Error& cause) {
  return MakeError(ErrorCode::kLimitExceeded, "no snapshot was created; name fewer volumes: {}",
                   cause.message);
}

Result<> ValidateNames(const std::vector<SnapshotName>& names) {
  if (names.empty() || names.size() > kMaxCutVolumeCount) {
    return MakeError(ErrorCode::kInvalidArgument, "expected 1 to {} snapshots in one cut, not {}",
                     kMaxCutVolumeCount, names.size());
  }
  std::set<std::string> volume_names;
  for (const SnapshotName& name : names) {
    SPINDOWN_RETURN_IF_ERROR(CheckName("snapshot", name.snapshot_name));
    if (!volume_names.insert(name.volume_name).second) {
      return MakeError(ErrorCode::kInvalidArgument, "volume {:?} appears twice in one cut",
                       name.volume_name);
    }
  }
  return {};
}

}  // namespace

Task<Result<>> SnapshotService::CreateSnapshots(std::vector<SnapshotName> names) {
  if (Result<> valid = ValidateNames(names); !valid) co_return valid;
  const TimePoint deadline = environment_.GetTime() + GetWakeTimeout(environment_);
  for (Duration hold_timeout = kFirstHoldTimeout;;) {
    const Result<> created = co_await AttemptCut(names, hold_timeout);
    if (created) break;
    const bool has_expired = HasError(created, ErrorCode::kTimeout);
    if (!has_expired && !HasError(created, ErrorCode::kUnavailable)) co_return created;
    if (environment_.GetTime() >= deadline) {
      co_return MakeError(ErrorCode::kTimeout, "no snapshot was created: {}",
                          created.error().message);
    }
    if (has_expired) hold_timeout = std::min(2 * hold_timeout, kMaxHoldTimeout);
    co_await environment_.clock().SleepFor(kRetryDelay + hold_timeout);
  }
  for (const SnapshotName& name : names) {
    if (Result<> applied = co_await AwaitManager(name.volume_name); !applied) co_return applied;
  }
  co_return {};
}

Task<Result<>> SnapshotService::CreateScheduledSnapshot(SnapshotName name, ScheduledCut scheduled) {
  const std::vector names{std::move(name)};
  const Duration hold_timeout = scheduled.is_retry ? kMaxHoldTimeout : kFirstHoldTimeout;
  co_return co_await AttemptCut(names, hold_timeout, &scheduled);
}

Task<Result<>> SnapshotService::AttemptCut(const std::vector<SnapshotName>& names,
                                           Duration hold_timeout, const ScheduledCut* scheduled) {
  std::vector<std::string> volume_names;
  volume_names.reserve(names.size());
  for (const SnapshotName& name : names) volume_names.push_back(name.volume_name);
  const VolumeLocks::Guard guard = co_await LockVolumesByName(cluster_, std::move(volume_names));
  std::vector<const VolumeEntry*> volumes;
  for (const SnapshotName& name : names) {
    const Result<const VolumeEntry*> volume = CheckNewSnapshot(cluster_, name);
    if (!volume) co_return ForwardError(volume);
    if (scheduled != nullptr && (*volume)->id() != scheduled->volume) {
      co_return MakeError(ErrorCode::kNotFound, "volume {} was deleted or renamed",
                          name.volume_name);
    }
    volumes.push_back(*volume);
  }
  if (Result<> added = co_await AddStores(volumes); !added) co_return added;
  const Result<Cut> cut = co_await CutVolumes(environment_, store_, volumes,
                                              DrawId(environment_.random()), hold_timeout);
  if (!cut) co_return ForwardError(cut);
  const WallTime time = environment_.model_clock().GetWallTime();
  std::vector<VolumeRecord> records;
  for (size_t index = 0; index < volumes.size(); ++index) {
    VolumeRecord& record = records.emplace_back(volumes[index]->record());
    record.snapshots.push_back(
        {names[index].snapshot_name, cut->versions[index], record.size, time});
    if (scheduled == nullptr) continue;
    record.snapshots.back().schedule_name = scheduled->schedule_name;
    record.schedule_positions = scheduled->positions;
  }
  const auto written = co_await cluster_.WriteVolumeRecords(std::move(records), cut->conditions);
  if (HasError(written, ErrorCode::kLimitExceeded)) {
    co_return MakeOversizedCutError(written.error());
  }
  if (!written) co_return MakeError(ErrorCode::kUnavailable, "{}", written.error().message);
  if (scheduled != nullptr) co_return {};
  for (const SnapshotName& name : names) {
    events_.RecordEvent("snapshot_created", name.volume_name, name.Format());
  }
  co_return {};
}

Task<Result<>> SnapshotService::AddStores(std::span<const VolumeEntry* const> volumes) {
  SpaceAllocator::Reservation reservation(planner_.space());
  std::vector<VolumeRecord> records;
  for (const VolumeEntry* const volume : volumes) {
    if (volume->record().GetPlacedSize(kSnapshotStoreOffset) > 0) continue;
    VolumeRecord& record = records.emplace_back(volume->record());
    if (record.snapshot_unit_size == 0) {
      record.snapshot_unit_size =
          SelectSnapshotUnitSize(record, environment_.config().disk.extent_size);
    }
    const uint64_t size =
        std::max(record.size / kStoreDivisor, std::min(record.size, kMinStoreSize));
    if (const Result<> enlarged = EnlargeStore(record, size, reservation); !enlarged) {
      co_return MakeError(enlarged.error().code, "the snapshot store of volume {}: {}", record.name,
                          enlarged.error().message);
    }
  }
  if (records.empty()) co_return {};
  const auto written = co_await cluster_.WriteVolumeRecords(std::move(records));
  if (HasError(written, ErrorCode::kLimitExceeded)) {
    co_return MakeOversizedCutError(written.error());
  }
  if (!written) co_return ForwardError(written);
  co_return {};
}

Result<> SnapshotService::EnlargeStore(VolumeRecord& record, uint64_t store_size,
                                       SpaceAllocator::Reservation& reservation) const {
  const uint64_t placed_size = record.GetPlacedSize(kSnapshotStoreOffset);
  Result<> extended;
  for (uint64_t divisor = 1; divisor <= kMaxGrowthDivisor; divisor *= 4) {
    extended = ExtendRuns(record, kSnapshotStoreOffset,
                          placed_size + DivideRoundingUp(store_size - placed_size, divisor),
                          reservation.GetRunPlacer());
    if (extended) return {};
  }
  uint64_t home_capacity = 0;
  for (const auto& [id, node] : cluster_.nodes()) {
    home_capacity = std::max(home_capacity, node.record().home_capacity);
  }
  const uint64_t length =
      AlignUp(std::min(store_size - placed_size, (home_capacity / kMaxGrowthDivisor) + 1),
              environment_.config().disk.extent_size);
  VolumeRecord enlarged = record;
  if (placed_size == 0 || !ExtendStoreInPlace(enlarged, length, cluster_)) return extended;
  // ExtendStoreInPlace has counted only the committed records.
  const auto is_taken = [&](DiskId disk) {
    return reservation.GetUsedSize(disk) + length >
           cluster_.nodes().at(disk.node).record().home_capacity;
  };
  if (std::ranges::any_of(enlarged.runs.back().disks, is_taken)) return extended;
  record = std::move(enlarged);
  reservation.ReserveRecord(cluster_.volumes().at(record.id), record);
  return {};
}

Task<Result<>> SnapshotService::AwaitManager(std::string volume_name) {
  const TimePoint deadline = environment_.GetTime() + GetWakeTimeout(environment_);
  while (environment_.GetTime() < deadline) {
    const Result<const VolumeEntry*> volume = FindVolumeByName(cluster_, volume_name);
    if (!volume) co_return ForwardError(volume);
    if (cluster_.IsServing(**volume) &&
        co_await CallManager(environment_, **volume, ApplyRecordRequest{}, kApplyTimeout)) {
      co_return {};
    }
    co_await environment_.clock().SleepFor(kRetryDelay);
  }
  co_return MakeError(ErrorCode::kTimeout,
                      "the change is stored, but no manager of volume {} has confirmed it",
                      volume_name);
}

Task<Result<>> SnapshotService::DeleteSnapshot(SnapshotName name) {
  VolumeLocks::Guard guard = co_await LockVolumesByName(cluster_, {name.volume_name});
  const Result<SnapshotEntry> found = FindSnapshot(cluster_, name);
  if (!found) co_return ForwardError(found);
  if (Result<> unused = CheckSnapshotUnused(cluster_, *found); !unused) co_return unused;
  VolumeRecord record = found->volume.record();
  std::erase(record.snapshots, found->snapshot);
  // This accepts the contents of a volume whose snapshot was lost during the revert. The intent has
  // only a version, which the snapshots between two writes share.
  if (record.revert_intent && std::ranges::count(record.snapshots, record.revert_intent->version,
                                                 &Snapshot::version) == 0) {
    record.revert_intent.reset();
  }
  const auto written = co_await cluster_.WriteVolumeRecord(std::move(record));
  if (!written) co_return ForwardError(written);
  events_.RecordEvent("snapshot_deleted", name.volume_name, name.Format());
  guard = {};
  co_return co_await AwaitManager(name.volume_name);
}

Task<Result<>> SnapshotService::StartRevert(SnapshotName name) {
  const Result<SnapshotEntry> found = FindIntactSnapshot(cluster_, name);
  if (!found) co_return ForwardError(found);
  const Result<> stored = co_await connections_.RunWithoutClients(
      found->volume.id(), "`volume fence`", [&](Transaction::Comparison is_unused) {
        return StoreRevertIntent(name, std::move(is_unused));
      });
  if (!stored) co_return stored;
  co_return co_await AwaitManager(name.volume_name);
}

Task<Result<>> SnapshotService::StoreRevertIntent(SnapshotName name,
                                                  Transaction::Comparison is_unused) {
  const VolumeLocks::Guard guard = co_await LockVolumesByName(cluster_, {name.volume_name});
  const Result<SnapshotEntry> found = FindIntactSnapshot(cluster_, name);
  if (!found) co_return ForwardError(found);
  if (is_unused.key != MakeKey<ConnectionListRecord>(found->volume.id())) {
    co_return MakeError(ErrorCode::kConflict, "another volume has taken the name {}",
                        name.volume_name);
  }
  VolumeRecord record = found->volume.record();
  record.revert_intent = {DrawId(environment_.random()), found->snapshot.version};
  const auto written =
      co_await cluster_.WriteVolumeRecords({std::move(record)}, {std::move(is_unused)});
  if (!written) co_return ForwardError(written);
  events_.RecordEvent("revert_started", name.volume_name, name.Format());
  co_return {};
}

Task<Result<VolumeId>> SnapshotService::CloneSnapshot(SnapshotName name, std::string clone_name,
                                                      CloneOptions options) {
  const Result<SnapshotEntry> found = FindIntactSnapshot(cluster_, name);
  if (!found) co_return ForwardError(found);
  const VolumeRecord& origin = found->volume.record();
  const Snapshot& snapshot = found->snapshot;
  const VolumeSpecification specification{
      .name = std::move(clone_name),
      .size = snapshot.size,
      .volume_class = options.volume_class.value_or(origin.volume_class),
      .replica_count = options.replica_count.value_or(origin.replica_count),
      .clone_origin = CloneOrigin{origin.id, snapshot.version, snapshot.size},
      .labels = std::move(options.labels),
      .idempotency_key = std::move(options.idempotency_key)};
  co_return co_await volumes_.CreateVolume(specification);
}

bool SnapshotService::NeedsUpdate(const VolumeEntry& volume) {
  return HasEndedStep(volume) || NeedsLargerStore(volume);
}

bool SnapshotService::IsUpdateDue(const VolumeEntry& volume) const {
  if (HasEndedStep(volume)) return true;
  const auto retry = growth_retry_times_.find(volume.id());
  return retry == growth_retry_times_.end() || environment_.GetTime() >= retry->second;
}

void SnapshotService::ApplyPlan() {
  if (!updates_.empty()) return;
  std::erase_if(growth_retry_times_, [&](const auto& entry) {
    const VolumeEntry* const volume = cluster_.FindVolume(entry.first);
    return volume == nullptr || !NeedsLargerStore(*volume);
  });
  for (const VolumeId id : outdated_volumes_.ListVolumes()) {
    if (IsUpdateDue(cluster_.volumes().at(id))) updates_.Spawn(UpdateRecord(id));
  }
}

Task<> SnapshotService::UpdateRecord(VolumeId id) {
  const VolumeLocks::Guard guard = co_await cluster_.locks().LockVolume(id);
  SpaceAllocator::Reservation reservation(planner_.space());
  const VolumeEntry* const volume = cluster_.FindVolume(id);
  if (volume == nullptr) co_return;
  VolumeRecord record = volume->record();
  // A new revision tells the manager that its cut can no longer be published.
  bool has_changed = HasAbandonedCut(*volume);
  if (IsRevertComplete(*volume)) {
    has_changed = true;
    record.revert_intent.reset();
    events_.RecordEvent("revert_ended", record.name, "the volume serves clients again");
  }
  if (IsCloneComplete(*volume)) {
    has_changed = true;
    record.clone_origin.reset();
    events_.RecordEvent("clone_copied", record.name, "it no longer needs its snapshot");
  }
  if (NeedsLargerStore(*volume)) {
    const Result<> enlarged = EnlargeStore(
        record, volume->observation.report->snapshots.requested_store_size, reservation);
    has_changed |= enlarged.has_value();
    if (!enlarged &&
        growth_retry_times_.insert_or_assign(id, environment_.GetTime() + kGrowthRetryDelay)
            .second) {
      events_.RecordEvent("snapshot_space_low", record.name, enlarged.error().message);
    }
  }
  if (has_changed) std::ignore = co_await cluster_.WriteVolumeRecord(std::move(record));
}

}  // namespace spindown
