#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>
#include <utility>

#include "base/memory_use.h"
#include "base/units.h"

namespace spindown {

// Accounts for the memory of one process; see docs/design/resources.md. Each component keeps its
// MemoryUse within GetLimit, and the limits add up to the total. Sizes are those of real data, also
// where a Payload holds only zeros or tags.
class MemoryBudget {
 public:
  using Sizes = std::array<uint64_t, kMemoryUseCount>;  // Indexed by MemoryUse.

  // The limits are practically infinite until SetTotalSize.
  MemoryBudget();
  MemoryBudget(const MemoryBudget&) = delete;
  MemoryBudget& operator=(const MemoryBudget&) = delete;

  // Call it before any charge. `checksum_size` would hold the checksums of all disks.
  void SetTotalSize(uint64_t total_size, uint64_t checksum_size);

  uint64_t total_size() const { return total_size_; }
  // The part of `checksum_size` that fits.
  double checksum_fraction() const { return checksum_fraction_; }
  const Sizes& sizes() const { return sizes_; }
  uint64_t GetSize(MemoryUse use) const { return sizes_[std::to_underlying(use)]; }
  uint64_t GetLimit(MemoryUse use) const { return limits_[std::to_underlying(use)]; }
  uint64_t GetFreeSize(MemoryUse use) const {
    return GetLimit(use) - std::min(GetSize(use), GetLimit(use));
  }
  // The highest value of each size, and of their sum.
  const Sizes& peak_sizes() const { return peak_sizes_; }
  uint64_t peak_size() const { return peak_size_; }

  // The memory that kWriteBuffers and kReadCache may have together.
  uint64_t cache_capacity() const { return cache_capacity_; }
  // `resize_cache` is called inside the charge that changes cache_capacity(). It may be empty.
  void SetCacheObserver(std::function<void()> resize_cache) {
    resize_cache_ = std::move(resize_cache);
  }

 private:
  friend class MemoryCharge;

  // `size` is modulo 2^64.
  void AddSize(MemoryUse use, uint64_t size) {
    const size_t index = std::to_underlying(use);
    sizes_[index] += size;
    used_size_ += size;
    if (use != MemoryUse::kWriteBuffers && use != MemoryUse::kReadCache) {
      unevictable_size_ += size;
      if (total_size_ - cache_capacity_ - unevictable_size_ > 2 * GetCacheStep()) ResizeCache();
    }
    peak_sizes_[index] = std::max(peak_sizes_[index], sizes_[index]);
    if (!is_resizing_) peak_size_ = std::max(peak_size_, used_size_);
  }
  uint64_t GetCacheStep() const { return total_size_ / 1024; }
  void ResizeCache();

  uint64_t total_size_ = 0;
  uint64_t used_size_ = 0;
  uint64_t unevictable_size_ = 0;
  uint64_t cache_capacity_ = 0;
  uint64_t peak_size_ = 0;
  bool is_resizing_ = false;
  Sizes sizes_{};
  Sizes peak_sizes_{};
  Sizes limits_{};
  double checksum_fraction_ = 1;
  std::function<void()> resize_cache_;
};

// The memory that one object has charged to a MemoryBudget, which must outlive it.
class MemoryCharge {
 public:
  MemoryCharge(MemoryBudget& budget, MemoryUse use, uint64_t size = 0)
      : budget_(budget), use_(use) {
    SetSize(size);
  }
  MemoryCharge(const MemoryCharge&) = delete;
  MemoryCharge& operator=(const MemoryCharge&) = delete;
  ~MemoryCharge() { SetSize(0); }

  uint64_t size() const { return size_; }
  void SetSize(uint64_t size) {
    if (size != size_) budget_.AddSize(use_, size - std::exchange(size_, size));
  }
  void AddSize(uint64_t size) { SetSize(size_ + size); }
  void SubtractSize(uint64_t size) { SetSize(size_ - size); }

  // The admission rule of a queue. A long queue leaves a quarter of its size free for the other
  // queues of its MemoryUse. An empty one takes a short entry always, and any other below the
  // limit.
  bool CanAddSize(uint64_t size) const {
    const uint64_t free_size = budget_.GetFreeSize(use_);
    if (size_ == 0) return free_size > 0 || size <= 128 * kKiB;
    return (size_ / 4) + size <= std::min(free_size, budget_.cache_capacity());
  }
  // Returns the ratio of size() to the most that it could become. It reaches 1 for every charge as
  // their sum reaches the limit, and earlier for larger charges.
  double GetFillFraction() const {
    if (size_ == 0) return 0;
    return static_cast<double>(size_) / static_cast<double>(size_ + budget_.GetFreeSize(use_));
  }

 private:
  MemoryBudget& budget_;
  MemoryUse use_;
  uint64_t size_ = 0;
};

}  // namespace spindown
