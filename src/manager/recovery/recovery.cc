#include "manager/recovery/recovery.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <utility>

#include "manager/recovery/snapshot_proof.h"
#include "manager/recovery/stream_recovery.h"

namespace spindown::manager {
namespace {

// The event loop serves heartbeats and other volumes after this many records.
constexpr size_t kRecordsPerTimeSlice = 65536;
constexpr Duration kTimeSliceGap = 100us;
// A write visits each map entry in its range, so it counts as another record for each such size.
constexpr uint64_t kDataSizePerRecord = 8 * kKiB;
// The records of one stripe of the volume are applied together, so that their part of the map stays
// in the processor's cache.
constexpr uint64_t kStripeSize = 8 * kMiB;
constexpr size_t kRecordsPerBucket = 4096;
// Copies that wait this long for full logs do not fit into the recovery reserves.
constexpr Duration kMaxCopyStall = 1s;
// A record is freed as it enters a map, whose leaves can be half empty.
constexpr uint64_t kRecordMemorySize = 2 * sizeof(Redirect);
constexpr Duration kMemoryPollInterval = 100ms;
// Bounds the VolumeState. With more gaps, each recovery of the stream needs a new consent.
constexpr size_t kMaxAbandonedRangeCount = 1024;

}  // namespace

Task<> Recovery::RecoverVolume() {
  SealStreamsOfInterruptedRecoveries();
  co_await ReserveMemory();
  co_await RecoverStreams();
  charge_.SetSize(ComputeMemorySize());
  co_await RelogTails();

  const Version version = Version::Make(volume_.epoch(), 0);
  committer_.set_decided_version(version);
  if (has_started_reclaim_) co_await committer_.Commit();
  co_await ApplyRecords(version);
  for (auto& [stream_id, stream] : streams_) {
    if (stream.epoch < volume_.epoch()) stream.end_index = stream.committed_end_index;
  }
  co_await committer_.Commit();
  StartReclaim();
}

// A manager seals all earlier streams before it serves. The streams of epochs after an open one
// therefore hold only copies of tails that still exist. Those above the stored committed index have
// reached no home, and would only use up the recovery reserve.
void Recovery::SealStreamsOfInterruptedRecoveries() {
  Epoch first_open_epoch = volume_.epoch();
  for (auto& [stream_id, stream] : streams_) {
    if (stream.end_index) continue;
    first_open_epoch = std::min(first_open_epoch, stream.epoch);
    if (stream.epoch == first_open_epoch || stream.epoch == volume_.epoch()) continue;
    volume_.RecordProbe("manager.interrupted_recovery_sealed");
    stream.end_index = stream.committed_end_index;
    committer_.RequestCommit();
  }
  streams_.EraseStreams(
      [](const Stream& stream) { return stream.end_index == stream.start_index; });
}

uint64_t Recovery::ComputeMemorySize() const {
  uint64_t record_count = 0;
  for (const auto& [stream_id, stream] : streams_) {
    const uint64_t end_index = stream.end_index.value_or(stream.committed_end_index);
    record_count += end_index - std::min(stream.start_index, end_index);
  }
  return record_count * kRecordMemorySize;
}

// A recovery may exceed the limit of its MemoryUse at the expense of the cache. The excess ends up
// in the maps, where it delays writes and forces reclaim.
Task<> Recovery::ReserveMemory() {
  const MemoryBudget& memory = volume_.host().runtime.memory;
  const uint64_t size = ComputeMemorySize();
  const auto can_others_free_memory = [&] {
    return memory.GetSize(MemoryUse::kRecoveries) > 0 ||
           memory.GetFreeSize(MemoryUse::kRedirectMaps) == 0;
  };
  ScopedCount wait;
  while (size > memory.cache_capacity() / 2 && can_others_free_memory()) {
    if (!wait) volume_.RecordProbe("manager.recovery_awaited_memory");
    wait = volume_.waits().BeginWait(WaitReason::kMemory);
    co_await volume_.clock().SleepFor(kMemoryPollInterval);
  }
  charge_.SetSize(size);
}

Task<> Recovery::RecoverStreams() {
  TaskScope tasks;
  for (auto& [stream_id, stream] : streams_) {
    if (stream.epoch < volume_.epoch()) tasks.Spawn(RecoverStream(stream));
  }
  co_await tasks.Join();

  const auto has_consent = [this] { return HasConsent(); };
  const auto accepts_homes = [this](auto kept_homes) { return ProveSnapshots(kept_homes); };
  while (!accepted_losses_.empty() &&
         !co_await KeepNewestHomes(volume_, runs_, has_consent, accepts_homes)) {
    runs_.SetUnprovenSnapshots({});
    for (const auto& [stream_id, loss] : std::exchange(accepted_losses_, {})) {
      Stream* const stream = streams_.FindStream(stream_id);
      if (stream != nullptr) tasks.Spawn(RecoverStream(*stream));
    }
    co_await tasks.Join();
  }
  if (accepted_losses_.empty()) co_return;
  runs_.MarkSnapshotsLost(runs_.unproven_snapshots());
  runs_.SetUnprovenSnapshots({});
  // This comes last, because it tells later recoveries that the loss is applied.
  for (const auto& [stream_id, loss] : accepted_losses_) {
    Stream* const stream = streams_.FindStream(stream_id);
    if (stream == nullptr) continue;
    stream->end_index = stream->committed_end_index;
    if (loss.missing_indexes.ranges().size() <= kMaxAbandonedRangeCount) {
      stream->abandoned_indexes = loss.missing_indexes.ranges();
    }
  }
}

bool Recovery::HasConsent() const {
  return std::ranges::all_of(accepted_losses_, [&](const auto& entry) {
    const auto& [stream_id, loss] = entry;
    const Stream* const stream = streams_.FindStream(stream_id);
    return stream == nullptr ||
           (std::ranges::binary_search(volume_.record().abandoned_streams, stream_id) &&
            std::ranges::equal(stream->disks, loss.member_boot_ids, {}, &DiskStatus::boot_id));
  });
}

bool Recovery::ProveSnapshots(std::span<const KeptHome> kept_homes) {
  if (runs_.snapshot_versions().empty()) {
    runs_.SetUnprovenSnapshots({});
    return true;
  }
  const bool lacks_indexes = std::ranges::any_of(accepted_losses_, [](const auto& entry) {
    return !entry.second.missing_indexes.ranges().empty();
  });
  SnapshotProof proof(runs_, committer_.stored_state(), lacks_indexes);
  for (const auto& [stream_id, records] : records_) {
    for (const Redirect& record : records) {
      if (runs_.HasRunAt(record.offset)) proof.AddRemainingRecord(record.range(), record.version);
    }
  }
  for (const auto& [key, record] : tail_records_) {
    proof.AddRemainingRecord(record.range, record.version);
  }
  runs_.SetUnprovenSnapshots(proof.ListUnprovenSnapshots(kept_homes));
  return std::ranges::includes(volume_.record().abandoned_snapshots, runs_.unproven_snapshots());
}

Task<> Recovery::RecoverStream(Stream& stream) {
  StreamRecovery recovery(volume_, streams_, stream);
  RecoveredStream recovered = co_await recovery.Recover();
  if (recovered.newly_abandoned_indexes) {
    accepted_losses_[stream.id] = {*std::move(recovered.newly_abandoned_indexes),
                                   {stream.disks[0]->boot_id, stream.disks[1]->boot_id}};
    committer_.RaiseLastWriteVersion(Version::Make(volume_.epoch(), 0));
  }
  const auto track_write = [&](Version version, uint64_t offset) {
    if (version > committer_.decided_version() && offset < volume_.size()) {
      committer_.RaiseLastWriteVersion(version);
    }
  };
  for (const Redirect& record : recovered.committed_records) {
    track_write(record.version, record.offset);
  }
  records_[stream.id] = std::move(recovered.committed_records);
  for (const LogRecord& record : recovered.tail) {
    if (!runs_.HasRunAt(record.range.offset) || record.version <= committer_.decided_version()) {
      continue;
    }
    track_write(record.version, record.range.offset);
    tail_records_[{record.version, record.range}] = record;
  }
}

// A restore of the metadata without the manager's journal can revert a resize. The record that
// superseded a reclaimed one may have been truncated.
bool Recovery::IsObsolete(const Redirect& record) const {
  return !runs_.HasRunAt(record.offset) ||
         record.version <= runs_.FindRun(record.offset).min_watermark();
}

Task<> Recovery::RelogTails() {
  for (const auto& [stream_id, records] : records_) {
    for (const Redirect& record : records) {
      if (tail_records_.empty()) co_return;
      if (record.version < tail_records_.begin()->second.version) continue;
      tail_records_.erase({record.version, record.range()});
    }
  }
  // HandleCommit erases only records that this loop has passed.
  for (const auto& [key, record] : tail_records_) {
    volume_.RecordProbe("manager.recovery_relogged");
    if (append_queue_.IsWindowFull()) co_await AwaitCopies();
    append_queue_.AppendCopy(record, AppendClass::kRecovery, *this);
  }
  co_await AwaitCopies();
}

Task<> Recovery::AwaitCopies() {
  while (!append_queue_.IsIdle()) {
    if (co_await volume_.clock().WaitFor(append_queue_.committed(), kMaxCopyStall)) continue;
    if (pressure_.is_short_of_log_space() && !tail_records_.empty()) {
      co_await ReclaimThrough({tail_records_.begin()->second.version.value - 1});
    }
  }
}

void Recovery::HandleCommit(const LogRecord& record, LogLocation location) {
  records_[location.stream].push_back(
      Redirect::Make(record.range, record.data.empty(), record.version, location));
  uint64_t& unapplied_index = streams_.GetStream(location.stream).first_unapplied_index;
  unapplied_index = std::min(unapplied_index, location.index);
  // Copies commit in order, possibly in several parts.
  const auto oldest = tail_records_.begin();
  if (record.range.end() == oldest->second.range.end()) tail_records_.erase(oldest);
}

Task<> Recovery::ReclaimThrough(Version version) {
  if (has_started_reclaim_ && version == runs_.committed_version()) co_return;
  volume_.RecordProbe("manager.recovery_reclaimed");
  // Every later recovery must find the same records, before any of them reaches a home.
  committer_.set_decided_version(version);
  co_await committer_.Commit();
  co_await ApplyRecords(version);
  for (Run& run : runs_) run.forced_version = run.last_version();
  StartReclaim();
  committer_.RequestCommit();
}

void Recovery::StartReclaim() {
  if (!std::exchange(has_started_reclaim_, true)) start_reclaim_();
  volume_.reclaim_requested().Notify();
}

Task<> Recovery::ApplyRecords(Version version) {
  const TimePoint model_time = volume_.model_clock().GetTime();
  for (Records& bucket : co_await TakeRecords(version)) {
    charge_.SubtractSize(std::min(bucket.size() * kRecordMemorySize, charge_.size()));
    for (; !bucket.empty(); bucket.pop_front()) {
      runs_.MergeRecord(bucket.front(), model_time);
      const uint64_t cost = 1 + (bucket.front().data_size() / kDataSizePerRecord);
      if (IsTimeSliceOver(cost)) co_await volume_.clock().SleepFor(kTimeSliceGap);
    }
  }
  runs_.set_committed_version(version);
  std::vector<ByteRange> unapplied_ranges;
  for (auto& [stream_id, stream] : streams_) {
    const Records& records = records_[stream_id];
    stream.first_unapplied_index =
        records.empty() ? UINT64_MAX : std::ranges::min(records, {}, &Redirect::index).index;
    for (const Redirect& record : records) unapplied_ranges.push_back(record.range());
  }
  for (const auto& [key, record] : tail_records_) {
    if (record.version > version) unapplied_ranges.push_back(record.range);
  }
  runs_.SetUnappliedRanges(std::move(unapplied_ranges));
}

Task<std::vector<Recovery::Records>> Recovery::TakeRecords(Version version) {
  // Of the copies of one version the first is kept: that in the newest stream with intact members.
  std::deque<Records> stream_records;
  size_t record_count = 0;
  for (const bool needs_evacuation : {true, false}) {
    for (const auto& [stream_id, stream] : streams_) {
      if (stream.NeedsEvacuation() != needs_evacuation) continue;
      stream_records.push_front(std::exchange(records_[stream_id], {}));
      record_count += stream_records.front().size();
    }
  }
  // A trim can span any number of entries. In version order, it erases each one that it visits.
  absl::btree_multimap<Version, Redirect> trims;
  // Newest first, so that a superseded write costs only a lookup.
  std::vector<Records> buckets(1 + (record_count / kRecordsPerBucket));
  for (Records& records : stream_records) {
    for (; !records.empty(); records.pop_back()) {
      const Redirect& record = records.back();
      if (!IsObsolete(record)) {
        if (record.version > version) {
          records_[record.stream].push_back(record);
        } else if (record.is_zero) {
          trims.emplace(record.version, record);
        } else {
          buckets[record.offset / kStripeSize % buckets.size()].push_back(record);
        }
      }
      if (IsTimeSliceOver()) co_await volume_.clock().SleepFor(kTimeSliceGap);
    }
  }
  Records& sorted_trims = *buckets.emplace(buckets.begin());
  for (; !trims.empty(); trims.erase(std::prev(trims.end()))) {
    sorted_trims.push_front(trims.rbegin()->second);
    if (IsTimeSliceOver()) co_await volume_.clock().SleepFor(kTimeSliceGap);
  }
  co_return buckets;
}

bool Recovery::IsTimeSliceOver(uint64_t cost) {
  time_slice_cost_ += cost;
  if (time_slice_cost_ < kRecordsPerTimeSlice) return false;
  time_slice_cost_ = 0;
  // A reclaim pass must not start from incomplete maps.
  return !has_started_reclaim_;
}

}  // namespace spindown::manager
