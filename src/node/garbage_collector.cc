#include "node/garbage_collector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "metadata/journal/discarded_volumes.h"

namespace spindown {
namespace {

constexpr Duration kMinRoundSpacing = 200ms;
// The pause after a full round is also this multiple of its duration, so that a scan of thousands
// of volumes yields to the recoveries when the metadata store is busy.
constexpr int kPauseFactor = 8;
constexpr Duration kMaxRoundSpacing = 5s;
constexpr Duration kRetryDelay = 2s;
// A failed round is repeated as a whole.
constexpr size_t kMaxRoundVolumeCount = 256;

std::vector<HomeSummary> ListHomes(const CollectedStorage& storage, uint32_t disk_index) {
  return storage.extent_store.ListHomes(disk_index).value_or(std::vector<HomeSummary>());
}

void AddStoredVolumes(const CollectedStorage& storage, std::set<VolumeId>& volumes) {
  for (uint32_t index = 0; index < storage.loggers.size(); ++index) {
    for (const HomeSummary& home : ListHomes(storage, index)) volumes.insert(home.key.volume);
    for (const StreamKey key : storage.loggers[index]->ListStreams()) volumes.insert(key.volume);
  }
}

Task<> MountDisk(ExtentStore& extent_store, uint32_t disk_index, std::set<uint32_t>& failed_disks) {
  const Result<> mounted = co_await extent_store.MountDisk(disk_index);
  if (mounted) co_return;
  spdlog::warn("cannot list disk {}: {}", disk_index, mounted.error().message);
  failed_disks.insert(disk_index);
}

}  // namespace

Task<> GarbageCollector::CollectGarbage(CollectedStorage storage, Duration interval) {
  TaskScope scan;
  scan.Spawn(ScanDisksAfterRestore(storage));
  Clock& model_clock = runtime_.model_clock;
  TimePoint next_check_time = model_clock.GetTime();
  for (;;) {
    if (std::exchange(should_check_all_, false) || model_clock.GetTime() >= next_check_time) {
      AddStoredVolumes(storage, pending_volumes_);
      pending_volumes_.merge(unlisted_.ListVolumes());
      const Duration mean_delay = GetCollectionInterval(interval, pending_volumes_.size());
      next_check_time = model_clock.GetTime() + (mean_delay / 2) +
                        Duration(runtime_.random.DrawBelow(mean_delay.count()));
    }
    std::set<VolumeId> volumes;
    while (!pending_volumes_.empty() && volumes.size() < kMaxRoundVolumeCount) {
      volumes.insert(pending_volumes_.extract(pending_volumes_.begin()));
    }
    const TimePoint start_time = runtime_.clock.GetTime();
    if (!co_await RunRound(storage, volumes)) {
      pending_volumes_.merge(volumes);
      co_await runtime_.clock.SleepFor(kRetryDelay);
      continue;
    }
    const Duration pause = volumes.size() == kMaxRoundVolumeCount
                               ? kPauseFactor * (runtime_.clock.GetTime() - start_time)
                               : 0s;
    co_await runtime_.clock.SleepFor(std::clamp(pause, kMinRoundSpacing, kMaxRoundSpacing));
    if (pending_volumes_.empty() && !should_check_all_) {
      co_await model_clock.WaitUntil(requested_, next_check_time);
    }
  }
}

// A disk with only unlisted homes would otherwise never spin up, and they would stay unknown.
Task<> GarbageCollector::ScanDisksAfterRestore(CollectedStorage storage) {
  for (;; co_await runtime_.clock.SleepFor(kRetryDelay)) {
    const Result<uint64_t> generation = co_await GetRestoreGeneration(metadata_);
    if (generation == 0) co_return;
    if (!generation || !unlisted_.is_loaded()) continue;
    const bool is_retry = *generation <= unlisted_.scanned_generation();
    if (is_retry && unlisted_.unsearched_disks().empty()) co_return;
    if (!co_await metadata_.Get(MakeKey<RestoredVolumesRecord>(""))) continue;  // Journals it.
    TaskScope mounts;
    for (uint32_t index = 0; index < storage.loggers.size(); ++index) {
      if (is_retry && std::ranges::count(unlisted_.unsearched_disks(), index) == 0) continue;
      mounts.Spawn(MountDisk(storage.extent_store, index, unsearched_disks_));
    }
    co_await mounts.Join();
    scanned_generation_ = *generation;
    co_return RequestAllVolumes();
  }
}

Task<Result<>> GarbageCollector::RunRound(const CollectedStorage& storage,
                                          std::set<VolumeId> volumes) {
  const Revision known_revision = unlisted_.revision();
  if (const Result<> loaded = co_await unlisted_.Load(); !loaded) co_return loaded;
  if (unlisted_.revision() != known_revision) pending_volumes_.merge(unlisted_.ListVolumes());
  // The reads of concurrent tasks share their requests.
  Result<> collected;
  TaskScope collections;
  for (const VolumeId id : volumes) collections.Spawn(CollectVolume(storage, id, collected));
  co_await collections.Join();
  if (!collected) co_return collected;
  const bool is_scan_complete = pending_volumes_.empty() && !should_check_all_;
  co_return co_await unlisted_.Store(is_scan_complete ? scanned_generation_ : 0, unsearched_disks_);
}

// Sets `failure` if the metadata store is unavailable.
Task<> GarbageCollector::CollectVolume(const CollectedStorage& storage, VolumeId id,
                                       Result<>& failure) {
  const Result<VolumeRetention> volume = co_await ReadRetention(id);
  if (HasError(volume, ErrorCode::kCorrupt) || HasError(volume, ErrorCode::kUnsupportedVersion)) {
    spdlog::warn("keeping all data of volume {}: {}", id, volume.error().message);
    co_return;
  }
  if (!volume) {
    failure = ForwardError(volume);
    co_return;
  }
  if (volume->is_deleted()) {
    runtime_.probes.RecordHit("node.deleted_volume_collected");
    // Without the fence, a paused manager would read the dropped homes as zeros.
    storage.log_fence.RaiseEpoch(id, std::numeric_limits<Epoch>::max());
    storage.home_fence.RaiseEpoch(id, std::numeric_limits<Epoch>::max());
  }
  for (uint32_t index = 0; index < storage.loggers.size(); ++index) {
    CollectStreams(*storage.loggers[index], index, *volume);
    CollectHomes(storage, index, *volume);
  }
}

Task<Result<VolumeRetention>> GarbageCollector::ReadRetention(VolumeId volume) {
  if (deleted_volumes_.Contains(volume)) co_return VolumeRetention(volume, /*is_deleted=*/true);
  auto record = co_await GetRecord<VolumeRecord>(metadata_, volume);
  if (HasError(record, ErrorCode::kNotFound)) {
    const Result<KeyValue> entry = co_await metadata_.GetConfirmed(MakeKey<VolumeRecord>(volume));
    if (!entry) co_return ForwardError(entry);
    record = DecodeRecord<VolumeRecord>(*entry);
  }
  if (HasError(record, ErrorCode::kNotFound)) {
    auto deleted = co_await GetRecordOrDefault<DeletedVolumesRecord>(metadata_, std::string());
    if (!deleted) co_return ForwardError(deleted);
    deleted_volumes_ = std::move(deleted->record.ids);
    co_return VolumeRetention(volume, deleted_volumes_.Contains(volume));
  }
  if (!record) co_return ForwardError(record);
  // A new volume has no state until its first manager has started.
  auto state = co_await GetRecordOrDefault<VolumeState>(metadata_, volume);
  if (!state) co_return ForwardError(state);
  co_return VolumeRetention(std::move(record->record), std::move(state->record));
}

void GarbageCollector::CollectHomes(const CollectedStorage& storage, uint32_t disk_index,
                                    const VolumeRetention& volume) {
  const auto homes = storage.extent_store.ListHomes(disk_index);
  if (!homes) return;
  std::set<HomeKey> unlisted_keys;
  for (const HomeSummary& home : *homes) {
    if (home.key.volume != volume.id()) continue;
    const Retention retention = volume.ClassifyHome(home.key);
    if (retention != Retention::kListed) unlisted_keys.insert(home.key);
    if (ShouldErase(retention, {disk_index, home.key, home.run, home.watermark})) {
      storage.extent_store.DropHome(disk_index, home.key);
    }
  }
  unlisted_.RemoveIf(disk_index, volume.id(), [&](const UnlistedData& data) {
    return data.is_home() && !unlisted_keys.contains(data.key);
  });
}

void GarbageCollector::CollectStreams(Logger& logger, uint32_t disk_index,
                                      const VolumeRetention& volume) {
  if (!logger.is_loaded()) return;
  std::set<HomeKey> unlisted_keys;
  for (const StreamKey stream : logger.ListStreams()) {
    if (stream.volume != volume.id()) continue;
    const HomeKey key{stream.volume, stream.volume_nonce, UnlistedData::kLogRecordsId};
    const Retention retention = volume.ClassifyStream(stream);
    if (retention == Retention::kListed) {
      logger.TruncateStream(stream, volume.GetStartIndex(stream.stream));
      continue;
    }
    if (retention != Retention::kDropped) unlisted_keys.insert(key);
    if (ShouldErase(retention, {disk_index, key})) {
      logger.TruncateStream(stream, TruncateLogRequest::kRemoveStream);
    }
  }
  unlisted_.RemoveIf(disk_index, volume.id(), [&](const UnlistedData& data) {
    return !data.is_home() && !unlisted_keys.contains(data.key);
  });
}

bool GarbageCollector::ShouldErase(Retention retention, const UnlistedData& data) {
  if (retention == Retention::kListed) return false;
  // The deletion of a volume does not extend to data that was already unlisted.
  if (retention == Retention::kDropped ||
      (retention == Retention::kVolumeDeleted && !unlisted_.Contains(data))) {
    return true;
  }
  runtime_.probes.RecordHit("node.unlisted_data");
  return unlisted_.Add(data).is_discarded;
}

}  // namespace spindown
