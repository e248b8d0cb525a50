#pragma once

// Functions of HomeRecord::held_ranges.

#include <span>
#include <vector>

#include "metadata/schema.h"

namespace spindown {

// `ranges` are sorted, disjoint, sector-aligned and within `run`. A range or a gap of fewer than 64
// whole extents takes one byte.
PackedRanges PackRanges(std::span<const ByteRange> ranges, ByteRange run, uint64_t extent_size);
std::vector<ByteRange> UnpackRanges(const PackedRanges& packed);

// Returns each distinct set of homes that are the holders of some sector of `run`.
std::vector<std::vector<HomeRecord>> ListHolderSets(const RunState& run);

// True if the legacy `home` is bypassed, and `candidate` has the first writes that it lacks.
bool FollowsBypassedHome(const HomeRecord& candidate, const HomeRecord& home);

}  // namespace spindown
