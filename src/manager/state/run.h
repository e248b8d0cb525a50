#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <memory>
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

// What the manager has found out about a legacy home; see legacy_homes.h.
struct LegacyContents {
  RangeSet valid_ranges;
  RangeSet listed_ranges;  // Of a replacement: its valid ranges at its own watermark.
  BootId listed_boot_id = 0;
};

// One copy of a run. Its `watermark` is the highest that the disk has acknowledged, which can be
// ahead of the metadata store. "Pending" data is in the redirect map above that watermark, within
// the ranges that the home holds. Only the Run changes those.
struct Home : HomeRecord {
  DiskStatus* status = nullptr;

  RangeSet held_set;          // The unpacked `held_ranges`, if that is set.
  Version last_held_version;  // With `held_ranges`: the highest pending version, if there is one.
  RangeSet pinned_ranges;     // That its writer is copying. Their entries stay in the redirect map.
  // False while a metadata journal may list a range for this home that it no longer holds.
  bool are_releases_replicated = false;
  uint64_t last_release_count = 0;  // Run::release_count() after its last release.
  std::shared_ptr<LegacyContents> legacy;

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
  TimePoint direct_copy_retry_time;
  TimePoint fill_retry_time;              // Applies while it is undesired.
  TimePoint gain_retry_time;              // It had no pinned range to copy.
  std::vector<ByteRange> damaged_ranges;  // Failed their checksum and await repair.
  uint64_t scanned_size = 0;  // While is_damaged: the prefix of the run that has been repaired.
  std::optional<BootId> outdated_boot_id;  // In which its disk had a lower watermark.
  // VolumeRecord::abandoned_homes has listed it since before that was found.
  bool has_obsolete_consent = false;

  bool TakesReclaim() const { return HasData() && !IsLegacy() && !IsOutdated(); }
  bool Holds(ByteRange range) const { return !held_ranges || held_set.Contains(range); }
  // True for a legacy replacement whose valid ranges are unknown in this boot of its node.
  bool AwaitsListing() const {
    return replacement &&
           (legacy->listed_boot_id == 0 || legacy->listed_boot_id != status->boot_id);
  }
  // True if a read of `range` can use this home, once its disk is available and it is listed.
  bool CanSupply(ByteRange range) const {
    return HasData() && !IsOutdated() && Holds(range) &&
           (!legacy || AwaitsListing() || legacy->valid_ranges.Contains(range));
  }
  bool IsReachable(TimePoint now) const {
    return status->IsAvailable() && now >= status->unreachable_until && !AwaitsListing();
  }
  // True for a home whose files are empty or old, but that no other home can replace. It
  // stays listed, because a later boot may find the right files.
  bool IsOutdated() const { return outdated_boot_id == status->boot_id && HasData(); }
  // True if `volume accept-loss` has given the home up since it was found to be outdated.
  bool IsAbandoned(const VolumeRecord& record) const {
    return !has_obsolete_consent && std::ranges::binary_search(record.abandoned_homes, id);
  }
  // True if the home counts as a copy, provided that its disk is not lost.
  bool IsVerified() const {
    return is_readable && HasConfirmedWatermark() && !is_damaged && damaged_ranges.empty();
  }
  // True for a home with data that has kept its watermark since its node last may have crashed.
  bool HasConfirmedWatermark() const {
    return HasData() && !IsOutdated() &&
           (watermark == Version{} || verified_boot_id >= status->unplanned_boot_id);
  }
};

// The sum of the redirect maps of a volume.
struct Backlog {
  MemoryCharge memory;
  uint64_t entry_count = 0;
  uint64_t data_size = 0;
};

// A placement run: its homes, and the committed log records that at least one holder lacks.
//
// Each sector has a holder. Its *floor* is the lowest watermark of its holders. The map has every
// record above the floor that is not superseded, and none up to it, except in pinned ranges. A home
// gains a range only at or above the floor that the range had when it was pinned, so a recovery
// never revives a record whose successor is truncated.
class Run {
 public:
  Run(ByteRange range, Backlog& backlog, uint64_t extent_size, bool is_preallocated)
      : range_(range),
        backlog_(backlog),
        extent_size_(extent_size),
        is_preallocated_(is_preallocated) {}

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
  // The lowest and the highest floor that any sector has or has had. Neither decreases.
  Version min_watermark() const { return min_watermark_; }
  Version max_floor() const { return max_floor_; }
  Version GetMaxFloor(const RangeSet& ranges) const;
  // Changes whenever a home loses a range, which it may then overwrite with older data.
  uint64_t release_count() const { return release_count_; }
  // True if a read of this home that began at `release_count` must be discarded.
  bool HasReleasedSince(HomeId id, uint64_t release_count) const;

