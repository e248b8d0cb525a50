#pragma once

#include <bit>
#include <string>

#include "base/checksum.h"
#include "base/units.h"

namespace spindown {

// Returns a sector for tests that, like a Redis dump, has data, its CRC-64/Jones, and then zeros.
inline Payload MakeSelfChecksummedSector(char fill) {
  std::string bytes(100, fill);
  const auto crc = std::bit_cast<std::array<char, sizeof(uint64_t)>>(~crc64_jones_refl(
      UINT64_MAX, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size()));
  bytes.append(crc.data(), crc.size()).resize(kSectorSize);
  return Payload::FromBytes(bytes);
}

}  // namespace spindown
