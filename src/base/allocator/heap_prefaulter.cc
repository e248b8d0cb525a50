#include "base/allocator/heap_prefaulter.h"

#include <sys/mman.h>

#include <algorithm>
#include <csignal>
#include <cstdint>

namespace spindown {
namespace {

constexpr size_t kThreadCount = 4;

}  // namespace

HeapPrefaulter::HeapPrefaulter(std::span<char> arena) : arena_(arena) {
  sem_init(&unclaimed_chunks_, 0, 0);
}

HeapPrefaulter::~HeapPrefaulter() {
  // A thread exits when it claims a chunk that was not requested.
  for (size_t index = 0; index < kThreadCount; ++index) sem_post(&unclaimed_chunks_);
  threads_.clear();
  sem_destroy(&unclaimed_chunks_);
}

void HeapPrefaulter::RecordAllocation(const void* address) {
  const size_t offset =
      reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(arena_.data());
  if (offset >= arena_.size()) return;
  while (requested_size_ < std::min(offset + kLeadSize, arena_.size())) {
    requested_size_ += kChunkSize;
    sem_post(&unclaimed_chunks_);
    if (threads_.size() < kThreadCount) threads_.emplace_back([this] { PopulateChunks(); });
  }
}

void HeapPrefaulter::PopulateChunks() {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  while (true) {
    if (sem_wait(&unclaimed_chunks_) != 0) continue;
    const size_t offset = claimed_size_.fetch_add(kChunkSize);
    if (offset >= requested_size_) return;
    // This preserves the contents. If it fails, the first access populates the chunk.
    madvise(&arena_[offset], kChunkSize, MADV_POPULATE_WRITE);
  }
}

}  // namespace spindown
