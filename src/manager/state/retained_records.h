#pragma once

#include <cstdint>
#include <map>
#include <span>

#include "manager/state/redirect_map.h"

namespace spindown::manager {

// The superseded parts of a run's log records that belong to a snapshot. They stay live like the
// entries of the redirect map, until the floor of their range has passed them.
class RetainedRecords {
 public:
  bool empty() const { return maps_.empty(); }
  uint64_t GetEntryCount() const { return SumMaps(&RedirectMap::entry_count); }
  uint64_t GetDataSize() const { return SumMaps(&RedirectMap::data_size); }
  uint64_t GetMemorySize() const { return SumMaps(&RedirectMap::GetMemorySize); }

  // Keeps `entry` if one of the sorted `snapshot_versions` includes it but not
  // `superseding_version`. Returns true in that case.
  bool RetainEntry(const Redirect& entry, Version superseding_version,
                   std::span<const Version> snapshot_versions);
  // Drops the entries that only deleted snapshots needed.
  void RegroupEntries(std::span<const Version> snapshot_versions);
  // See Run::RelocateRecord. Returns true if an entry has moved.
  bool RelocateRecord(const Redirect& copy);
  void EraseThrough(std::span<const Floor> floors);

  // Like RedirectMap::VisitRange, for one snapshot after the other. Entries can overlap.
  template <typename Visitor>
  void VisitRange(ByteRange range, Visitor visit) const {
    for (const auto& [version, map] : maps_) map.VisitRange(range, visit);
  }
  // Returns the newest entries up to `max_version` in `range`, from these records and `current`.
  RedirectMap BuildView(const RedirectMap& current, ByteRange range, Version max_version) const;

 private:
  uint64_t SumMaps(uint64_t (RedirectMap::*get_value)() const) const {
    uint64_t sum = 0;
    for (const auto& [version, map] : maps_) sum += (map.*get_value)();
    return sum;
  }

  std::map<Version, RedirectMap> maps_;  // By the oldest snapshot that includes their entries.
};

}  // namespace spindown::manager
