#include "base/checksum.h"

#include <xxhash.h>

#include <string>

#include "base/sector_hash_avx2.h"
#include "base/units.h"

namespace spindown {
namespace {

constexpr uint32_t kStoredChecksumOfZeros = 0x9E3779B9;

// Returns the sum of the weights of the sectors below `sector_index`, plus a constant.
uint64_t GetCumulativeWeight(uint64_t sector_index) { return Random(sector_index)() >> 33U; }

// Returns the sum of the terms of `sector_count` sectors that have the same checksum.
uint32_t WeighSectors(uint32_t sector_checksum, uint64_t first_index, uint64_t sector_count) {
  const uint64_t begin = GetCumulativeWeight(first_index);
  const uint64_t end = GetCumulativeWeight(first_index + sector_count);
  const uint64_t weight = end >= begin ? end - begin : end + kDataChecksumModulus - begin;
  // Disk format 2 stored UINT32_MAX - 1 in place of UINT32_MAX.
  return weight * std::min(sector_checksum, UINT32_MAX - 1) % kDataChecksumModulus;
}

// Returns the XXH3 hash of the whole `sector`, minus that of zeros.
uint32_t HashSector(std::string_view sector) {
  static_assert(kHashedSectorSize == kSectorSize);
  static const uint64_t kHashOfZeros =
      XXH3_64bits(std::string(kSectorSize, '\0').data(), kSectorSize);
#ifdef __x86_64__
  if (!__builtin_cpu_supports("avx2")) {
    return XXH3_64bits(sector.data(), sector.size()) - kHashOfZeros;
  }
#endif
  return HashSectorWithAvx2(&sector.front()) - kHashOfZeros;
}

// The XXH3 hash of one sector that is padded with zeros, minus that of zeros.
class SectorHash {
 public:
  void AddSegment(const Segment& segment, uint64_t offset, uint64_t length) {
    if (!segment.buffer) return tags_.AddSegment(segment, offset, length);
    const std::string_view bytes = segment.bytes().substr(offset, length);
    if (length == kSectorSize) {
      contiguous_bytes_ = bytes;
    } else {
      copied_bytes_.resize(kSectorSize);
      copied_bytes_.replace(size(), length, bytes);
    }
    tags_.AddSegment({.length = length}, 0, length);
  }

  uint64_t size() const { return tags_.size(); }
  uint32_t value() const {
    const std::string_view bytes = copied_bytes_.empty() ? contiguous_bytes_ : copied_bytes_;
    return tags_.value() + (bytes.empty() ? 0 : HashSector(bytes));
  }

 private:
  std::string_view contiguous_bytes_;
  std::string copied_bytes_;  // Of a sector that spans several segments.
  DataChecksum tags_;         // Of the sector with zeros in place of its bytes.
};

template <typename SectorChecksum>
uint32_t SumSectorChecksums(const Payload& data, uint64_t offset) {
  uint64_t sum = 0;
  uint64_t sector_index = offset / kSectorSize;
  SectorChecksum sector;
  for (const Segment& segment : data.segments()) {
    for (uint64_t position = 0; position < segment.length;) {
      const uint64_t sector_count = (segment.length - position) / kSectorSize;
      if (!segment.buffer && sector.size() == 0 && sector_count > 0) {
        if (segment.tag != 0) {
          const uint64_t displacement = segment.position + position - (sector_index * kSectorSize);
          const uint64_t hash = Random(Random(segment.tag)() + displacement)();
          sum += WeighSectors(hash >> 32U, sector_index, sector_count);
        }
        sector_index += sector_count;
        position += sector_count * kSectorSize;
        continue;
      }
      if (std::is_same_v<SectorChecksum, SectorHash> && sector.size() == 0 && sector_count > 0) {
        const std::string_view bytes = segment.bytes();
        for (uint64_t count = 0; count < sector_count; ++count, position += kSectorSize) {
          sum += WeighSectors(HashSector(bytes.substr(position, kSectorSize)), sector_index++, 1);
        }
        continue;
      }
      const uint64_t length = std::min(segment.length - position, kSectorSize - sector.size());
      sector.AddSegment(segment, position, length);
      position += length;
      if (sector.size() == kSectorSize) {
        sum += WeighSectorChecksum(std::exchange(sector, {}).value(), sector_index++);
      }
    }
  }
  if (sector.size() > 0) sum += WeighSectorChecksum(sector.value(), sector_index);
  return sum % kDataChecksumModulus;
}

}  // namespace

uint32_t WeighSectorChecksum(uint32_t sector_checksum, uint64_t sector_index) {
  return WeighSectors(sector_checksum, sector_index, 1);
}

uint32_t ComputeDataChecksum(const Payload& data, uint64_t offset) {
  return SumSectorChecksums<SectorHash>(data, offset);
}

uint32_t ComputeCrcChecksum(const Payload& data) {
  return SumSectorChecksums<DataChecksum>(data, 0);
}

uint32_t ComputeStoredChecksum(const Payload& data) {
  return AddDataChecksums(kStoredChecksumOfZeros, ComputeDataChecksum(data));
}

}  // namespace spindown
