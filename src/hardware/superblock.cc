#include "hardware/superblock.h"

#include <array>

namespace spindown {
namespace {

constexpr std::array<ByteRange, 2> kCopyRanges = {
    {{0, kSectorSize}, {Superblock::kAreaSize / 2, kSectorSize}}};

std::string FormatSuperblock(const Superblock& superblock) {
  return fmt::format("cluster_id={:016x} node={} disk={} region={} size={}", superblock.cluster_id,
                     FormatNodeName(superblock.disk.node), superblock.disk.index,
                     superblock.region_name, superblock.region_size);
}

Result<> VerifyCopy(const Payload& copy, const Superblock& expected) {
  const Result<Superblock> actual = UnwrapRecord<Superblock>(copy);
  if (!actual) return ForwardError(actual);
  if (*actual == expected) return {};
  return MakeError(ErrorCode::kConflict, "the superblock has {}, expected {}",
                   FormatSuperblock(*actual), FormatSuperblock(expected));
}

}  // namespace

Task<Result<>> MountRegionFile(File& file, uint64_t end_offset, SectorFormat format,
                               Superblock expected) {
  Result<Payload> stored = co_await format.ReadStored(file, kCopyRanges);
  if (!stored) co_return ForwardError(stored);
  const auto [copies, damaged_count, holes] = format.Decode(kCopyRanges, *std::move(stored));

  std::vector<WritePiece> missing_copies;
  for (size_t index = 0; index < kCopyRanges.size(); ++index) {
    const Result<> verified = VerifyCopy(copies.Slice(index * kSectorSize, kSectorSize), expected);
    if (verified) continue;
    if (!HasError(verified, ErrorCode::kCorrupt)) co_return verified;
    missing_copies.push_back({kCopyRanges[index].offset, WrapRecord(expected)});
  }
  if (missing_copies.empty()) co_return {};
  if (missing_copies.size() == kCopyRanges.size() && damaged_count > 0) {
    // The owner of the contents is unknown.
    const Result<> discarded = co_await file.Discard(
        format.GetStoredRange({Superblock::kAreaSize, end_offset - Superblock::kAreaSize}));
    if (!discarded) co_return discarded;
  }
  co_return co_await file.WriteDurably(format.Encode(std::move(missing_copies)));
}

}  // namespace spindown
