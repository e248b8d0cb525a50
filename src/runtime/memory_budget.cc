#include "runtime/memory_budget.h"

#include <numeric>

namespace spindown {
namespace {

struct Share {
  MemoryUse use;
  uint64_t percent;
};

constexpr uint64_t kUnlimitedSize = 1024 * kTiB;
// Of the total; see journal/memory-budget.md.
constexpr uint64_t kProcessPercent = 10;
constexpr uint64_t kMaxChecksumPercent = 50;
// Of what those two leave.
constexpr auto kShares = std::to_array<Share>({{MemoryUse::kLogIndexes, 35},
                                               {MemoryUse::kRedirectMaps, 24},
                                               {MemoryUse::kRecoveries, 8},
                                               {MemoryUse::kClientRequests, 8},
                                               {MemoryUse::kLogAppends, 6},
                                               {MemoryUse::kHomeWrites, 15},
                                               {MemoryUse::kBackgroundReads, 4}});
static_assert(std::transform_reduce(kShares.begin(), kShares.end(), uint64_t{0}, std::plus(),
                                    [](Share share) { return share.percent; }) == 100);

}  // namespace

MemoryBudget::MemoryBudget() : total_size_(kUnlimitedSize) {
  limits_.fill(kUnlimitedSize);
  ResizeCache();
}

void MemoryBudget::SetTotalSize(uint64_t total_size, uint64_t checksum_size) {
  total_size_ = total_size;
  const uint64_t process_size = total_size / 100 * kProcessPercent;
  const uint64_t granted_size = std::min(checksum_size, total_size / 100 * kMaxChecksumPercent);
  checksum_fraction_ = granted_size == checksum_size
                           ? 1
                           : static_cast<double>(granted_size) / static_cast<double>(checksum_size);
  for (const auto [use, percent] : kShares) {
    limits_[std::to_underlying(use)] = (total_size - process_size - granted_size) / 100 * percent;
  }
  limits_[std::to_underlying(MemoryUse::kClientReads)] = GetLimit(MemoryUse::kClientRequests);
  limits_[std::to_underlying(MemoryUse::kDiskReads)] = GetLimit(MemoryUse::kClientRequests);
  AddSize(MemoryUse::kProcess, process_size - GetSize(MemoryUse::kProcess));
  AddSize(MemoryUse::kChecksums, granted_size - GetSize(MemoryUse::kChecksums));
  ResizeCache();
}

// The unused step spares most charges this call.
void MemoryBudget::ResizeCache() {
  const uint64_t capacity = total_size_ - std::min(unevictable_size_ + GetCacheStep(), total_size_);
  if (std::exchange(cache_capacity_, capacity) == capacity || !resize_cache_) return;
  is_resizing_ = true;
  resize_cache_();
  is_resizing_ = false;
}

}  // namespace spindown
