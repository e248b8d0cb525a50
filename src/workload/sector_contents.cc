#include "workload/sector_contents.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/check.h"
#include "workload/distributions.h"

namespace spindown {
namespace {

// The value, the volume offset, and pseudorandom words that depend on both.
using Sector = std::array<uint64_t, kSectorSize / sizeof(uint64_t)>;

Sector MakeSector(WriteValue value, uint64_t offset) {
  if (value == kZeroValue) return {};
  Sector sector{value, offset};
  std::generate(sector.begin() + 2, sector.end(), MakeKeyedRandom({value, offset}));
  return sector;
}

WriteValue IdentifySector(uint64_t offset, const char* bytes) {
  WriteValue value = 0;
  std::memcpy(&value, bytes, sizeof(value));
  const Sector expected = MakeSector(value, offset);
  return std::memcmp(bytes, expected.data(), kSectorSize) == 0 ? value : kCorruptValue;
}

void AppendRun(ValueRuns& runs, ValueRun run) {
  if (!runs.empty() && runs.back().value == run.value) {
    runs.back().length += run.length;
  } else {
    runs.push_back(run);
  }
}

}  // namespace

void FillSectors(WriteValue value, uint64_t offset, std::span<char> sectors) {
  SPINDOWN_CHECK(sectors.size() % kSectorSize == 0);
  for (size_t position = 0; position < sectors.size(); position += kSectorSize) {
    std::memcpy(&sectors[position], MakeSector(value, offset + position).data(), kSectorSize);
  }
}

Payload MakeSectorBytes(WriteValue value, ByteRange range) {
  BufferPtr buffer = Buffer::Allocate(range.length);
  FillSectors(value, range.offset, buffer->bytes());
  return Payload::FromBuffer(std::move(buffer), 0, range.length);
}

ValueRuns IdentifySectors(uint64_t offset, std::string_view sectors) {
  SPINDOWN_CHECK(sectors.size() % kSectorSize == 0);
  ValueRuns runs;
  for (size_t position = 0; position < sectors.size(); position += kSectorSize) {
    AppendRun(runs, {kSectorSize, IdentifySector(offset + position, &sectors[position])});
  }
  return runs;
}

ValueRuns IdentifySectors(uint64_t offset, const Payload& sectors) {
  const auto segments = sectors.segments();
  const auto splits_sector = [](const Segment& part) { return part.length % kSectorSize != 0; };
  if (std::ranges::any_of(segments, splits_sector)) {
    if (std::ranges::any_of(segments, &Segment::tag)) return {{sectors.size(), kCorruptValue}};
    return IdentifySectors(offset, sectors.ToString());
  }
  ValueRuns runs;
  for (const Segment& segment : segments) {
    if (segment.buffer) {
      for (const ValueRun run : IdentifySectors(offset, segment.bytes())) AppendRun(runs, run);
    } else {
      const bool is_valid = segment.is_zero() || segment.position == offset;
      AppendRun(runs, {segment.length, is_valid ? segment.tag : kCorruptValue});
    }
    offset += segment.length;
  }
  return runs;
}

}  // namespace spindown
