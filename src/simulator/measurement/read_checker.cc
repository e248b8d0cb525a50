#include "simulator/measurement/read_checker.h"

#include <algorithm>

namespace spindown {

ReadChecker::ReadChecker(size_t volume_count) : lower_bounds_(volume_count) {
  for (uint64_t index = 0; index < volume_count; ++index) {
    volumes_.push_back({.last_value = index << kTagSuffixBits});
  }
}

WriteValue ReadChecker::BeginWrite(uint32_t volume_index, ByteRange range) {
  // The writes of a sequential run are disjoint, so they can share a value. That halves the memory.
  VolumeWrites& volume = volumes_[volume_index];
  volume.last_value += range.offset == volume.last_end_offset ? 0 : 1;
  volume.last_end_offset = range.end();
  return volume.last_value;
}

void ReadChecker::RecordAcknowledgement(uint32_t volume_index, ByteRange range, WriteValue value) {
  SparseContents& bounds = lower_bounds_[volume_index];
  if (WriteValue& highest_bound = volumes_[volume_index].highest_bound; value >= highest_bound) {
    highest_bound = value;
    bounds.Write(range.offset, MakeSectorTags(value, range));
    return;
  }
  const Payload old_bounds = bounds.Read(range);
  Payload new_bounds;
  for (const Segment& bound : old_bounds.segments()) {
    new_bounds.Append(Segment{.tag = std::max(bound.tag, value),
                              .position = range.offset + new_bounds.size(),
                              .length = bound.length});
  }
  bounds.Write(range.offset, new_bounds);
}

bool ReadChecker::CheckRead(uint32_t volume_index, uint64_t offset, const Payload& lower_bounds,
                            const ValueRuns& actual) {
  const auto* next_run = actual.begin();
  ValueRun run;  // The part of the current run that is not yet checked.
  for (const Segment& bound : lower_bounds.segments()) {
    for (const uint64_t bound_end = offset + bound.length; offset < bound_end;) {
      if (run.length == 0) {
        if (next_run == actual.end()) return false;
        run = *next_run++;
      }
      if (run.value < bound.tag) return false;
      const ByteRange part{offset, std::min(run.length, bound_end - offset)};
      if (run.value > bound.tag) {
        if (!WasWritten(volume_index, run.value)) return false;
        // A concurrent or failed write has taken effect, so later reads must see it too.
        RecordAcknowledgement(volume_index, part, run.value);
      }
      run.length -= part.length;
      offset = part.end();
    }
  }
  return run.length == 0 && next_run == actual.end();
}

bool ReadChecker::WasWritten(uint32_t volume_index, WriteValue value) const {
  return value >> kTagSuffixBits == volume_index && value <= volumes_[volume_index].last_value;
}

}  // namespace spindown
