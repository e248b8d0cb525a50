#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "manager/state/cluster_view.h"
#include "manager/state/range_set.h"
#include "manager/state/redirect_map.h"
#include "manager/state/retained_records.h"
#include "metadata/schema.h"
#include "rpc/home_messages.h"
#include "runtime/memory_budget.h"

namespace spindown::manager {

// One copy of a run. Its `watermark` is the highest that the disk has acknowledged, which can be
// ahead of the metadata store. "Pending" data is in the redirect map above that watermark.
struct Home : HomeRecord {
  DiskStatus* status = nullptr;

  uint64_t pending_size = 0;
  // While data is pending: a version below all of it, and the model time of the oldest write.
  Version pending_after;
  TimePoint pending_since;
  // Of the last reclaim pass or copy: its target watermark, the pending data that it covers, and
  // a model time before which no higher version was applied.
  Version pass_version;
  uint64_t pass_size = 0;
  TimePoint pass_start_time;

  // One task at a time writes a home; otherwise older data could overwrite newer data.
  bool has_writer = false;
  // No reclaim may start, because a drop or a copy waits for the current writer.
  bool is_reserved = false;
  uint64_t write_sequence = 0;
  TimePoint retry_time;  // Of reclaim or repair after a failure.
  uint64_t copied_size = 0;
  std::vector<ByteRange> damaged_ranges;  // Failed their checksum and await repair.
  uint64_t scanned_size = 0;  // While is_damaged: the prefix of the run that has been repaired.
  std::optional<BootId> outdated_boot_id;  // In which its disk had a lower watermark.
  // VolumeRecord::abandoned_homes has listed it since before that was found.
  bool has_obsolete_consent = false;

  bool TakesReclaim() const { return HasData() && !bypassed_watermark && !IsOutdated(); }
  RangeSet::Ranges FindAbsentRanges(ByteRange range) const {
    return replacement ? RangeSet(replacement->absent_ranges).FindPresent(range)
                       : RangeSet::Ranges();
  }
  bool IsBypassedReplacement() const { return replacement && bypassed_watermark; }
  // True for a home whose files are empty or old, but that no other home can replace. It
  // stays listed, because a later boot may find the right files.
  bool IsOutdated() const { return outdated_boot_id == status->boot_id && HasData(); }
  // True if `volume accept-loss` has given the home up since it was found to be outdated.
  bool IsAbandoned(const VolumeRecord& record) const {
    return !has_obsolete_consent && std::ranges::binary_search(record.abandoned_homes, id);
  }
  // True if the home counts as a copy, provided that its disk is not lost.
  bool IsVerified() const {
    return HasConfirmedWatermark() && !is_damaged && damaged_ranges.empty();
  }
  // True for a readable home that has kept its watermark since its node last may have crashed.
  bool HasConfirmedWatermark() const {
    return is_readable && !IsOutdated() &&
           (watermark == Version{} || verified_boot_id >= status->unplanned_boot_id);
  }
};

// The sum of the redirect maps of a volume.
struct Backlog {
  MemoryCharge memory;
  uint64_t entry_count = 0;
  uint64_t data_size = 0;
};

// Bounds HomeRecord::unchanged_ranges for the runs of a volume.
struct UnchangedRangeBudget {
  size_t count_per_run = 0;
  // Have failed a checksum in a readable home. Their unchanged ranges are kept in addition.
  RangeSet damaged_ranges;
};

// A placement run: its homes, and the committed log records that at least one of them lacks.
class Run {
 public:
  Run(ByteRange range, Backlog& backlog, const UnchangedRangeBudget& budget, bool is_preallocated)
      : range_(range), backlog_(backlog), budget_(budget), is_preallocated_(is_preallocated) {}

  ByteRange range() const { return range_; }
  const RedirectMap& redirects() const { return redirects_; }
  bool is_internal() const { return range_.offset >= kSnapshotStoreOffset; }
  const RetainedRecords& retained() const { return retained_; }
  // Visits the entries of redirects(), and then those of retained().
  template <typename Visitor>
  void VisitLiveEntries(ByteRange range, Visitor visit) const {
    redirects_.VisitRange(range, visit);
    retained_.VisitRange(range, visit);
  }
  // `versions` is sorted, and must stay valid until the next call.
  void SetSnapshotVersions(std::span<const Version> versions);
  // For each stream that the map may refer to, a lower bound of the indexes that it refers to.
  std::span<const LogLocation> pins() const { return {pins_.data(), pins_.size()}; }
  Version last_version() const { return last_version_; }
  // The lowest watermark of any home. It never decreases, and the map has no version up to it.
  Version min_watermark() const { return min_watermark_; }

