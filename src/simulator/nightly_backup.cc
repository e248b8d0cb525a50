#include "simulator/nightly_backup.h"

#include <nlohmann/json.hpp>

#include "metadata/records.h"

namespace spindown {
namespace {

constexpr Duration kStartTimeOfDay = 22h;
constexpr Duration kWindowDuration = 8h;
constexpr Duration kRetryDelay = 1s;
// Freshness is checked for the first read's worth of each such part of a volume.
constexpr uint64_t kSampleStride = 32 * backup::kMaxReadSize;

std::string FormatSnapshotName(uint32_t number) { return fmt::format("night{}", number); }

bool IsFinal(const Result<>& result) {
  return !HasError(result, ErrorCode::kNotLeader) && !IsTransportError(result);
}

}  // namespace

Task<> NightlyBackup::RunBackups(Duration duration) {
  const TimePoint end_time = clock_.GetTime() + duration;
  while (true) {
    const Duration time_of_day = clock_.GetWallTime().time_since_epoch() % 24h;
    const TimePoint start_time = clock_.GetTime() + ((24h + kStartTimeOfDay - time_of_day) % 24h);
    if (start_time >= end_time) co_return;
    co_await clock_.SleepUntil(start_time);
    co_await RunBackup();
    max_duration_ = std::max(max_duration_, clock_.GetTime() - start_time);
    if (clock_.GetTime() - start_time > kWindowDuration) ++late_count_;
  }
}

void NightlyBackup::SampleLowerBounds() {
  sources_.resize(volumes_.size());
  for (uint32_t index = 0; index < volumes_.size(); ++index) {
    for (uint64_t offset = 0; offset < volumes_[index].size; offset += kSampleStride) {
      Payload bounds = checker_.BeginRead(index, {offset, backup::kMaxReadSize});
      if (!bounds.IsAllZeros()) sources_[index].lower_bounds[offset] = std::move(bounds);
    }
  }
}

Task<> NightlyBackup::CopySnapshots() {
  co_await OpenSnapshots();
  TaskScope jobs;
  for (uint32_t count = 0; count < backup::kDefaultJobCount; ++count) jobs.Spawn(CopyDisks());
  co_await jobs.Join();
  sources_.clear();
}

Task<> NightlyBackup::RunBackup() {
  if (mode_ == BackupMode::kIncremental) SampleLowerBounds();
  ++backup_count_;
  co_await CreateSnapshots();
  if (mode_ == BackupMode::kIncremental) co_await CopySnapshots();
  for (const WorkloadVolume& volume : volumes_) {
    const SnapshotName name{volume.name, FormatSnapshotName(backup_count_ - 1)};
    std::ignore = co_await (co_await cluster_.WaitForLeader())->DeleteSnapshot(name);
  }
}

Task<> NightlyBackup::CreateSnapshots() {
  const TimePoint deadline = clock_.GetTime() + kWindowDuration;
  std::vector<SnapshotName> names;
  for (const WorkloadVolume& volume : volumes_) {
    names.push_back({volume.name, FormatSnapshotName(backup_count_)});
    if (names.size() < kMaxCutVolumeCount && &volume != &volumes_.back()) continue;
    const TimePoint start_time = clock_.GetTime();
    Result<> created;
    while (true) {
      created = co_await (co_await cluster_.WaitForLeader())->CreateSnapshots(names);
      if (IsFinal(created) || clock_.GetTime() >= deadline) break;
      co_await clock_.SleepFor(kRetryDelay);
    }
    // OpenSnapshots finds the missing snapshots of an incremental backup.
    if (mode_ == BackupMode::kSnapshot && !created &&
        !HasError(created, ErrorCode::kAlreadyExists)) {
      ++error_count_;
    }
    if (backup_count_ > 0) {
      max_cut_duration_ = std::max(max_cut_duration_, clock_.GetTime() - start_time);
    }
    names.clear();
  }
}

Task<> NightlyBackup::OpenSnapshots() {
  for (uint32_t index = 0; index < volumes_.size(); ++index) {
    const SnapshotName name{volumes_[index].name, FormatSnapshotName(backup_count_)};
    auto snapshot = co_await gateway_.client->Open(name.Format());
    if (!snapshot) {
      ++error_count_;
      continue;
    }
    const KeyValue entry = cluster_.metadata().Get(MakeKey<VolumeRecord>((*snapshot)->volume_id()));
    const VolumeRecord record = DecodeRecord<VolumeRecord>(entry).value().record;
    for (const RunPlacement& run : record.runs) {
      if (run.is_internal()) continue;
      backup::AddRunToPlan(plan_, index, IntersectRanges(run.range, {0, record.size}),
                           run.disks.front());
    }
    sources_[index].snapshot = *std::move(snapshot);
  }
}

Task<> NightlyBackup::CopyDisks() {
  while (!plan_.empty()) {
    const auto disk = plan_.extract(plan_.begin());
    for (const auto [index, chunk] : disk.mapped()) {
      const auto changes = co_await sources_[index].snapshot->GetChanges(
          chunk, FormatSnapshotName(backup_count_ - 1));
      if (!changes) ++error_count_;
      std::vector<ByteRange> parts;
      for (const ByteRange range : changes.value_or(std::vector<ByteRange>())) {
        VisitAlignedParts(range, backup::kMaxReadSize,
                          [&](ByteRange part) { parts.push_back(part); });
      }
      for (const ByteRange part : parts) co_await ReadRange(index, part);
    }
  }
}

Task<> NightlyBackup::ReadRange(uint32_t volume_index, ByteRange range) {
  const Source& source = sources_[volume_index];
  const Result<Payload> data = co_await source.snapshot->Read(range);
  const auto sample = source.lower_bounds.find(AlignDown(range.offset, backup::kMaxReadSize));
  const Payload bounds = sample == source.lower_bounds.end()
                             ? Payload::FromZeros(range.length)
                             : sample->second.Slice(range.offset - sample->first, range.length);
  if (!data || !checker_.CheckRead(volume_index, range.offset, bounds,
                                   IdentifySectors(range.offset, *data))) {
    ++error_count_;
  }
  read_size_ += range.length;
}

nlohmann::ordered_json NightlyBackup::BuildReport() const {
  return {{"backup_count", backup_count_},
          {"late_backup_count", late_count_},
          {"backup_error_count", error_count_},
          {"backup_bytes", read_size_},
          {"max_backup_hours", ToSeconds(max_duration_) / ToSeconds(1h)},
          {"max_snapshot_seconds", ToSeconds(max_cut_duration_)}};
}

}  // namespace spindown
