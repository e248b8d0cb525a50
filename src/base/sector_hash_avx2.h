#pragma once

#include <cstdint>

namespace spindown {

inline constexpr uint64_t kHashedSectorSize = 512;

// Returns XXH3_64bits of the kHashedSectorSize bytes at `sector`, about twice as fast as the
// library. On x86-64 it requires a processor with AVX2.
uint64_t HashSectorWithAvx2(const char* sector);

}  // namespace spindown
