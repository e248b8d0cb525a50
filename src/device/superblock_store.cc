#include "device/superblock_store.h"

#include <algorithm>
#include <optional>

#include "device/disk_layout.h"

namespace spindown {
namespace {

constexpr IoContext kContext{.priority = IoPriority::kLogAppend, .extends_idle_timeout = false};
constexpr uint64_t kCopySize = DiskLayout::kSuperblockSize;

std::string FormatIdentity(const RegionIdentity& identity) {
  return fmt::format("cluster_id={:016x} node={} disk={} region={} size={}", identity.cluster_id,
                     FormatNodeName(identity.disk.node), identity.disk.index, identity.region_name,
                     identity.region_size);
}

Result<Superblock> ParseCopy(const Payload& copy, const RegionIdentity& expected) {
  const Result<Format2Superblock> old = UnwrapRecord<Format2Superblock>(copy);
  Result<Superblock> actual = old ? Superblock{.identity = old->identity,
                                               .generation = old->generation,
                                               .has_format2_size = true}
                                  : UnwrapRecord<Superblock>(copy);
  if (!actual || actual->identity == expected) return actual;
  return MakeError(ErrorCode::kConflict, "the superblock has {}, expected {}",
                   FormatIdentity(actual->identity), FormatIdentity(expected));
}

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
    const Result<Superblock> copy = ParseCopy(copies[index], initial.identity);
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

Future<Result<>> SuperblockStore::WriteCopy(size_t copy_index, const Superblock& superblock) {
  Payload data = WrapRecord(superblock);
  data.PadWithZeros(kCopySize);
  return scheduler_.WriteDurably({{copy_ranges_[copy_index].offset, std::move(data)}}, kContext);
}

}  // namespace spindown
