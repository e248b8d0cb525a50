#include "base/allocator/allocator.h"

#if __has_feature(address_sanitizer) || __has_feature(undefined_behavior_sanitizer)

void spindown::EnableHugePages() {}
void spindown::EnableHeapPrefaulting(size_t /*size*/) {}

#else

#include <mimalloc.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <cstddef>
#include <memory>
#include <new>
#include <utility>

#include "base/allocator/heap_prefaulter.h"

namespace {

// mimalloc hands out every other free block of a page before a block that was just freed, so
// short-lived objects would sweep the processor's cache. These stacks reuse such blocks first. The
// blocks in the stacks of a thread, about 4 MiB at most, are not freed when it exits.
struct FreeStack {
  struct Block {
    Block* next = nullptr;
  };

  Block* top = nullptr;
  size_t block_count = 0;
};

// mimalloc rounds sizes to a multiple of this, also in the forms of operator new that it defines.
constexpr size_t kGranularity = 8;
constexpr size_t kMaxCachedSize = 1024;
// In bytes. It holds the segment lists of one reclaim batch.
constexpr size_t kMaxStackSize = 32768;

constinit thread_local std::array<FreeStack, (kMaxCachedSize / kGranularity) + 1> free_stacks;
constinit thread_local spindown::HeapPrefaulter* prefaulter = nullptr;  // Never destroyed.

size_t GetSizeClass(size_t size) { return (size + kGranularity - 1) / kGranularity; }

void* AllocateUncached(size_t size) {
  void* const block = mi_new(size);
  if (prefaulter != nullptr) prefaulter->RecordAllocation(block);
  return block;
}

}  // namespace

void* operator new(size_t size) {
  if (size > kMaxCachedSize) return AllocateUncached(size);
  FreeStack& stack = free_stacks[GetSizeClass(size)];
  if (stack.top == nullptr) return mi_new(size);
  --stack.block_count;
  __builtin_prefetch(stack.top->next);
  return std::exchange(stack.top, stack.top->next);
}

void operator delete(void* block) noexcept { mi_free(block); }

void operator delete(void* block, size_t size) noexcept {
  if (size <= kMaxCachedSize && block != nullptr) {
    FreeStack& stack = free_stacks[GetSizeClass(size)];
    if (stack.block_count * std::max(size, kGranularity) < kMaxStackSize) {
      stack.top = ::new (block) FreeStack::Block{stack.top};
      ++stack.block_count;
      return;
    }
  }
  mi_free(block);
}

void spindown::EnableHugePages() {
  mi_option_enable(mi_option_large_os_pages);
  mi_option_disable(mi_option_allow_decommit);
}

void spindown::EnableHeapPrefaulting(size_t size) {
  constexpr size_t kArenaAlignment = size_t{64} << 20U;  // A multiple of mimalloc's segment size.
  EnableHugePages();
  size -= size % kArenaAlignment;
  size_t mapped_size = size + kArenaAlignment;
  void* arena = mmap(nullptr, mapped_size, PROT_READ | PROT_WRITE,
                     MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (arena == MAP_FAILED) return;
  std::align(kArenaAlignment, size, arena, mapped_size);
  madvise(arena, size, MADV_HUGEPAGE);
  if (mi_manage_os_memory(arena, size, /*is_committed=*/true, /*is_large=*/true, /*is_zero=*/true,
                          /*numa_node=*/-1)) {
    prefaulter = new HeapPrefaulter({static_cast<char*>(arena), size});
  }
}

#endif
