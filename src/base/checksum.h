#pragma once

#include <isa-l/crc.h>
#include <isa-l/crc64.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>

#include "base/payload.h"
#include "base/random.h"

namespace spindown {

// Returns the CRC32C of less than 2 GiB of `bytes`, continuing from the checksum `previous`.
inline uint32_t ComputeCrc32c(std::string_view bytes, uint32_t previous = 0) {
  // ISA-L declares its input as mutable but only reads it.
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~previous);
}

// The checksum of volume data in disk formats 2 and 3: the low half of a CRC-64, without the
// inversions. It is 0 for zeros, but also for every block that ends with its own CRC-64.
class DataChecksum {
 public:
  DataChecksum& AddBytes(std::string_view bytes) {
    crc_ = ~crc64_jones_refl(~crc_, reinterpret_cast<const unsigned char*>(bytes.data()),
                             bytes.size());
    size_ += bytes.size();
    return *this;
  }

  // A tag contributes a hash that does not depend on how it is split.
  void AddSegment(const Segment& segment, uint64_t offset, uint64_t length) {
    if (segment.buffer) {
      AddBytes(segment.bytes().substr(offset, length));
    } else if (segment.is_zero()) {
      AddZeros(length);
    } else {
      tag_hash_ += Random(Random(segment.tag)() + segment.position + offset - size_)() * length;
      size_ += length;
    }
  }

  uint64_t size() const { return size_; }
  uint32_t value() const { return static_cast<uint32_t>(crc_ ^ (tag_hash_ >> 32U)); }

 private:
  void AddZeros(uint64_t length) {
    static constexpr std::array<char, 4096> kZeros{};
    const uint64_t end = size_ + length;
    while (crc_ != 0 && size_ < end) {
      AddBytes({kZeros.data(), std::min(end - size_, kZeros.size())});
    }
    size_ = end;
  }

  uint64_t crc_ = 0;
  uint64_t tag_hash_ = 0;
  uint64_t size_ = 0;
};

// Calls `visit(uint32_t)` with the DataChecksum of each `block_size` bytes of `data`, and of the
// remainder.
template <typename Visitor>
void VisitBlockChecksums(const Payload& data, uint64_t block_size, Visitor visit) {
  DataChecksum checksum;
  for (const Segment& segment : data.segments()) {
    for (uint64_t offset = 0; offset < segment.length;) {
      const uint64_t length = std::min(segment.length - offset, block_size - checksum.size());
      checksum.AddSegment(segment, offset, length);
      offset += length;
      if (checksum.size() == block_size) visit(std::exchange(checksum, {}).value());
    }
  }
  if (checksum.size() > 0) visit(checksum.value());
}

// Every result of ComputeDataChecksum is below this prime.
inline constexpr uint32_t kDataChecksumModulus = 0xFFFFFFFB;

// Returns the weighted sum of the XXH3 hashes of the sectors of `data`, which may have any size;
// see docs/design/formats/disk.md. Zeros have the sum 0. A segment of zeros or a tag takes constant
// time. `data` is the part of a block that starts at the sector-aligned `offset`: the sum of a
// block is the sum of those of its parts.
uint32_t ComputeDataChecksum(const Payload& data, uint64_t offset = 0);

// Like ComputeDataChecksum, with the DataChecksum of each sector. Disk format 3 stored this value.
uint32_t ComputeCrcChecksum(const Payload& data);

// Returns the checksum that is stored for the block `data`: ComputeDataChecksum plus a constant.
// Without the constant, zeros would match a CRC of 0 that an earlier format stored for other data,
// and such data would match the stored checksum of zeros.
uint32_t ComputeStoredChecksum(const Payload& data);

// Returns the term of ComputeCrcChecksum for one sector with the DataChecksum `sector_checksum`.
uint32_t WeighSectorChecksum(uint32_t sector_checksum, uint64_t sector_index);

constexpr uint32_t AddDataChecksums(uint32_t left, uint32_t right) {
  return (uint64_t{left} + right) % kDataChecksumModulus;
}

}  // namespace spindown
