// The chunks of thin homes. A chunk is mapped as a whole, and counts from the start of its run.
//
// A mapping changes together with the states of its units, in one table, so every stored state is
// consistent. A new chunk is zeroed before it is mapped. An unmapped one is reused only after a
// commit, and a read that overlaps with that change is repeated; see LocalHome::unmap_count.

#include <algorithm>

#include "base/byte_ranges.h"
#include "extent_store/home_disk.h"

namespace spindown {
namespace {

// A trim that arrives in parts leaves units that are written, but hold only zeros. They are read in
// steps of this size, of which a chunk with data usually needs one.
constexpr uint64_t kInspectionStepSize = 256 * kKiB;

ByteRange GetChunk(const HomeEntry& entry, uint64_t offset) {
  const uint64_t start = entry.run.offset + AlignDown(offset - entry.run.offset, entry.chunk_size);
  return IntersectRanges({start, entry.chunk_size}, entry.run);
}

bool IsChunkMapped(const LocalHome& home, ByteRange chunk) {
  return !home.MapStoredRange({chunk.offset, kSectorSize}).empty();
}

void AppendFragment(std::vector<ByteRange>& fragments, ByteRange fragment) {
  if (!fragments.empty() && (IsMapped(fragment) ? fragments.back().end() == fragment.offset
                                                : !IsMapped(fragments.back()))) {
    fragments.back().length += fragment.length;
  } else {
    fragments.push_back(fragment);
  }
}

}  // namespace

Task<Result<>> HomeDisk::MapChunks(LocalHome& home, std::span<const WritePiece> pieces,
                                   IoContext context) {
  ByteRange mapped_chunk;
  for (const WritePiece& piece : pieces) {
    const ByteRange range{piece.offset, piece.data.size()};
    for (uint64_t offset = range.offset; offset < range.end();) {
      const ByteRange chunk = GetChunk(home.entry, offset);
      const ByteRange part = IntersectRanges(chunk, range);
      offset = part.end();
      if (chunk != mapped_chunk && !IsChunkMapped(home, chunk)) {
        if (piece.data.Slice(part.offset - range.offset, part.length).IsAllZeros()) continue;
        if (Result<> mapped = co_await MapChunk(home, chunk, context); !mapped) co_return mapped;
      }
      mapped_chunk = chunk;
    }
  }
  co_return {};
}

Task<Result<>> HomeDisk::MapChunk(LocalHome& home, ByteRange chunk, IoContext context) {
  const std::vector<ByteRange> fragments = allocator_.Allocate(chunk.length);
  Result<> status;
  for (const ByteRange fragment : fragments) {
    if (status) status = co_await data_.Zero(fragment, {context, false, /*is_partial_home=*/true});
  }
  // The concurrent writes of a copy can share a chunk.
  if (!status || IsChunkMapped(home, chunk)) {
    FreeFragments(fragments);
    co_return status;
  }
  if (!fragments.empty() && ReplaceFragments(home, chunk, fragments)) {
    probes_.RecordHit("extent_store.chunk_mapped");
    co_return {};
  }
  FreeFragments(fragments);
  request_garbage_collection_();
  co_return MakeError(ErrorCode::kNoSpace,
                      "no space for a chunk of {} bytes of home {} of volume {}", chunk.length,
                      home.entry.id, home.entry.volume);
}

Task<Result<>> HomeDisk::UnmapEmptyChunks(LocalHome& home, std::span<const ByteRange> zero_ranges,
                                          IoContext context) {
  std::vector<ByteRange> unmapped_fragments;
  Result<> status;
  ByteRange chunk;
  for (const ByteRange range : zero_ranges) {
    for (uint64_t offset = range.offset; status && offset < range.end(); offset = chunk.end()) {
      const ByteRange previous_chunk = std::exchange(chunk, GetChunk(home.entry, offset));
      const ByteRanges fragments = home.MapStoredRange(chunk);
      if (chunk == previous_chunk || fragments.empty()) continue;
      const Result<bool> is_empty = co_await HasOnlyZeros(fragments, context);
      if (!is_empty) status = ForwardError(is_empty);
      if (!is_empty.value_or(false) ||
          !ReplaceFragments(home, chunk, std::array{ByteRange{kUnmappedOffset, chunk.length}})) {
        continue;
      }
      ++home.unmap_count;
      unmapped_fragments.insert(unmapped_fragments.end(), fragments.begin(), fragments.end());
    }
  }
  if (unmapped_fragments.empty()) co_return status;
  // After a failed commit the disk takes no more writes, so the fragments are not needed.
  if (Result<> committed = co_await table().Commit(context); !committed) co_return committed;
  probes_.RecordHit("extent_store.chunk_unmapped");
  FreeFragments(unmapped_fragments);
  co_return status;
}

Task<Result<bool>> HomeDisk::HasOnlyZeros(const ByteRanges& device_ranges, IoContext context) {
  ByteRanges written_ranges;
  for (const ByteRange range : device_ranges) {
    const Result<ByteRanges> found = co_await table().units().FindWrittenRanges(range, context);
    if (!found) co_return ForwardError(found);
    for (const ByteRange written : *found) {
      VisitAlignedParts(written, kInspectionStepSize,
                        [&](ByteRange part) { written_ranges.push_back(part); });
    }
  }
  for (const ByteRange written : written_ranges) {
    const Result<Payload> data = co_await data_.Read({written}, {context});
    if (HasError(data, ErrorCode::kCorrupt)) co_return false;
    if (!data) co_return ForwardError(data);
    if (!data->IsAllZeros()) co_return false;
  }
  for (const ByteRange written : written_ranges) {
    const Result<> zeroed = co_await data_.Zero(written, {context});
    if (!zeroed) co_return ForwardError(zeroed);
  }
  co_return true;
}

bool HomeDisk::ReplaceFragments(LocalHome& home, ByteRange chunk,
                                std::span<const ByteRange> fragments) {
  HomeEntry entry = home.entry;
  entry.fragments.clear();
  const auto append = [&](ByteRange fragment) { AppendFragment(entry.fragments, fragment); };
  home.VisitParts(MakeRange(entry.run.offset, chunk.offset), append);
  std::ranges::for_each(fragments, append);
  home.VisitParts(MakeRange(chunk.end(), entry.run.end()), append);
  if (!home.is_dropped) {
    const uint64_t size = table_size_ - home.entry.GetMaxEncodedSize() + entry.GetMaxEncodedSize();
    if (size > table().geometry().GetHomeListCapacity()) return false;
    table_size_ = size;
  }
  home.entry = std::move(entry);
  UpdateEntry(home);
  return true;
}

}  // namespace spindown
