#include "base/allocator/heap_prefaulter.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

namespace spindown {
namespace {

bool IsResident(char* page) {
  unsigned char flags = 0;
  return mincore(page, 1, &flags) == 0 && (flags & 1U) != 0;
}

TEST(HeapPrefaulterTest, PopulatesOnlyTheLeadAndPreservesContents) {
  constexpr size_t kLeadSize = HeapPrefaulter::kLeadSize;
  auto* const arena = static_cast<char*>(
      mmap(nullptr, 2 * kLeadSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  if (madvise(arena, 1, MADV_POPULATE_WRITE) != 0) GTEST_SKIP() << "requires Linux 5.14";
  arena[0] = 'a';
  HeapPrefaulter({arena, 2 * kLeadSize}).RecordAllocation(arena);
  EXPECT_EQ(arena[0], 'a');
  EXPECT_TRUE(IsResident(arena + kLeadSize - HeapPrefaulter::kChunkSize));
  EXPECT_FALSE(IsResident(arena + kLeadSize + HeapPrefaulter::kChunkSize));
  munmap(arena, 2 * kLeadSize);
}

}  // namespace
}  // namespace spindown
