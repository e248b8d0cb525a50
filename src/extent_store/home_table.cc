#include "extent_store/home_table.h"

#include <algorithm>

namespace spindown {
namespace {

constexpr uint64_t kCopyCount = 2;
// Bounds the envelope's header and the encoding of an empty list.
constexpr uint64_t kMaxOverhead = EnvelopeFormat::kHeaderSize + 32;
constexpr uint64_t kMaxEncodedRootSize = 5;

uint64_t GetListSize(uint64_t region_size) {
  return std::clamp(AlignDown(region_size / 256, kSectorSize), 2 * kKiB, kMiB);
}

uint64_t GetCopySize(uint64_t region_size) {
  const uint64_t root_count = DivideRoundingUp(region_size, ChecksumTree::kDirectorySpan);
  return GetListSize(region_size) + AlignUp(root_count * kMaxEncodedRootSize, kSectorSize);
}

}  // namespace

ByteRange HomeTable::GetDataRange(uint64_t region_size, uint64_t extent_size) {
  const uint64_t offset = AlignUp(kCopyCount * GetCopySize(region_size), extent_size);
  return {offset, AlignDown(region_size - offset, extent_size)};
}

HomeTable::HomeTable(BlockDevice& device)
    : device_(device), copy_size_(GetCopySize(device.GetSize())) {}

uint64_t HomeTable::GetCapacity() const { return GetListSize(device_.GetSize()) - kMaxOverhead; }

Task<Result<HomeTable::Contents>> HomeTable::Load() {
  Copy newest;
  for (uint64_t index = 0; index < kCopyCount; ++index) {
    Result<Copy> copy = co_await LoadCopy(index * copy_size_);
    if (HasError(copy, ErrorCode::kCorrupt)) continue;
    if (!copy) co_return ForwardError(copy);
    if (copy->generation > newest.generation) newest = *std::move(copy);
  }
  generation_ = newest.generation;
  co_return std::move(newest.contents);
}

Task<Result<>> HomeTable::Store(Contents contents) {
  ++generation_;
  Payload stored = WrapRecord(Copy{generation_, std::move(contents)});
  SPINDOWN_CHECK(stored.size() <= copy_size_);
  co_return co_await device_.WriteDurably(
      {{generation_ % kCopyCount * copy_size_, std::move(stored)}},
      {.priority = IoPriority::kUrgentReclaim});
}

Task<Result<HomeTable::Copy>> HomeTable::LoadCopy(uint64_t offset) {
  // Client reads wait for the table, but its reads do not count as theirs.
  constexpr IoPriority kPriority = IoPriority::kLogAppend;
  ByteRange range{offset, kSectorSize};
  Result<Payload> stored = co_await device_.Read({&range, 1}, {.priority = kPriority});
  if (!stored) co_return ForwardError(stored);
  range.length = std::min(Copy::kFormat.GetStoredSize(*stored), copy_size_);
  if (range.length > kSectorSize)
    stored = co_await device_.Read({&range, 1}, {.priority = kPriority});
  if (!stored) co_return ForwardError(stored);
  co_return UnwrapRecord<Copy>(*stored);
}

}  // namespace spindown
