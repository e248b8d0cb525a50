#include "extent_store/checksum_tree.h"

#include <algorithm>
#include <bit>

#include "base/checksum.h"
#include "base/payload_cursor.h"

namespace spindown {
namespace {

static_assert(std::endian::native == std::endian::little, "pages are stored as they are in memory");

constexpr uint64_t kPageSize = ChecksumTree::kPageEntryCount * sizeof(uint32_t);
// The checksum area takes no mechanical time, so this orders only a spin-up.
constexpr IoPriority kPriority = IoPriority::kBackground;

// A reference to a page is its slot in the lowest bit, and its checksum in the others. A page of
// zeros has the checksum 0 and is not stored.
constexpr uint32_t kSlotMask = 1;

bool IsStored(uint32_t reference) { return (reference & ~kSlotMask) != 0; }

std::span<char> GetBytes(std::span<uint32_t> page) {
  return {reinterpret_cast<char*>(page.data()), page.size_bytes()};
}

uint32_t MakeReference(std::span<uint32_t> page, uint32_t slot) {
  if (std::ranges::all_of(page, [](uint32_t entry) { return entry == 0; })) return slot;
  const uint32_t checksum = DataChecksum().AddBytes(std::string_view(GetBytes(page))).value();
  return std::max(checksum & ~kSlotMask, kSlotMask + 1) | slot;
}

// Returns whether the next page of `cursor` matches `reference`.
bool ParsePage(PayloadCursor& cursor, uint32_t reference, std::span<uint32_t> page) {
  cursor.Take(kPageSize).CopyTo(GetBytes(page));
  return MakeReference(page, reference & kSlotMask) == reference;
}

// The page writes of one flush. Consecutive pages of one slot form one piece.
class PageWrites {
 public:
  // Points `reference` to `page` in its other slot, at `get_offset(reference)`.
  template <typename GetOffset>
  void AddPage(std::span<uint32_t> page, uint32_t& reference, GetOffset get_offset) {
    reference = MakeReference(page, ~reference & kSlotMask);
    if (!IsStored(reference)) return;
    const uint64_t offset = get_offset(reference);
    std::vector<WritePiece>& pieces = slot_pieces_[reference & kSlotMask];
    if (pieces.empty() || pieces.back().offset + pieces.back().data.size() != offset) {
      pieces.push_back({.offset = offset});
    }
    pieces.back().data.Append(Payload::FromBytes(std::string_view(GetBytes(page))));
  }

  std::vector<WritePiece> TakePieces() {
    std::ranges::move(slot_pieces_[1], std::back_inserter(slot_pieces_[0]));
    return std::move(slot_pieces_[0]);
  }

