#pragma once

// Self-identifying volume data: each sector names the write that produced it and its own offset.

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <span>
#include <string_view>

#include "base/payload.h"
#include "base/units.h"

namespace spindown {

// Identifies the data of one write. Use each value once over all volumes, so that data from
// another volume is detected too.
using WriteValue = uint64_t;

// The contents of a sector that was never written, or was trimmed or zeroed.
inline constexpr WriteValue kZeroValue = 0;
// The contents of a sector that is damaged or belongs at another offset.
inline constexpr WriteValue kCorruptValue = UINT64_MAX;

// Consecutive sectors with the same value.
struct ValueRun {
  uint64_t length = 0;
  WriteValue value = kZeroValue;
  bool operator==(const ValueRun&) const = default;
};

using ValueRuns = absl::InlinedVector<ValueRun, 1>;

// Fills `sectors` with the incompressible bytes that `value` has at the volume offset `offset`.
void FillSectors(WriteValue value, uint64_t offset, std::span<char> sectors);
// Returns the bytes of FillSectors as a Payload.
Payload MakeSectorBytes(WriteValue value, ByteRange range);
// Returns the simulator's tag representation of the same data.
inline Payload MakeSectorTags(WriteValue value, ByteRange range) {
  return Payload::FromTag(value, range.offset, range.length);
}

// Return the values of whole sectors that were read at `offset`, and verify every byte.
ValueRuns IdentifySectors(uint64_t offset, std::string_view sectors);
ValueRuns IdentifySectors(uint64_t offset, const Payload& sectors);

}  // namespace spindown
