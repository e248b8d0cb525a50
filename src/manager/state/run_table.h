#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "manager/state/allocation_map.h"
#include "manager/state/chunk_map.h"
#include "manager/state/run.h"
#include "manager/state/volume_context.h"

namespace spindown::manager {

// From this count, no client write may split a lost range.
inline constexpr size_t kMaxLostRangeCount = 16384;
// Of MarkLost. It bounds the lost ranges of a VolumeState to about 1 MiB.
inline constexpr size_t kMaxStoredLostRangeCount = 65536;
// From this count of held ranges in a volume, its homes gain further ones only in offset order, and
// omit no damaged sector. It bounds HomeRecord::held_ranges of a VolumeState to about 500 KiB.
inline constexpr size_t kMaxHeldRangeCount = 65536;

// Where the latest contents of a volume are: its runs, and the ranges that are unallocated or lost.
// It is the source of truth, of which the VolumeState in the metadata store is an earlier snapshot.
class RunTable {
 public:
  explicit RunTable(VolumeContext& volume)
      : volume_(volume), allocation_(volume.host().config.disk.extent_size) {}

  // Requires the volume's record. Call it once.
  void LoadState(const VolumeState& state);
  void AddToSnapshot(VolumeState& snapshot) const;
  // Appends the runs of the volume's record that are missing. Their homes come from `stored_runs`;
  // a run that has never had a home gets its desired homes, which are readable at once.
  void AppendRuns(std::span<const RunState> stored_runs);

  // References to runs stay valid.
  auto begin(this auto& self) { return self.runs_.begin(); }
  auto end(this auto& self) { return self.runs_.end(); }
  auto& operator[](this auto& self, size_t index) { return self.runs_[index]; }
  size_t size() const { return runs_.size(); }
  bool HasRunAt(uint64_t offset) const;
  // Removes the client offsets from VolumeRecord::size on. The result can be empty.
  ByteRange ClipToVolumeSize(ByteRange range) const;
  // Both require an `offset` within a run.
  size_t FindRunIndex(uint64_t offset) const { return LookUpRun(offset).index; }
  Run& FindRun(uint64_t offset) { return *LookUpRun(offset).run; }

  // Every version up to this one is committed and applied, and no higher one is applied.
  Version committed_version() const { return committed_version_; }
  void set_committed_version(Version version) { committed_version_ = version; }
  // Applies a committed record to its run and to the allocation map, in any order. A recovery sets
  // committed_version() after it has merged all records.
  void MergeRecord(const Redirect& entry, TimePoint model_time);
  // Likewise for the successor of committed_version().
  void ApplyNextRecord(const Redirect& entry);
  // Applies a write only to the allocation map and the lost ranges.
  void MarkWritten(const Redirect& entry);

  const AllocationMap& allocation() const { return allocation_; }
  auto& chunks(this auto& self) { return self.chunks_; }
  const Backlog& backlog() const { return backlog_; }
  // While writes are delayed: the disk whose reclaim they wait for.
  std::optional<DiskId> bottleneck_disk() const { return bottleneck_disk_; }
  void set_bottleneck_disk(std::optional<DiskId> disk) { bottleneck_disk_ = disk; }

  const RangeSet& lost_ranges() const { return lost_ranges_; }
  // True if records that the recovery has yet to merge overwrite all of the nonempty lost_ranges().
  bool IsLossProvisional() const;
  // Sets the ranges of those records.
  void SetUnappliedRanges(std::vector<ByteRange> ranges);
  const RangeSet& unapplied_ranges() const { return unapplied_ranges_; }
  // Gives up `range`, whose latest version has no intact copy, so that reclaim and repair of the
  // rest of its run can complete. Returns false if too many ranges are lost, or if a recovery that
  // makes progress has yet to merge a record within `range`.
  bool MarkLost(ByteRange range);

