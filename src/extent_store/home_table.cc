#include "extent_store/home_table.h"

#include <algorithm>

namespace spindown {
namespace {

constexpr uint64_t kCopyCount = 2;
// Bounds the envelope's header and the encoding of an empty list.
constexpr uint64_t kMaxOverhead = EnvelopeFormat::kHeaderSize + 32;

uint64_t GetCopySize(uint64_t region_size) {
  return std::clamp(AlignDown(region_size / 256, kSectorSize), 2 * kKiB, kMiB);
}

}  // namespace

ByteRange HomeTable::GetDataRange(uint64_t region_size, uint64_t extent_size) {
  const uint64_t offset = AlignUp(kCopyCount * GetCopySize(region_size), extent_size);
  return {offset, AlignDown(region_size - offset, extent_size)};
}

HomeTable::HomeTable(BlockDevice& device)
    : device_(device), copy_size_(GetCopySize(device.GetSize())) {}

uint64_t HomeTable::GetCapacity() const { return copy_size_ - kMaxOverhead; }

Task<Result<std::vector<HomeEntry>>> HomeTable::Load() {
  Contents newest;
  for (uint64_t index = 0; index < kCopyCount; ++index) {
    Result<Contents> contents = co_await LoadCopy(index * copy_size_);
    if (HasError(contents, ErrorCode::kCorrupt)) continue;
    if (!contents) co_return ForwardError(contents);
    if (contents->generation > newest.generation) newest = *std::move(contents);
  }
  generation_ = newest.generation;
  co_return std::move(newest.entries);
}

Task<Result<>> HomeTable::Store(std::vector<HomeEntry> entries) {
  ++generation_;
  Payload stored = WrapRecord(Contents{generation_, std::move(entries)});
  SPINDOWN_CHECK(stored.size() <= copy_size_);
  co_return co_await device_.WriteDurably(
      {{generation_ % kCopyCount * copy_size_, std::move(stored)}}, IoPriority::kUrgentReclaim);
}

Task<Result<HomeTable::Contents>> HomeTable::LoadCopy(uint64_t offset) {
  // Client reads wait for the table, but its reads do not count as theirs.
  constexpr IoPriority kPriority = IoPriority::kLogAppend;
  ByteRange range{offset, kSectorSize};
  Result<Payload> stored = co_await device_.Read({&range, 1}, kPriority);
  if (!stored) co_return ForwardError(stored);
  range.length = std::min(Contents::kFormat.GetStoredSize(*stored), copy_size_);
  if (range.length > kSectorSize) stored = co_await device_.Read({&range, 1}, kPriority);
  if (!stored) co_return ForwardError(stored);
  co_return UnwrapRecord<Contents>(*stored);
}

}  // namespace spindown