  // Adding, removing and sorting invalidate references to homes. Coroutines keep a HomeId.
  std::span<Home> homes() { return homes_; }
  std::span<const Home> homes() const { return homes_; }
  Home* FindHome(HomeId id);
  const Home* FindReadableHome(DiskId disk) const;
  // Returns a replacement from which `home` can catch up, if `home` is bypassed.
  const Home* FindReplacement(const Home& home) const;
  // True for a replacement that has writes whose log records may be truncated.
  bool HoldsTruncatedWrites(const Home& home) const {
    return home.replacement && home.replacement->base_watermark < min_watermark_;
  }
  // Returns HomeRecord::unchanged_ranges for a `home` with data, without the ranges of
  // its pending data.
  std::vector<ByteRange> FindUnchangedRanges(const HomeRecord& home) const;
  bool HasVerifiedHome() const;
  bool HasIncompleteHome() const { return std::ranges::any_of(homes_, &Home::IsIncomplete); }
  bool HasOutdatedHome() const { return std::ranges::any_of(homes_, &Home::IsOutdated); }
  bool HasPendingData(const Home& home) const { return home.watermark < last_version_; }
  HomeReference MakeReference(const Home& home) const;

  // Requires a run without homes and records.
  void LoadHomes(std::span<const HomeRecord> records, ClusterView& cluster);
  // The home is at min_watermark(), which holds back truncation until it is filled.
  Home& AddUnreadableHome(HomeId id, DiskStatus& disk, TimePoint model_time);
  void MakeUnreadable(Home& home, TimePoint model_time);
  // Makes a bypassed home hold back truncation, so that it lacks no further records.
  void BeginCatchUp(Home& home, TimePoint model_time);
  // Both require that another home remains which is not bypassed.
  void BypassHome(Home& home);
  void RemoveHome(HomeId id);
  // Orders the homes like `disks`. Of equally good homes, a read uses the first.
  void SortHomes(std::span<const DiskId> disks);

  // Adds a committed record. Requires a version of at least last_version().
  void ApplyRecord(const Redirect& record, TimePoint model_time);
  // Adds the parts of a committed record for which the map has no equal or higher version.
  // Requires a version above min_watermark() and above that of every pass.
  void MergeRecord(const Redirect& record, TimePoint model_time);
  // Points the entries in copy.range() that still have copy.version to the location of `copy`.
  void RelocateRecord(const Redirect& copy);
  // Makes pins() exact.
  void RecomputePins();
  // False only if no version above `version` was applied to `range`.
  bool MayHaveChanged(ByteRange range, Version version) const;

  // A pass writes all pending data up to `version` to a home, and then raises its watermark.
  void BeginPass(Home& home, Version version, TimePoint model_time) const;
  void CompletePass(Home& home);
  // Returns a version up to which `home` lacks about `share` of its pending entries, but at least
  // `min_count` entries or `min_size` bytes. It is last_version() if those are all of them.
  // `max_count` entries is the upper bound, and overrides both minimums.
  Version FindOldestPart(const Home& home, double share, uint64_t min_count, uint64_t min_size,
                         uint64_t max_count) const;

  // The records up to this version pin log space that is needed, and should be reclaimed now.
  Version urgent_version;
  // Likewise, even if that wakes a disk or boots a server against the power policy.
  Version forced_version;

 private:
  template <typename Update>
  void UpdateRedirects(Update update);
  void AssignRecord(const Redirect& record, TimePoint model_time);
  void AddPin(const Redirect& entry);
  void EraseReclaimedEntries();
  // Returns the size of the data with a version in (`after`, `through`].
  uint64_t SumDataSize(Version after, Version through) const;

  ByteRange range_;
  Backlog& backlog_;
  const UnchangedRangeBudget& budget_;
  bool is_preallocated_;
  RedirectMap redirects_;
  absl::InlinedVector<LogLocation, 2> pins_;
  absl::InlinedVector<Home, 2> homes_;
  Version last_version_;
  Version min_watermark_;
  std::span<const Version> snapshot_versions_;
  RetainedRecords retained_;
};

}  // namespace spindown::manager
