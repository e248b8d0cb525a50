#include "base/allocator/allocator.h"

#if __has_feature(address_sanitizer) || __has_feature(undefined_behavior_sanitizer)

void spindown::EnableHugePages() {}

#else

#include <mimalloc.h>

#include <array>
#include <cstddef>
#include <new>

namespace {

// mimalloc hands out every other free block of a page before a block that was just freed, so
// short-lived objects would sweep the processor's cache. These stacks reuse such blocks first. The
// blocks in the stacks of a thread, at most 1 MiB, are not freed when it exits.
struct FreeStack {
  size_t size = 0;
  std::array<void*, 15> blocks{};
};

// mimalloc rounds sizes to a multiple of this, also in the forms of operator new that it defines.
constexpr size_t kGranularity = 8;
constexpr size_t kMaxCachedSize = 1024;

constinit thread_local std::array<FreeStack, (kMaxCachedSize / kGranularity) + 1> free_stacks;

size_t GetSizeClass(size_t size) { return (size + kGranularity - 1) / kGranularity; }

}  // namespace

void* operator new(size_t size) {
  if (size > kMaxCachedSize) return mi_new(size);
  FreeStack& stack = free_stacks[GetSizeClass(size)];
  return stack.size > 0 ? stack.blocks[--stack.size] : mi_new(size);
}

void operator delete(void* block) noexcept { mi_free(block); }

void operator delete(void* block, size_t size) noexcept {
  if (size <= kMaxCachedSize && block != nullptr) {
    if (FreeStack& stack = free_stacks[GetSizeClass(size)]; stack.size < stack.blocks.size()) {
      stack.blocks[stack.size++] = block;
      return;
    }
  }
  mi_free(block);
}

void spindown::EnableHugePages() {
  mi_option_enable(mi_option_large_os_pages);
  mi_option_disable(mi_option_allow_decommit);
}

#endif
