#include "fault_simulation/holder_checker.h"

#include <algorithm>
#include <set>
#include <vector>

#include "metadata/held_ranges.h"

namespace spindown::fault_simulation {
namespace {

std::vector<const HomeRecord*> ListHolders(const RunState& run, uint64_t offset) {
  const auto has_offset = [&](ByteRange range) { return range.Contains({offset, kSectorSize}); };
  std::vector<const HomeRecord*> holders;
  for (const HomeRecord& home : run.homes) {
    if (!home.held_ranges || std::ranges::any_of(UnpackRanges(*home.held_ranges), has_offset)) {
      holders.push_back(&home);
    }
  }
  return holders;
}

// Adds the offsets at which the holders of `run` can change.
void AddBoundaries(const RunState& run, std::set<uint64_t>& offsets) {
  for (const HomeRecord& home : run.homes) {
    if (!home.held_ranges) continue;
    offsets.insert(home.held_ranges->run.offset);
    for (const ByteRange range : UnpackRanges(*home.held_ranges)) {
      offsets.insert(range.offset);
      if (range.end() < home.held_ranges->run.end()) offsets.insert(range.end());
    }
  }
}

}  // namespace

std::string_view FindHolderViolation(const RunState& previous, const RunState& current,
                                     size_t min_holder_count) {
  std::set<uint64_t> offsets;
  AddBoundaries(previous, offsets);
  AddBoundaries(current, offsets);
  for (const uint64_t offset : offsets) {
    const std::vector<const HomeRecord*> old_holders = ListHolders(previous, offset);
    const std::vector<const HomeRecord*> holders = ListHolders(current, offset);
    if (holders.size() < std::min(old_holders.size(), min_holder_count)) {
      return "a sector loses a holder only while enough others remain";
    }
    for (const HomeRecord* const home : holders) {
      const auto old_home = std::ranges::find(previous.homes, home->id, &HomeRecord::id);
      if (old_home == previous.homes.end() || !home->HasData()) continue;
      if (!old_home->HasData() || home->watermark < old_home->watermark) {
        return "a placeholder never gets data, and a holder's watermark never decreases";
      }
      if (std::ranges::count(old_holders, &*old_home) == 0 &&
          home->write_stamp <= old_home->write_stamp) {
        return "a home gains a sector only with a higher write stamp";
      }
    }
  }
  return {};
}

}  // namespace spindown::fault_simulation
