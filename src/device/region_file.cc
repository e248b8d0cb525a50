#include "device/region_file.h"

#include <algorithm>
#include <string>

#include "device/block_device.h"

namespace spindown {
namespace {

constexpr uint64_t kRegionOffset = Superblock::kAreaSize;
constexpr uint64_t kMinHoleSize = 64 * kKiB;

bool IsAllZeros(const Payload& data) {
  return std::ranges::all_of(data.segments(), [](const Segment& segment) {
    if (!segment.buffer) return segment.is_zero();
    const std::string_view bytes = segment.bytes();
    return bytes.front() == 0 && bytes.starts_with(bytes.substr(1));
  });
}

}  // namespace

RegionFile::RegionFile(Storage& storage, RegionKind kind, uint64_t size)
    : storage_(storage),
      kind_(kind),
      size_(size),
      end_offset_(kind == RegionKind::kHomes ? GetChecksumArea(size).end() : size) {}

Task<Result<>> RegionFile::Mount(uint64_t cluster_id, DiskId disk) {
  const RegionIdentity identity{cluster_id, disk, kind_ == RegionKind::kLog ? "log" : "homes",
                                size_};
  const std::string name = fmt::format("disk{:02}.{}", disk.index, identity.region_name);
  const uint64_t file_size = kRegionOffset + end_offset_;
  auto file = storage_.OpenFile(name, file_size);
  if (!file) co_return ForwardError(file);
  file_ = *std::move(file);
  const Result<> mounted = co_await superblock_.emplace(*file_, identity).Mount(file_size);
  if (!mounted) co_return MakeError(mounted.error().code, "{}: {}", name, mounted.error().message);
  co_return {};
}

Future<Result<Payload>> RegionFile::Read(std::span<const ByteRange> ranges) {
  ByteRanges file_ranges(ranges.begin(), ranges.end());
  for (ByteRange& range : file_ranges) range.offset += kRegionOffset;
  return file_->Read(file_ranges);
}

Future<Result<>> RegionFile::WriteDurably(std::vector<WritePiece> pieces) {
  bool has_hole = false;
  for (WritePiece& piece : pieces) {
    piece.offset += kRegionOffset;
    has_hole |= IsHole(piece);
  }
  if (!has_hole) return file_->WriteDurably(std::move(pieces));
  const Promise<Result<>> promise;
  tasks_.Spawn(WriteWithHoles(std::move(pieces), promise));
  return promise.GetFuture();
}

Future<Result<>> RegionFile::Discard(ByteRange range) {
  return file_->Discard({kRegionOffset + range.offset, range.length});
}

Future<Result<>> RegionFile::DamageSectors(std::span<const ByteRange> ranges) {
  std::vector<WritePiece> pieces;
  for (const ByteRange range : ranges) {
    pieces.push_back({range.offset, Payload::FromBytes(std::string(range.length, '?'))});
  }
  return WriteDurably(std::move(pieces));
}

bool RegionFile::IsHole(const WritePiece& piece) const {
  return kind_ == RegionKind::kHomes && piece.data.size() >= kMinHoleSize && IsAllZeros(piece.data);
}

Task<> RegionFile::WriteWithHoles(std::vector<WritePiece> file_pieces, Promise<Result<>> promise) {
  std::vector<Future<Result<>>> operations;
  std::vector<WritePiece> data_pieces;
  for (WritePiece& piece : file_pieces) {
    if (IsHole(piece)) {
      operations.push_back(file_->Discard({piece.offset, piece.data.size()}));
    } else {
      data_pieces.push_back(std::move(piece));
    }
  }
  if (!data_pieces.empty()) operations.push_back(file_->WriteDurably(std::move(data_pieces)));

  Result<> first_error;
  for (const Future<Result<>>& operation : operations) {
    Result<> result = co_await operation;
    if (first_error) first_error = std::move(result);
  }
  promise.SetValue(std::move(first_error));
}

}  // namespace spindown