 private:
  std::array<std::vector<WritePiece>, 2> slot_pieces_;
};

// The sectors of a range that lie in one leaf.
struct LeafPart {
  uint64_t leaf_index = 0;
  uint64_t first_entry = 0;
  uint64_t entry_count = 0;
};

template <typename Visitor>
void VisitLeafParts(std::span<const ByteRange> ranges, Visitor visit) {
  constexpr uint64_t kSpan = ChecksumTree::kLeafSpan;
  for (const ByteRange range : ranges) {
    for (uint64_t offset = range.offset; offset < range.end();) {
      const uint64_t length = std::min(range.end() - offset, kSpan - (offset % kSpan));
      visit(LeafPart{offset / kSpan, offset % kSpan / kSectorSize, length / kSectorSize});
      offset += length;
    }
  }
}

}  // namespace

void AppendSectorChecksums(const Payload& data, SectorChecksums& checksums) {
  VisitBlockChecksums(data, kSectorSize, [&](uint32_t checksum) {
    checksums.push_back(std::min(checksum, ChecksumTree::kUnknownChecksum - 1));
  });
}

ChecksumTree::ChecksumTree(BlockDevice& device, Probes& probes)
    : device_(device),
      probes_(probes),
      area_(GetChecksumArea(device.GetSize())),
      leaf_count_(DivideRoundingUp(device.GetSize(), kLeafSpan)) {
  SPINDOWN_CHECK(GetDirectoryOffset(DivideRoundingUp(leaf_count_, kPageEntryCount), kSlotMask) <=
                 area_.end());
}

Task<Result<std::vector<ByteRange>>> ChecksumTree::Load(Roots roots) {
  roots_ = std::move(roots);
  roots_.resize(std::min(roots_.size(), DivideRoundingUp(leaf_count_, kPageEntryCount)));
  std::vector<ByteRange> page_ranges;
  for (uint64_t index = 0; index < roots_.size(); ++index) {
    if (IsStored(roots_[index])) {
      page_ranges.push_back({GetDirectoryOffset(index, roots_[index]), kPageSize});
    }
  }
  const Result<Payload> pages = co_await device_.Read(page_ranges, {.priority = kPriority});
  if (!pages) co_return ForwardError(pages);

  std::vector<ByteRange> damaged_ranges;
  PayloadCursor cursor(*pages);
  for (uint64_t index = 0; index < roots_.size(); ++index) {
    if (!IsStored(roots_[index])) continue;
    if (auto page = std::make_unique<Page>(); ParsePage(cursor, roots_[index], *page)) {
      directories_[index] = std::move(page);
    } else {
      probes_.RecordHit("extent_store.damaged_checksum_directory");
      roots_[index] &= kSlotMask;
      damaged_ranges.push_back({index * kDirectorySpan, kDirectorySpan});
    }
  }
  co_return damaged_ranges;
}

Task<Result<SectorChecksums>> ChecksumTree::GetChecksums(std::span<const ByteRange> ranges) {
  // Reads of unwritten space must not fill the cache with empty leaves.
  bool is_unwritten = true;
  uint64_t sector_count = 0;
  VisitLeafParts(ranges, [&](LeafPart part) {
    is_unwritten &=
        !IsStored(GetLeafReference(part.leaf_index)) && !changed_leaves_.contains(part.leaf_index);
    sector_count += part.entry_count;
  });
  if (is_unwritten) co_return SectorChecksums(sector_count);

  const Result<Leaves> leaves = co_await LoadLeaves(ranges);
  if (!leaves) co_return ForwardError(leaves);
  SectorChecksums checksums;
  const LeafPtr* leaf = leaves->data();
  VisitLeafParts(ranges, [&](LeafPart part) {
    const auto entries =
        std::span((*leaf++)->checksums).subspan(part.first_entry, part.entry_count);
    checksums.insert(checksums.end(), entries.begin(), entries.end());
  });
  co_return checksums;
}

Task<Result<>> ChecksumTree::SetChecksums(std::span<const ByteRange> ranges,
                                          SectorChecksums checksums) {
  const Result<Leaves> leaves = co_await LoadLeaves(ranges);
  if (!leaves) co_return ForwardError(leaves);
  const LeafPtr* leaf = leaves->data();
  const uint32_t* checksum = checksums.data();
  VisitLeafParts(ranges, [&](LeafPart part) {
    std::copy_n(checksum, part.entry_count, &(*leaf)->checksums[part.first_entry]);
    checksum += part.entry_count;
    changed_leaves_[part.leaf_index] = *leaf++;
  });
  co_return {};
}

Task<Result<>> ChecksumTree::ClearChecksums(ByteRange range) {
  const uint64_t begin = std::min(AlignUp(range.offset, kLeafSpan), range.end());
  const uint64_t end = std::max(AlignDown(range.end(), kLeafSpan), begin);
  for (uint64_t offset = begin; offset < end; offset += kLeafSpan) ClearLeaf(offset / kLeafSpan);
  const std::array<ByteRange, 2> edges{
      {{range.offset, begin - range.offset}, {end, range.end() - end}}};
  const uint64_t edge_sector_count = (edges[0].length + edges[1].length) / kSectorSize;
  co_return co_await SetChecksums(edges, SectorChecksums(edge_sector_count));
}

Task<Result<ChecksumTree::Roots>> ChecksumTree::Flush() {
  // These references keep the leaves in the cache until they can be read from their new slots.
  const auto leaves = std::exchange(changed_leaves_, {});
  PageWrites writes;
  for (const auto& [index, leaf] : leaves) {
    writes.AddPage(leaf->checksums, ModifyLeafReference(index),
                   [&](uint32_t reference) { return GetLeafOffset(index, reference); });
  }
  for (const uint64_t index : std::exchange(changed_directories_, {})) {
    roots_.resize(std::max(roots_.size(), index + 1));
    writes.AddPage(*directories_.at(index), roots_[index],
                   [&](uint32_t reference) { return GetDirectoryOffset(index, reference); });
  }
  if (std::vector<WritePiece> pieces = writes.TakePieces(); !pieces.empty()) {
    const Result<> written =
        co_await device_.WriteDurably(std::move(pieces), {.priority = kPriority});
    if (!written) co_return ForwardError(written);
  }
  co_return roots_;
}

// Each half of the area holds one slot of every leaf, and then of every directory.
uint64_t ChecksumTree::GetLeafOffset(uint64_t leaf_index, uint32_t reference) const {
  return area_.offset + ((reference & kSlotMask) * (area_.length / 2)) + (leaf_index * kPageSize);
}

uint64_t ChecksumTree::GetDirectoryOffset(uint64_t directory_index, uint32_t reference) const {
  return GetLeafOffset(leaf_count_ + directory_index, reference);
}

uint32_t ChecksumTree::GetLeafReference(uint64_t leaf_index) const {
  const auto directory = directories_.find(leaf_index / kPageEntryCount);
  return directory == directories_.end() ? 0 : (*directory->second)[leaf_index % kPageEntryCount];
}

uint32_t& ChecksumTree::ModifyLeafReference(uint64_t leaf_index) {
  changed_directories_.insert(leaf_index / kPageEntryCount);
  std::unique_ptr<Page>& directory = directories_[leaf_index / kPageEntryCount];
  if (!directory) directory = std::make_unique<Page>();
  return (*directory)[leaf_index % kPageEntryCount];
}

Task<Result<ChecksumTree::Leaves>> ChecksumTree::LoadLeaves(std::span<const ByteRange> ranges) {
  Leaves leaves;
  Leaves unread_leaves;
  VisitLeafParts(ranges, [&](LeafPart part) {
    leaves.push_back(FindOrAddLeaf(part.leaf_index, unread_leaves));
  });
  EvictLeaves();
  if (!unread_leaves.empty()) co_await ReadLeaves(std::move(unread_leaves));
  for (const LeafPtr& leaf : leaves) {
    while (read_status_ && !leaf->is_loaded) co_await leaves_read_.Wait();
  }
  if (!read_status_) co_return ForwardError(read_status_);
  co_return leaves;
}

ChecksumTree::LeafPtr ChecksumTree::FindOrAddLeaf(uint64_t leaf_index, Leaves& unread_leaves) {
  const auto [entry, is_new] = leaf_lookup_.try_emplace(leaf_index);
  if (!is_new) {
    leaves_.splice(leaves_.end(), leaves_, entry->second);
    return leaves_.back();
  }
  LeafPtr leaf(new Leaf);
  leaf->index = leaf_index;
  leaf->is_loaded = !IsStored(GetLeafReference(leaf_index));
  if (!leaf->is_loaded) unread_leaves.push_back(leaf);
  entry->second = leaves_.insert(leaves_.end(), leaf);
  return leaf;
}

Task<> ChecksumTree::ReadLeaves(Leaves leaves) {
  ByteRanges page_ranges;
  for (const LeafPtr& leaf : leaves) {
    page_ranges.push_back({GetLeafOffset(leaf->index, GetLeafReference(leaf->index)), kPageSize});
  }
  const Result<Payload> pages = co_await device_.Read(page_ranges, {.priority = kPriority});
  leaves_read_.NotifyAll();
  if (!pages) {
    read_status_ = ForwardError(pages);
    co_return;
  }
  PayloadCursor cursor(*pages);
  for (const LeafPtr& leaf : leaves) {
    if (std::exchange(leaf->is_loaded, true)) {
      cursor.Skip(kPageSize);  // ClearLeaf has replaced it during the read.
    } else if (!ParsePage(cursor, GetLeafReference(leaf->index), leaf->checksums)) {
      probes_.RecordHit("extent_store.damaged_checksum_leaf");
      leaf->checksums.fill(kUnknownChecksum);
    }
  }
}

void ChecksumTree::EvictLeaves() {
  for (size_t count = leaves_.size(); count > 0 && leaves_.size() > kMaxCachedLeafCount; --count) {
    if (leaves_.front()->use_count() > 1) {
      leaves_.splice(leaves_.end(), leaves_, leaves_.begin());
    } else {
      leaf_lookup_.erase(leaves_.front()->index);
      leaves_.pop_front();
    }
  }
}

void ChecksumTree::ClearLeaf(uint64_t leaf_index) {
  if (const auto entry = leaf_lookup_.find(leaf_index); entry != leaf_lookup_.end()) {
    const LeafPtr& leaf = *entry->second;
    leaf->checksums.fill(0);
    leaf->is_loaded = true;
    changed_leaves_[leaf_index] = leaf;
  } else if (IsStored(GetLeafReference(leaf_index))) {
    ModifyLeafReference(leaf_index) &= kSlotMask;
  }
}

}  // namespace spindown
