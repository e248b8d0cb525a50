#include "extent_store/format2_reader.h"

#include <algorithm>
#include <array>

#include "base/byte_ranges.h"
#include "base/checksum.h"
#include "base/codec.h"
#include "device/envelope.h"

namespace spindown {
namespace {

constexpr EnvelopeFormat kTableFormat{.magic = "SPINHOME", .version = 2};
constexpr uint64_t kLeafSpan = Format2Layout::kLeafSpan;
constexpr uint64_t kDirectorySpan = Format2Layout::kDirectorySpan;
constexpr uint64_t kPageSize = Format2Layout::kPageSize;
constexpr uint64_t kPageEntryCount = Format2Layout::kPageEntryCount;
constexpr size_t kMaxCachedDirectoryCount = 64;
// No sector matches this checksum.
constexpr uint32_t kUnknownChecksum = UINT32_MAX;
// A reference to a page is its slot in the lowest bit, and its checksum in the others.
constexpr uint32_t kSlotMask = 1;

bool IsStored(uint32_t reference) { return (reference & ~kSlotMask) != 0; }

std::vector<uint32_t> MakeDamagedLeaf() { return std::vector(kPageEntryCount, kUnknownChecksum); }

// Returns no entries unless `stored` matches `reference`.
std::vector<uint32_t> ParsePage(const Payload& stored, uint32_t reference) {
  std::vector<uint32_t> entries(kPageEntryCount);
  const std::span bytes(reinterpret_cast<char*>(entries.data()), kPageSize);
  stored.CopyTo(bytes);
  const uint32_t checksum = DataChecksum().AddBytes(std::string_view(bytes)).value();
  if (std::ranges::max(entries) == 0 ||
      std::max(checksum & ~kSlotMask, kSlotMask + 1) != (reference & ~kSlotMask)) {
    entries.clear();
  }
  return entries;
}

std::span<const uint32_t> SelectSectors(std::span<const uint32_t> leaf, ByteRange unit) {
  return leaf.subspan(unit.offset % kLeafSpan / kSectorSize, unit.length / kSectorSize);
}

UnitState CombineChecksums(std::span<const uint32_t> checksums, SectorMask invalid_sectors) {
  UnitState state{.invalid_sectors = invalid_sectors, .is_written = true};
  for (size_t index = 0; index < checksums.size(); ++index) {
    if (((invalid_sectors >> index) & 1U) != 0) continue;
    state.checksum = AddDataChecksums(state.checksum, WeighSectorChecksum(checksums[index], index));
  }
  return state;
}

}  // namespace

Task<Result<Format2HomeTable::Contents>> LoadFormat2Table(BlockDevice& device, Format2Layout layout,
                                                          IoContext context) {
  const std::array ranges{layout.GetTableRange(0), layout.GetTableRange(1)};
  Format2HomeTable newest;
  // Each copy is read twice, so that one bad transfer does not roll the disk back.
  for (const ByteRange range : {ranges[0], ranges[1], ranges[0], ranges[1]}) {
    const Result<Payload> stored = co_await device.Read({&range, 1}, context);
    if (!stored) co_return ForwardError(stored);
    const Result<std::string> body = kTableFormat.Unwrap(*stored);
    if (HasError(body, ErrorCode::kCorrupt)) continue;
    if (!body) co_return ForwardError(body);
    Result<Format2HomeTable> table = DecodeFromString<Format2HomeTable>(*body);
    if (table && table->generation > newest.generation) newest = *std::move(table);
  }
  co_return std::move(newest.contents);
}

bool Format2Reader::MayHaveData(ByteRange range) const {
  const uint64_t end_index = std::min(DivideRoundingUp(range.end(), kDirectorySpan), roots_.size());
  for (uint64_t index = range.offset / kDirectorySpan; index < end_index; ++index) {
    if (IsStored(roots_[index])) return true;
  }
  return IsAllocated(range);
}

bool Format2Reader::IsAllocated(ByteRange range) const {
  const ByteRange data_range = layout_.GetDataRange();
  return range.Overlaps(data_range) && !device_.IsHole(IntersectRanges(range, data_range));
}

Task<Result<uint32_t>> Format2Reader::ComputeValueWithoutLeaf(ByteRange unit, IoContext context) {
  // The conversion is final, so one bad transfer must not make the unit unwritten.
  bool has_mismatch = true;
  for (int attempt = 0; attempt < 2 && std::exchange(has_mismatch, false); ++attempt) {
    const Result<Payload> data = co_await device_.Read({&unit, 1}, context);
    if (!data) co_return ForwardError(data);
    for (uint64_t offset = 0; offset < unit.length; offset += kSectorSize) {
      const Payload sector = data->Slice(offset, kSectorSize);
      if (sector.IsAllZeros()) continue;
      if (ComputeCrcChecksum(sector) == 0) co_return EncodeTableValue({.is_written = true});
      has_mismatch = true;  // A write whose checksum was never stored. A log still has it.
    }
  }
  co_return kUnwrittenValue;
}

Task<Result<std::vector<uint32_t>>> Format2Reader::ComputeTableValues(ByteRange range,
                                                                      uint64_t unit_size,
                                                                      IoContext context) {
  std::vector<uint32_t> values;
  for (uint64_t offset = range.offset; offset < range.end();) {
    const ByteRange part = GetAlignedPrefix(MakeRange(offset, range.end()), kDirectorySpan);
    Result<std::vector<Entries>> leaves = co_await ReadLeaves(part, context);
    // The conversion makes damage final, so one bad transfer must not cause it.
    if (leaves && std::ranges::count(*leaves, MakeDamagedLeaf()) > 0) {
      cached_directories_.clear();
      leaves = co_await ReadLeaves(part, context);
    }
    if (!leaves) co_return ForwardError(leaves);
    for (const Entries& leaf : *leaves) {
      const ByteRange leaf_range = GetAlignedPrefix(MakeRange(offset, part.end()), kLeafSpan);
      const bool needs_data = leaf.empty() && IsAllocated(leaf_range);
      for (; offset < leaf_range.end(); offset += unit_size) {
        const ByteRange unit{offset, unit_size};
        Result<uint32_t> value = kUnwrittenValue;
        if (!leaf.empty()) {
          value = EncodeTableValue(CombineChecksums(SelectSectors(leaf, unit), 0));
        } else if (needs_data && IsAllocated(unit)) {
          value = co_await ComputeValueWithoutLeaf(unit, context);
        }
        if (!value) co_return ForwardError(value);
        values.push_back(*value);
      }
    }
  }
  co_return values;
}

Task<Result<UnitState>> Format2Reader::LocateDamage(uint64_t offset, Payload data, UnitState state,
                                                    IoContext context) {
  const ByteRange unit{offset, data.size()};
  // Without a leaf, every sector has the checksum 0.
  if (roots_.empty() && state.checksum != 0) co_return kDamagedUnit;
  Result<std::vector<Entries>> leaves = co_await ReadLeaves(unit, context);
  if (!leaves) co_return ForwardError(leaves);
  leaves->front().resize(kPageEntryCount);
  const std::span<const uint32_t> expected = SelectSectors(leaves->front(), unit);
  if (CombineChecksums(expected, state.invalid_sectors) != state) co_return kDamagedUnit;

  size_t index = 0;
  VisitBlockChecksums(data, kSectorSize, [&](uint32_t actual) {
    if (std::min(actual, kUnknownChecksum - 1) != expected[index]) {
      state.invalid_sectors |= SectorMask{1} << index;
    }
    ++index;
  });
  if (state.invalid_sectors == MakeSectorMask({0, unit.length})) co_return kDamagedUnit;
  co_return CombineChecksums(expected, state.invalid_sectors);
}

Task<Result<std::vector<Format2Reader::Entries>>> Format2Reader::ReadLeaves(ByteRange range,
                                                                            IoContext context) {
  const uint64_t first_index = range.offset / kLeafSpan;
  const uint64_t leaf_count = DivideRoundingUp(range.end(), kLeafSpan) - first_index;
  const Entries damaged_leaf = MakeDamagedLeaf();
  const Result<Entries> directory = co_await ReadDirectory(range.offset / kDirectorySpan, context);
  if (!directory) co_return ForwardError(directory);
  if (directory->empty()) co_return std::vector(leaf_count, damaged_leaf);

  const auto references = std::span(*directory).subspan(first_index % kPageEntryCount, leaf_count);
  std::vector<Entries> leaves(leaf_count);
  for (const uint32_t slot : {0U, 1U}) {
    std::vector<uint64_t> indexes;
    for (uint64_t index = 0; index < leaf_count; ++index) {
      const uint32_t reference = references[index];
      if (IsStored(reference) && (reference & kSlotMask) == slot) indexes.push_back(index);
    }
    if (indexes.empty()) continue;
    // One sequential read is faster than one for each leaf.
    const ByteRange pages{layout_.GetLeafOffset(first_index + indexes.front(), slot),
                          (indexes.back() + 1 - indexes.front()) * kPageSize};
    const Result<Payload> stored = co_await device_.Read({&pages, 1}, context);
    if (!stored) co_return ForwardError(stored);
    for (const uint64_t index : indexes) {
      leaves[index] = ParsePage(stored->Slice((index - indexes.front()) * kPageSize, kPageSize),
                                references[index]);
      if (leaves[index].empty()) leaves[index] = damaged_leaf;
    }
  }
  co_return leaves;
}

Task<Result<Format2Reader::Entries>> Format2Reader::ReadDirectory(uint64_t index,
                                                                  IoContext context) {
  if (index >= roots_.size() || !IsStored(roots_[index])) co_return Entries(kPageEntryCount);
  if (cached_directories_.contains(index)) co_return cached_directories_[index];
  const ByteRange range{layout_.GetDirectoryOffset(index, roots_[index] & kSlotMask), kPageSize};
  const Result<Payload> stored = co_await device_.Read({&range, 1}, context);
  if (!stored) co_return ForwardError(stored);
  if (cached_directories_.size() >= kMaxCachedDirectoryCount) cached_directories_.clear();
  co_return cached_directories_[index] = ParsePage(*stored, roots_[index]);
}

}  // namespace spindown
