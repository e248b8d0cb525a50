#include "hardware/sector_format.h"

#include <boost/endian/conversion.hpp>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/checksum.h"

namespace spindown {
namespace {

constexpr uint64_t kTrailerSize = sizeof(uint64_t);
constexpr uint64_t kStoredSectorSize = kSectorSize + kTrailerSize;
// Distinguishes every written sector from a hole.
constexpr uint64_t kWrittenFlag = uint64_t{1} << 63U;
constexpr std::array<char, kStoredSectorSize> kHole{};

uint64_t ComputeTrailer(const char* sector, uint64_t sector_index) {
  return boost::endian::native_to_little(kWrittenFlag | (sector_index << 32U) |
                                         ComputeCrc32c({sector, kSectorSize}));
}

bool IsIntact(const char* stored, uint64_t sector_index) {
  uint64_t trailer = 0;
  std::memcpy(&trailer, stored + kSectorSize, kTrailerSize);
  return trailer != 0 && trailer == ComputeTrailer(stored, sector_index);
}

// Records a sector that is not intact as a hole or as damaged.
void ClassifySector(const char* stored, uint64_t offset, SectorFormat::DecodedSectors& decoded) {
  if (std::memcmp(stored, kHole.data(), kHole.size()) != 0) {
    ++decoded.damaged_sector_count;
  } else if (!decoded.holes.empty() && decoded.holes.back().end() == offset) {
    decoded.holes.back().length += kSectorSize;
  } else {
    decoded.holes.push_back({offset, kSectorSize});
  }
}

Payload EncodeSectors(const Payload& data, uint64_t sector_index) {
  const uint64_t stored_size = data.size() / kSectorSize * kStoredSectorSize;
  BufferPtr buffer = Buffer::Allocate(stored_size);
  char* sector = buffer->bytes().data();
  uint64_t filled_size = 0;
  for (const Segment& segment : data.segments()) {
    for (uint64_t offset = 0; offset < segment.length;) {
      const uint64_t length = std::min(segment.length - offset, kSectorSize - filled_size);
      const char* source = segment.is_zero() ? kHole.data() : &segment.bytes()[offset];
      std::memcpy(sector + filled_size, source, length);
      offset += length;
      filled_size += length;
      if (filled_size < kSectorSize) break;
      const uint64_t trailer = ComputeTrailer(sector, sector_index++);
      std::memcpy(sector + kSectorSize, &trailer, kTrailerSize);
      sector += kStoredSectorSize;
      filled_size = 0;
    }
  }
  return Payload::FromBuffer(std::move(buffer), 0, stored_size);
}

// Returns the contents of a nonempty `payload` as one segment.
Segment MakeContiguous(const Payload& payload) {
  if (payload.segments().size() == 1) return payload.segments().front();
  BufferPtr buffer = Buffer::Allocate(payload.size());
  payload.CopyTo(buffer->bytes());
  return {.buffer = std::move(buffer), .length = payload.size()};
}

}  // namespace

ByteRange SectorFormat::GetStoredRange(ByteRange range) const {
  if (!has_checksums_) return range;
  return {range.offset / kSectorSize * kStoredSectorSize,
          range.length / kSectorSize * kStoredSectorSize};
}

Future<Result<Payload>> SectorFormat::ReadStored(File& file,
                                                 std::span<const ByteRange> ranges) const {
  if (!has_checksums_) return file.Read(ranges);
  ByteRanges stored_ranges;
  for (const ByteRange range : ranges) stored_ranges.push_back(GetStoredRange(range));
  return file.Read(stored_ranges);
}

SectorFormat::DecodedSectors SectorFormat::Decode(std::span<const ByteRange> ranges,
                                                  Payload stored) const {
  if (!has_checksums_ || stored.empty()) return {std::move(stored)};
  const uint64_t size = stored.size() / kStoredSectorSize * kSectorSize;
  const Segment contiguous = MakeContiguous(stored);
  if (contiguous.is_zero())
    return {.data = Payload::FromZeros(size), .holes = ByteRanges(ranges.begin(), ranges.end())};

  BufferPtr buffer = Buffer::Allocate(size);
  const char* input = &contiguous.bytes().front();
  char* output = buffer->bytes().data();
  DecodedSectors decoded;
  for (const ByteRange range : ranges) {
    for (uint64_t offset = range.offset; offset < range.end(); offset += kSectorSize) {
      const bool is_intact = IsIntact(input, offset / kSectorSize);
      if (!is_intact) ClassifySector(input, offset, decoded);
      std::memcpy(output, is_intact ? input : kHole.data(), kSectorSize);
      input += kStoredSectorSize;
      output += kSectorSize;
    }
  }
  decoded.data = Payload::FromBuffer(std::move(buffer), 0, size);
  return decoded;
}

std::vector<WritePiece> SectorFormat::Encode(std::vector<WritePiece> pieces) const {
  if (!has_checksums_) return pieces;
  for (WritePiece& piece : pieces) {
    const uint64_t sector_index = piece.offset / kSectorSize;
    piece = {sector_index * kStoredSectorSize, EncodeSectors(piece.data, sector_index)};
  }
  return pieces;
}

}  // namespace spindown
