#include "hardware/region_file.h"

#include <algorithm>

namespace spindown {
namespace {

constexpr char kWrittenMark = '\xFF';
// A home write of this many zeros is stored as a hole, so that a copy of a sparse home is sparse.
constexpr uint64_t kMinHoleSize = 64 * kKiB;

bool IsAllZeros(const Payload& data) {
  return std::ranges::all_of(data.segments(), [](const Segment& segment) {
    if (segment.is_zero()) return true;
    const std::string_view bytes = segment.bytes();
    return bytes.front() == 0 && bytes.starts_with(bytes.substr(1));
  });
}

Payload MakeFilledPayload(uint64_t size, char value) {
  BufferPtr buffer = Buffer::Allocate(size);
  std::ranges::fill(buffer->bytes(), value);
  return Payload::FromBuffer(std::move(buffer), 0, size);
}

Task<> AwaitAll(std::vector<Future<Result<>>> operations, Promise<Result<>> promise) {
  Result<> first_error;
  for (const Future<Result<>>& operation : operations) {
    Result<> result = co_await operation;
    if (first_error) first_error = std::move(result);
  }
  promise.SetValue(std::move(first_error));
}

}  // namespace

RegionFile::RegionFile(Storage& storage, RegionKind kind, uint64_t size)
    : storage_(storage),
      kind_(kind),
      size_(size),
      has_checksums_(!storage.HoldsTags()),
      has_write_map_(has_checksums_ && kind == RegionKind::kHomes),
      format_(has_checksums_),
      data_offset_(Superblock::kAreaSize +
                   (has_write_map_ ? AlignUp(size / kSectorSize, Superblock::kAreaSize) : 0)) {}

Task<Result<>> RegionFile::Mount(uint64_t cluster_id, DiskId disk) {
  const Superblock superblock{cluster_id, disk, kind_ == RegionKind::kLog ? "log" : "homes", size_};
  name_ = fmt::format("disk{:02}.{}", disk.index, superblock.region_name);
  const uint64_t end_offset = data_offset_ + size_;
  auto file = storage_.OpenFile(name_, format_.GetStoredRange({0, end_offset}).length);
  if (!file) co_return ForwardError(file);
  file_ = *std::move(file);
  const Result<> mounted = co_await MountRegionFile(*file_, end_offset, format_, superblock);
  if (!mounted) co_return MakeError(mounted.error().code, "{}: {}", name_, mounted.error().message);
  co_return {};
}

Future<Result<Payload>> RegionFile::Read(std::span<const ByteRange> ranges, bool should_salvage) {
  ByteRanges file_ranges(ranges.begin(), ranges.end());
  for (ByteRange& range : file_ranges) range = ToFileRange(range);
  if (!has_checksums_) return file_->Read(file_ranges);
  const Promise<Result<Payload>> promise;
  tasks_.Spawn(ReadAndVerify(std::move(file_ranges), should_salvage, promise));
  return promise.GetFuture();
}

Future<Result<>> RegionFile::WriteDurably(std::vector<WritePiece> pieces) {
  for (WritePiece& piece : pieces) piece.offset += data_offset_;
  if (!has_write_map_) return file_->WriteDurably(format_.Encode(std::move(pieces)));

  HostOperations operations;
  std::vector<WritePiece> data_pieces;
  std::vector<WritePiece> stored_pieces;
  for (WritePiece& piece : pieces) {
    const ByteRange range{piece.offset, piece.data.size()};
    if (range.length >= kMinHoleSize && IsAllZeros(piece.data)) {
      StartDiscard(range, operations);
      continue;
    }
    const ByteRange marks = GetStoredMapRange(range);
    stored_pieces.push_back({marks.offset, MakeFilledPayload(marks.length, kWrittenMark)});
    data_pieces.push_back(std::move(piece));
  }
  std::ranges::move(format_.Encode(std::move(data_pieces)), std::back_inserter(stored_pieces));
  if (!stored_pieces.empty()) operations.push_back(file_->WriteDurably(std::move(stored_pieces)));
  return JoinOperations(std::move(operations));
}

Future<Result<>> RegionFile::Discard(ByteRange range) {
  HostOperations operations;
  StartDiscard(ToFileRange(range), operations);
  return JoinOperations(std::move(operations));
}

Future<Result<>> RegionFile::DamageSectors(std::span<const ByteRange> ranges) {
  std::vector<WritePiece> pieces;
  for (const ByteRange range : ranges) {
    const ByteRange stored = format_.GetStoredRange(ToFileRange(range));
    pieces.push_back({stored.offset, MakeFilledPayload(stored.length, '?')});
  }
  return file_->WriteDurably(std::move(pieces));
}

ByteRange RegionFile::GetStoredMapRange(ByteRange file_range) const {
  const uint64_t map_offset = format_.GetStoredRange({0, Superblock::kAreaSize}).length;
  return {map_offset + ((file_range.offset - data_offset_) / kSectorSize),
          file_range.length / kSectorSize};
}

Task<> RegionFile::ReadAndVerify(ByteRanges file_ranges, bool should_salvage,
                                 Promise<Result<Payload>> promise) {
  Result<Payload> stored = co_await format_.ReadStored(*file_, file_ranges);
  if (!stored) co_return promise.SetValue(std::move(stored));
  auto [data, damaged_count, holes] = format_.Decode(file_ranges, *std::move(stored));
  if (!holes.empty() && !should_salvage) {
    const Result<uint64_t> erased_count = co_await CountErasedSectors(std::move(holes));
    if (!erased_count) co_return promise.SetValue(ForwardError(erased_count));
    damaged_count += *erased_count;
  }
  if (damaged_count == 0 || should_salvage) co_return promise.SetValue(std::move(data));
  promise.SetValue(
      MakeError(ErrorCode::kCorrupt, "{} damaged sectors in {}", damaged_count, name_));
}

Task<Result<uint64_t>> RegionFile::CountErasedSectors(ByteRanges holes) {
  uint64_t sector_count = 0;
  for (const ByteRange hole : holes) sector_count += hole.length / kSectorSize;
  if (!has_write_map_) co_return sector_count;
  for (ByteRange& hole : holes) hole = GetStoredMapRange(hole);
  const Result<Payload> marks = co_await file_->Read(holes);
  if (!marks) co_return ForwardError(marks);
  co_return sector_count - std::ranges::count(marks->ToString(), '\0');
}

void RegionFile::StartDiscard(ByteRange file_range, HostOperations& operations) {
  if (has_write_map_) operations.push_back(file_->Discard(GetStoredMapRange(file_range)));
  operations.push_back(file_->Discard(format_.GetStoredRange(file_range)));
}

Future<Result<>> RegionFile::JoinOperations(HostOperations operations) {
  const Promise<Result<>> promise;
  tasks_.Spawn(AwaitAll(std::move(operations), promise));
  return promise.GetFuture();
}

}  // namespace spindown
