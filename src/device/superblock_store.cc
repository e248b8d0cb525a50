#include "device/superblock_store.h"

#include <algorithm>
#include <optional>

namespace spindown {
namespace {

constexpr IoContext kContext{
    .priority = IoPriority::kLogAppend, .extends_idle_timeout = false, .is_verification = true};

bool IsUnreadable(const Payload& data) {
  return data.ToString().find_first_not_of(kUnreadableByte) == std::string::npos;
}

}  // namespace

Task<Result<>> SuperblockStore::Mount(Superblock initial, Task<Result<>> erase_region) {
  std::array<Payload, 2> copies;
  for (size_t index = 0; index < copies.size(); ++index) {
    Result<Payload> stored = co_await scheduler_.Read({&copy_ranges_[index], 1}, kContext);
    if (!stored) co_return ForwardError(stored);
    copies[index] = *std::move(stored);
  }

  std::optional<Superblock> newest;
  for (size_t index = 0; index < copies.size(); ++index) {
    const Result<Superblock> copy = DecodeOwnSuperblock(copies[index], initial.identity);
    if (HasError(copy, ErrorCode::kCorrupt)) continue;
    if (!copy) co_return ForwardError(copy);
    if (newest && copy->generation <= newest->generation) continue;
    newest = *copy;
    newest_copy_index_ = index;
  }
  if (!newest && !(copies[0].IsAllZeros() && copies[1].IsAllZeros())) {
    // A medium error can be transient, so it must not cause the erasure.
    if (IsUnreadable(copies[0]) || IsUnreadable(copies[1])) {
      co_return MakeError(ErrorCode::kIoError, "no copy of the superblock is readable");
    }
    // The owner of the contents is unknown.
    if (const Result<> erased = co_await erase_region; !erased) co_return erased;
  }
  superblock_ = newest.value_or(initial);
  const bool is_newest_current = UnwrapRecord<Superblock>(copies[newest_copy_index_]).has_value();
  for (const size_t index : {1 - newest_copy_index_, newest_copy_index_}) {
    if (is_newest_current && UnwrapRecord<Superblock>(copies[index])) continue;
    if (const Result<> written = co_await WriteCopy(index, superblock_); !written) {
      co_return written;
    }
  }
  co_return {};
}

Task<Result<uint64_t>> SuperblockStore::AdvanceGeneration(uint64_t lower_bound) {
  const Semaphore::Permit permit = co_await update_lock_.Acquire();
  Superblock next = superblock_;
  next.generation = std::max(next.generation, lower_bound) + 1;
  const size_t copy_index = 1 - newest_copy_index_;
  const Result<> written = co_await WriteCopy(copy_index, next);
  if (!written) co_return ForwardError(written);
  superblock_ = next;
  newest_copy_index_ = copy_index;
  co_return next.generation;
}

Task<Result<>> SuperblockStore::VerifyCopies() {
  const Semaphore::Permit permit = co_await update_lock_.Acquire();
  std::optional<size_t> damaged_index;
  for (size_t index = 0; index < copy_ranges_.size(); ++index) {
    const Result<Payload> stored = co_await scheduler_.Read({&copy_ranges_[index], 1}, kContext);
    if (!stored) co_return ForwardError(stored);
    const Result<Superblock> copy = DecodeOwnSuperblock(*stored, superblock_.identity);
    if (HasError(copy, ErrorCode::kCorrupt)) {
      if (!std::exchange(damaged_index, index)) continue;
      co_return MakeError(ErrorCode::kCorrupt, "both copies of the superblock are damaged");
    }
    if (!copy) co_return ForwardError(copy);
    if (index == newest_copy_index_ && copy->generation < superblock_.generation) {
      co_return MakeError(ErrorCode::kCorrupt, "the superblock has generation={}, expected {}",
                          copy->generation, superblock_.generation);
    }
  }
  if (!damaged_index) co_return {};
  co_return co_await WriteCopy(*damaged_index, superblock_);
}

Future<Result<>> SuperblockStore::WriteCopy(size_t copy_index, const Superblock& superblock) {
  return scheduler_.WriteDurably({{copy_ranges_[copy_index].offset, EncodeSuperblock(superblock)}},
                                 kContext);
}

}  // namespace spindown
