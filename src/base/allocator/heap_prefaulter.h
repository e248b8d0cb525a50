#pragma once

#include <semaphore.h>

#include <atomic>
#include <cstddef>
#include <span>
#include <thread>
#include <vector>

namespace spindown {

// Populates an arena ahead of its highest allocation, in threads that start with the first one. In
// a virtual machine the first touch of memory can take several milliseconds for each MiB, during
// which the event loop would serve nothing. Only one thread may use the object.
class HeapPrefaulter {
 public:
  static constexpr size_t kChunkSize = size_t{2} << 20U;
  static constexpr size_t kLeadSize = 32 * kChunkSize;

  // `arena` is an anonymous mapping of whole chunks, and must outlive the object.
  explicit HeapPrefaulter(std::span<char> arena);
  // Waits for the requested chunks.
  ~HeapPrefaulter();

  // Ignores an `address` outside the arena.
  void RecordAllocation(const void* address);

 private:
  void PopulateChunks();

  std::span<char> arena_;
  std::atomic<size_t> requested_size_ = 0;
  std::atomic<size_t> claimed_size_ = 0;
  sem_t unclaimed_chunks_{};
  std::vector<std::jthread> threads_;
};

}  // namespace spindown
