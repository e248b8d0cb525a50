#pragma once

#include <array>
#include <cstddef>
#include <new>

namespace spindown {

// Base class that recycles the memory of small short-lived objects (coroutine frames, futures,
// messages) through per-thread free lists. Disabled under AddressSanitizer, which must see every
// deallocation.
class Pooled {
 public:
  static void* operator new(size_t size) {
    if (!IsPooled(size)) return ::operator new(size);
    const size_t size_class = GetSizeClass(size);
    FreeBlock*& head = free_lists_[size_class];
    if (head == nullptr) return ::operator new(size_class * kGranularity);
    FreeBlock* block = head;
    head = block->next;
    return block;
  }

  static void operator delete(void* pointer, size_t size) {
    if (!IsPooled(size)) {
      ::operator delete(pointer);
      return;
    }
    FreeBlock*& head = free_lists_[GetSizeClass(size)];
    head = ::new (pointer) FreeBlock{head};
  }

 private:
  struct FreeBlock {
    FreeBlock* next;
  };

  static constexpr size_t kGranularity = 64;
  static constexpr size_t kMaxPooledSize = __has_feature(address_sanitizer) ? 0 : 4096;

  static constexpr bool IsPooled(size_t size) { return size <= kMaxPooledSize; }
  static constexpr size_t GetSizeClass(size_t size) {
    return (size + kGranularity - 1) / kGranularity;
  }

  static inline thread_local std::array<FreeBlock*, (kMaxPooledSize / kGranularity) + 1>
      free_lists_{};
};

}  // namespace spindown
