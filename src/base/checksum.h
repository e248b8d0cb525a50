#pragma once

#include <isa-l/crc.h>

#include <cstdint>
#include <string_view>

namespace spindown {

// Returns the CRC32C of less than 2 GiB of `bytes`, continuing from the checksum `previous`.
inline uint32_t ComputeCrc32c(std::string_view bytes, uint32_t previous = 0) {
  // ISA-L declares its input as mutable but only reads it.
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~previous);
}

}  // namespace spindown
