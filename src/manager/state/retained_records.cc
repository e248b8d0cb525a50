#include "manager/state/retained_records.h"

#include <algorithm>
#include <utility>

namespace spindown::manager {
namespace {

void MergeEntry(RedirectMap& map, const Redirect& entry) {
  for (const Redirect& part : map.FindNewerParts(entry)) map.Assign(part, [](const Redirect&) {});
}

}  // namespace

bool RetainedRecords::RetainEntry(const Redirect& entry, Version superseding_version,
                                  std::span<const Version> snapshot_versions) {
  const auto snapshot = std::ranges::lower_bound(snapshot_versions, entry.version);
  if (snapshot == snapshot_versions.end() || *snapshot >= superseding_version) return false;
  MergeEntry(maps_[*snapshot], entry);
  return true;
}

void RetainedRecords::RegroupEntries(std::span<const Version> snapshot_versions) {
  for (auto position = maps_.begin(); position != maps_.end();) {
    const auto current = position++;
    if (std::ranges::binary_search(snapshot_versions, current->first)) continue;
    maps_.extract(current).mapped().VisitRange({0, UINT64_MAX}, [&](const Redirect& entry) {
      RetainEntry(entry, kLatestVersion, snapshot_versions);
      return true;
    });
  }
}

bool RetainedRecords::RelocateRecord(const Redirect& copy) {
  const auto position = maps_.lower_bound(copy.version);
  if (position == maps_.end()) return false;
  const RedirectMap::Parts parts = position->second.FindLiveParts(copy);
  for (const Redirect& part : parts) position->second.Assign(part, [](const Redirect&) {});
  return !parts.empty();
}

void RetainedRecords::EraseThrough(std::span<const Floor> floors) {
  for (auto& [snapshot_version, map] : maps_) map.EraseThrough(floors);
  std::erase_if(maps_, [](const auto& entry) { return entry.second.entry_count() == 0; });
}

RedirectMap RetainedRecords::BuildView(const RedirectMap& current, ByteRange range,
                                       Version max_version) const {
  RedirectMap view;
  const auto add_entry = [&](const Redirect& entry) {
    if (entry.version <= max_version) MergeEntry(view, entry);
    return true;
  };
  current.VisitRange(range, add_entry);
  VisitRange(range, add_entry);
  return view;
}

}  // namespace spindown::manager
