#include "base/sector_hash_avx2.h"

#define XXH_INLINE_ALL

#if defined(__x86_64__) && defined(__clang__)
// These precede the pragma, which must apply only to functions of internal linkage.
#include <immintrin.h>

#include <cstdlib>
#include <cstring>

#define XXH_VECTOR XXH_AVX2
#pragma clang attribute push(__attribute__((target("avx2"))), apply_to = function)
#include <xxhash.h>
#pragma clang attribute pop
#define SPINDOWN_TARGET_AVX2 [[gnu::target("avx2"), gnu::flatten]]
#else
#include <xxhash.h>
#define SPINDOWN_TARGET_AVX2
#endif

namespace spindown {
namespace {

SPINDOWN_TARGET_AVX2 uint64_t HashSector(const char* sector) {
  return XXH3_64bits(sector, kHashedSectorSize);
}

}  // namespace

uint64_t HashSectorWithAvx2(const char* sector) { return HashSector(sector); }

}  // namespace spindown
