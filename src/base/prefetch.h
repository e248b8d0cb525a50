#pragma once

// Cache hints. With hundreds of volumes, the state of each leaves the processor's cache between its
// requests. Loading that state at once overlaps the misses; see journal/simulator-speed.md.

#include <boost/container/static_vector.hpp>

#include <cstddef>
#include <cstdint>

namespace spindown {

inline constexpr size_t kCacheLineSize = 64;

// The bytes need not be accessible.
inline void PrefetchBytes(const void* address, size_t size) {
  const auto* const bytes = static_cast<const char*>(address);
  for (size_t offset = 0; offset < size; offset += kCacheLineSize) {
    __builtin_prefetch(bytes + offset);
  }
  __builtin_prefetch(bytes + size - 1);
}

template <typename T>
void PrefetchObject(const T& object) {
  PrefetchBytes(&object, sizeof(T));
}

// The addresses of scattered objects that are used together, so that prefetching them follows no
// pointers. The address of a destroyed object is harmless.
class WorkingSet {
 public:
  void Clear() { lines_.clear(); }
  // Ignores the bytes that exceed the capacity.
  void AddBytes(const void* address, size_t size) {
    const size_t padding = reinterpret_cast<uintptr_t>(address) % kCacheLineSize;
    const char* const first_line = static_cast<const char*>(address) - padding;
    for (size_t offset = 0; offset < padding + size && lines_.size() < kMaxLineCount;
         offset += kCacheLineSize) {
      lines_.push_back(first_line + offset);
    }
  }
  template <typename T>
  void AddObject(const T& object) {
    AddBytes(&object, sizeof(T));
  }

  void Prefetch() const {
    for (const char* const line : lines_) __builtin_prefetch(line);
  }

 private:
  static constexpr size_t kMaxLineCount = 31;

  boost::container::static_vector<const char*, kMaxLineCount> lines_;
};

}  // namespace spindown
