#include "metadata/held_ranges.h"

#include <map>
#include <set>

namespace spindown {

PackedRanges PackRanges(std::span<const ByteRange> ranges, ByteRange run, uint64_t extent_size) {
  PackedRanges packed{.run = run, .extent_size = extent_size};
  uint64_t offset = run.offset;
  for (const ByteRange range : ranges) {
    for (const uint64_t length : {range.offset - offset, range.length}) {
      packed.lengths.push_back(length % extent_size == 0 ? 2 * (length / extent_size)
                                                         : (2 * (length / kSectorSize)) + 1);
    }
    offset = range.end();
  }
  return packed;
}

std::vector<ByteRange> UnpackRanges(const PackedRanges& packed) {
  const auto get_length = [&](size_t index) {
    const uint64_t code = packed.lengths[index];
    return (code / 2) * (code % 2 == 0 ? packed.extent_size : kSectorSize);
  };
  std::vector<ByteRange> ranges;
  for (size_t index = 0; index + 1 < packed.lengths.size(); index += 2) {
    const uint64_t offset = ranges.empty() ? packed.run.offset : ranges.back().end();
    ranges.push_back({offset + get_length(index), get_length(index + 1)});
  }
  return ranges;
}

std::vector<std::vector<HomeRecord>> ListHolderSets(const RunState& run) {
  // The indexes of the homes whose ranges begin or end at each offset.
  std::map<uint64_t, std::vector<size_t>> boundaries;
  std::vector<bool> is_holder;
  for (const HomeRecord& home : run.homes) {
    if (home.held_ranges) {
      boundaries.try_emplace(home.held_ranges->run.offset);
      boundaries.try_emplace(home.held_ranges->run.end());
      for (const ByteRange range : UnpackRanges(*home.held_ranges)) {
        boundaries[range.offset].push_back(is_holder.size());
        boundaries[range.end()].push_back(is_holder.size());
      }
    }
    is_holder.push_back(!home.held_ranges);
  }
  if (boundaries.empty()) return {run.homes};
  boundaries.erase(std::prev(boundaries.end()));
  std::set<std::vector<bool>> combinations;
  for (const auto& [offset, indexes] : boundaries) {
    for (const size_t index : indexes) is_holder[index].flip();
    combinations.insert(is_holder);
  }
  std::vector<std::vector<HomeRecord>> holder_sets;
  for (const std::vector<bool>& combination : combinations) {
    std::vector<HomeRecord>& holders = holder_sets.emplace_back();
    for (size_t index = 0; index < combination.size(); ++index) {
      if (combination[index]) holders.push_back(run.homes[index]);
    }
  }
  return holder_sets;
}

bool FollowsBypassedHome(const HomeRecord& candidate, const HomeRecord& home) {
  return home.bypassed_watermark && candidate.replacement &&
         candidate.replacement->base_watermark <= *home.bypassed_watermark &&
         (!candidate.bypassed_watermark || candidate.bypassed_watermark > home.bypassed_watermark);
}

}  // namespace spindown