  // Calls `visit(part)` for consecutive parts of `range`. In each, all sectors have the same
  // holders and the same sources.
  template <typename Visitor>
  void VisitUniformParts(ByteRange range, Visitor visit) const {
    while (range.length > 0) {
      const ByteRange part = GetUniformPrefix(range);
      visit(part);
      range = {part.end(), range.length - part.length};
    }
  }
  ByteRange GetUniformPrefix(ByteRange range) const;
  RangeSet GetHeldRanges(const Home& home) const {
    return home.held_ranges ? home.held_set : RangeSet({range_});
  }
  // Like RedirectMap::VisitRange, for the parts of `range` that `home` holds.
  template <typename Visitor>
  void VisitHeldEntries(const Home& home, ByteRange range, Visitor visit) const {
    if (!home.held_ranges) return redirects_.VisitRange(range, visit);
    bool should_continue = true;
    for (const ByteRange part : home.held_set.FindPresent(range)) {
      if (!should_continue) break;
      redirects_.VisitRange(part,
                            [&](const Redirect& entry) { return should_continue = visit(entry); });
    }
  }

  // Adding, removing and sorting invalidate references to homes. Coroutines keep a HomeId.
  std::span<Home> homes() { return homes_; }
  std::span<const Home> homes() const { return homes_; }
  Home* FindHome(HomeId id);
  const Home* FindReadableHome(DiskId disk) const;
  bool HasVerifiedHome() const;
  bool HasOutdatedHome() const { return std::ranges::any_of(homes_, &Home::IsOutdated); }
  bool HasPendingData(const Home& home) const {
    return home.watermark < (home.held_ranges ? home.last_held_version : last_version_);
  }
  // True if `home` has pending data, and some of it may be at or below `version`.
  bool LacksVersion(const Home& home, Version version) const {
    return HasPendingData(home) &&
           (home.held_ranges ? home.pending_after : home.watermark) < version;
  }
  HomeReference MakeReference(const Home& home) const;

  // Requires a run without homes and records.
  void LoadHomes(std::span<const HomeRecord> records, ClusterView& cluster);
  // The home holds no range.
  Home& AddEmptyHome(HomeId id, DiskStatus& disk);
  void MakePlaceholder(Home& home, TimePoint model_time);
  // Both require that each sector keeps a holder. A release makes a readable home partial, even if
  // `ranges` is empty.
  void ReleaseRanges(Home& home, const RangeSet& ranges);
  void RemoveHome(HomeId id);
  // Orders the homes like `disks`. Of equally good homes, a read uses the first.
  void SortHomes(std::span<const DiskId> disks);

  // Adds a committed record. Requires a version of at least last_version().
  void ApplyRecord(const Redirect& record, TimePoint model_time);
  // Adds the parts of a committed record that are above their floor, and for which the map has no
  // equal or higher version. Requires a version above that of every pass.
  void MergeRecord(const Redirect& record, TimePoint model_time);
  // Points the entries in copy.range() that still have copy.version to the location of `copy`.
  void RelocateRecord(const Redirect& copy);
  // Makes pins() exact.
  void RecomputePins();
  // False only if no version above `version` was applied to `range`.
  bool MayHaveChanged(ByteRange range, Version version) const;

  // A pass writes all pending data up to `version` to a home, and then raises its watermark.
  void BeginPass(Home& home, Version version, TimePoint model_time) const;
  // Pins `ranges` for a copy within the pass. Returns false if a floor is above the pass's version.
  bool PinRanges(Home& home, const RangeSet& ranges) const;
  void UnpinRanges(Home& home);
  // The home also holds the pinned `gained_ranges` afterwards, and is readable if it holds the run.
  void CompletePass(Home& home, const RangeSet& gained_ranges = {});
  // Returns a version up to which `home` lacks about `share` of its pending entries, but at least
  // `min_count` entries or `min_size` bytes. It is last_version() if those are all of them.
  // `max_count` entries is the upper bound, and overrides both minimums.
  Version FindOldestPart(const Home& home, double share, uint64_t min_count, uint64_t min_size,
                         uint64_t max_count) const;

  uint64_t chunk_size = 0;  // See HomeReference.
  // The records up to this version pin log space that is needed, and should be reclaimed now.
  Version urgent_version;
  // Likewise, even if that wakes a disk or boots a server against the power policy.
  Version forced_version;

 private:
  template <typename Update>
  void UpdateRedirects(Update update);
  Version GetFloor(uint64_t offset) const;
  void SetHeldRanges(Home& home, RangeSet ranges);
  void RecountPendingData(Home& home) const;
  void MergeRecordPart(const Redirect& record, TimePoint model_time);
  void AssignRecord(const Redirect& record, TimePoint model_time);
  void AddPin(const Redirect& entry);
  void EraseReclaimedEntries();
  // Returns the size of the data with a version in (`after`, `through`].
  uint64_t SumDataSize(Version after, Version through) const;

  ByteRange range_;
  Backlog& backlog_;
  uint64_t extent_size_;
  bool is_preallocated_;
  RedirectMap redirects_;
  absl::InlinedVector<LogLocation, 2> pins_;
  absl::InlinedVector<Home, 2> homes_;
  Version last_version_;
  Version min_watermark_;
  Version max_floor_;
  absl::InlinedVector<Floor, 1> erased_floors_;  // Of the last EraseReclaimedEntries.
  uint64_t release_count_ = 0;
  std::span<const Version> snapshot_versions_;
  RetainedRecords retained_;
};

}  // namespace spindown::manager
