#include "device/superblock.h"

#include <algorithm>
#include <array>

namespace spindown {
namespace {

constexpr std::array<ByteRange, 2> kCopyRanges = {
    {{0, kSectorSize}, {Superblock::kAreaSize / 2, kSectorSize}}};

std::string FormatIdentity(const RegionIdentity& identity) {
  return fmt::format("cluster_id={:016x} node={} disk={} region={} size={}", identity.cluster_id,
                     FormatNodeName(identity.disk.node), identity.disk.index, identity.region_name,
                     identity.region_size);
}

Result<Superblock> ParseCopy(const Payload& copy, const RegionIdentity& expected) {
  Result<Superblock> actual = UnwrapRecord<Superblock>(copy);
  if (!actual || actual->identity == expected) return actual;
  return MakeError(ErrorCode::kConflict, "the superblock has {}, expected {}",
                   FormatIdentity(actual->identity), FormatIdentity(expected));
}

}  // namespace

Task<Result<>> SuperblockArea::Mount(uint64_t file_size) {
  const Result<Payload> copies = co_await file_.Read(kCopyRanges);
  if (!copies) co_return ForwardError(copies);

  std::vector<WritePiece> missing_copies;
  for (size_t index = 0; index < kCopyRanges.size(); ++index) {
    const Result<Superblock> copy =
        ParseCopy(copies->Slice(index * kSectorSize, kSectorSize), superblock_.identity);
    if (HasError(copy, ErrorCode::kCorrupt)) {
      missing_copies.push_back({.offset = kCopyRanges[index].offset});
    } else if (!copy) {
      co_return ForwardError(copy);
    } else if (copy->generation > superblock_.generation) {
      superblock_.generation = copy->generation;
      newest_copy_index_ = index;
    }
  }
  if (missing_copies.empty()) co_return {};
  const bool is_blank = copies->ToString().find_first_not_of('\0') == std::string::npos;
  if (missing_copies.size() == kCopyRanges.size() && !is_blank) {
    // The owner of the contents is unknown.
    const Result<> discarded =
        co_await file_.Discard({Superblock::kAreaSize, file_size - Superblock::kAreaSize});
    if (!discarded) co_return discarded;
  }
  for (WritePiece& copy : missing_copies) copy.data = WrapRecord(superblock_);
  co_return co_await file_.WriteDurably(std::move(missing_copies));
}

Task<Result<uint64_t>> SuperblockArea::AdvanceGeneration(uint64_t lower_bound) {
  const Semaphore::Permit permit = co_await update_lock_.Acquire();
  const Superblock next{superblock_.identity, std::max(generation(), lower_bound) + 1};
  const size_t copy_index = 1 - newest_copy_index_;
  const Result<> written =
      co_await file_.WriteDurably({{kCopyRanges[copy_index].offset, WrapRecord(next)}});
  if (!written) co_return ForwardError(written);
  superblock_ = next;
  newest_copy_index_ = copy_index;
  co_return generation();
}

}  // namespace spindown