  // Sorted and distinct: the snapshots that are not lost, and the cuts that may become one.
  const std::vector<Version>& snapshot_versions() const { return snapshot_versions_; }
  bool HasSnapshot(Version version) const {
    return std::ranges::binary_search(snapshot_versions_, version);
  }
  void SetSnapshotVersions(const std::vector<Version>& versions);
  // The next commit stores this, and the next SetSnapshotVersions drops those snapshots.
  void MarkSnapshotsLostBelow(Version version) {
    snapshot_loss_version_ = std::max(snapshot_loss_version_, version);
  }
  // Drops the snapshots of these sorted versions at once. The next commit stores that.
  void MarkSnapshotsLost(const std::vector<Version>& versions);
  // Sorted: the snapshots that the recovery can give up only with the operator's consent.
  const std::vector<Version>& unproven_snapshots() const { return unproven_snapshots_; }
  void SetUnprovenSnapshots(std::vector<Version> versions);
  // Returns an upper bound of the versions that have changed the internal runs.
  Version GetStoreVersion() const;
  // True once the runs have the records of all earlier epochs.
  bool HasRecoveredRecords() const {
    return committed_version_ >= Version::Make(volume_.epoch(), 0);
  }
  uint64_t preserved_unit_count() const { return preserved_unit_count_; }
  void set_preserved_unit_count(uint64_t count) { preserved_unit_count_ = count; }

  HomeId AllocateHomeId() { return next_home_id_++; }
  // True if `disk` has had a home in this epoch, or was passed to AddDesiredDisk.
  bool UsesDisk(DiskId disk) const { return home_disks_.contains(disk); }
  void AddDesiredDisk(DiskId disk) { home_disks_.insert(disk); }
  // True if the record names the disk of `home`, and no other home there is readable. A placeholder
  // and a legacy home are never desired.
  bool IsDesired(size_t run_index, const Home& home) const;
  // True if the power policy allows reclaim to `home` now, and the last attempt did not just fail.
  bool CanReclaim(const Home& home) const;
  // Likewise for every home of `run` that has pending data.
  bool CanReclaim(const Run& run) const;
  // Like VolumeContext::HandleDiskError, for a request to a home, which may have been dropped
  // since. kStaleHome schedules a rebuild, and kCorrupt a repair of `read_ranges`.
  void HandleHomeError(Run& run, HomeId home_id, const Error& error,
                       std::span<const ByteRange> read_ranges = {});
  // Records that the disk of `home` has a lower watermark. Its HomeRecord keeps its role.
  void MarkOutdated(Home& home);
  // Makes `home` a placeholder.
  void InvalidateHome(Run& run, Home& home);
  // Returns the number of ranges in all HomeRecord::held_ranges.
  size_t CountHeldRanges() const;
  // Returns the alignment of the ranges that a home gains or loses for a scattered write. It grows
  // with CountHeldRanges(), from 64 KiB to 64 MiB.
  uint64_t GetExtentSize() const;

 private:
  struct RunLookupEntry {
    uint64_t end_offset = 0;
    Run* run = nullptr;
    size_t index = 0;
  };

  const RunLookupEntry& LookUpRun(uint64_t offset) const;
  uint64_t GetMinExtentSize() const;

  VolumeContext& volume_;
  std::vector<RunLookupEntry> run_lookup_;  // In offset order.
  uint64_t first_run_size_ = 0;
  std::deque<Run> runs_;
  Version committed_version_;
  Backlog backlog_{.memory{volume_.host().runtime.memory, MemoryUse::kRedirectMaps}};
  std::optional<DiskId> bottleneck_disk_;
  AllocationMap allocation_;
  ChunkMap chunks_{volume_};
  RangeSet lost_ranges_;
  RangeSet unapplied_ranges_;
  TimePoint recovery_stall_time_;
  Version loss_version_;
  std::set<DiskId> home_disks_;
  HomeId next_home_id_ = 1;
  std::vector<Version> snapshot_versions_;
  Version snapshot_loss_version_;
  std::vector<Version> lost_snapshots_;
  std::vector<Version> unproven_snapshots_;
  uint64_t preserved_unit_count_ = 0;
};

}  // namespace spindown::manager
