#include "base/sector_hash_avx2.h"

#include <gtest/gtest.h>
#include <xxhash.h>

#include <string>

#include "base/random.h"

namespace spindown {
namespace {

TEST(SectorHashTest, EqualsTheLibraryAtEveryAlignment) {
#ifdef __x86_64__
  if (!__builtin_cpu_supports("avx2")) GTEST_SKIP() << "the processor lacks AVX2";
#endif
  Random random(1);
  std::string bytes(2 * kHashedSectorSize, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  for (size_t offset = 0; offset < kHashedSectorSize; ++offset) {
    EXPECT_EQ(HashSectorWithAvx2(&bytes[offset]), XXH3_64bits(&bytes[offset], kHashedSectorSize));
  }
}

}  // namespace
}  // namespace spindown
