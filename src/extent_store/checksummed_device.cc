#include "extent_store/checksummed_device.h"

#include <algorithm>

namespace spindown {

Future<Result<Payload>> ChecksummedDevice::Read(std::span<const ByteRange> ranges,
                                                IoContext context) {
  const Promise<Result<Payload>> promise;
  tasks_.Spawn(RunRead(ByteRanges(ranges.begin(), ranges.end()), context.priority, promise));
  return promise.GetFuture();
}

Future<Result<>> ChecksummedDevice::WriteDurably(std::vector<WritePiece> pieces,
                                                 IoContext context) {
  const Promise<Result<>> promise;
  tasks_.Spawn(RunWrite(std::move(pieces), context.priority, promise));
  return promise.GetFuture();
}

Future<Result<>> ChecksummedDevice::Discard(ByteRange range, IoContext context) {
  const Promise<Result<>> promise;
  tasks_.Spawn(RunDiscard(range, context.priority, promise));
  return promise.GetFuture();
}

Task<Result<ByteRanges>> ChecksummedDevice::FindDamage(ByteRange range, IoPriority priority) {
  const Result<CheckedData> read = co_await ReadWithChecksums({&range, 1}, priority);
  if (!read) co_return ForwardError(read);
  ByteRanges damaged_ranges;
  for (size_t index = 0; index < read->actual.size(); ++index) {
    if (read->actual[index] == read->expected[index]) continue;
    const uint64_t offset = range.offset + (index * kSectorSize);
    if (damaged_ranges.empty() || damaged_ranges.back().end() != offset) {
      damaged_ranges.push_back({.offset = offset});
    }
    damaged_ranges.back().length += kSectorSize;
  }
  co_return damaged_ranges;
}

Task<> ChecksummedDevice::RunRead(ByteRanges ranges, IoPriority priority,
                                  Promise<Result<Payload>> promise) {
  Result<CheckedData> read = co_await ReadWithChecksums(ranges, priority);
  if (read && read->actual != read->expected) {
    // A concurrent write may have changed either the sectors or their checksums first.
    while (IsBeingModified(ranges)) co_await modification_ended_.Wait();
    read = co_await ReadWithChecksums(ranges, priority);
  }
  if (!read) co_return promise.SetValue(ForwardError(read));
  if (read->actual == read->expected) co_return promise.SetValue(std::move(read->data));
  probes_.RecordHit("extent_store.checksum_mismatch");
  promise.SetValue(MakeError(ErrorCode::kCorrupt,
                             "checksum mismatch in a read of {} bytes from offset={}",
                             read->data.size(), ranges.front().offset));
}

Task<> ChecksummedDevice::RunWrite(std::vector<WritePiece> pieces, IoPriority priority,
                                   Promise<Result<>> promise) {
  ByteRanges ranges;
  SectorChecksums checksums;
  for (const WritePiece& piece : pieces) {
    ranges.push_back({piece.offset, piece.data.size()});
    AppendSectorChecksums(piece.data, checksums);
  }
  promise.SetValue(co_await AwaitModification(
      ranges, device_.WriteDurably(std::move(pieces), {.priority = priority}),
      tree_.SetChecksums(ranges, std::move(checksums))));
}

Task<> ChecksummedDevice::RunDiscard(ByteRange range, IoPriority priority,
                                     Promise<Result<>> promise) {
  promise.SetValue(co_await AwaitModification(
      {&range, 1}, device_.Discard(range, {.priority = priority}), tree_.ClearChecksums(range)));
}

Task<Result<ChecksummedDevice::CheckedData>> ChecksummedDevice::ReadWithChecksums(
    std::span<const ByteRange> ranges, IoPriority priority) {
  const Future<Result<Payload>> read = device_.Read(ranges, {.priority = priority});
  Result<SectorChecksums> expected = co_await tree_.GetChecksums(ranges);
  if (!expected) co_return ForwardError(expected);
  Result<Payload> data = co_await read;
  if (!data) co_return ForwardError(data);
  CheckedData checked{*std::move(data), *std::move(expected)};
  checked.actual.reserve(checked.expected.size());
  AppendSectorChecksums(checked.data, checked.actual);
  co_return checked;
}

Task<Result<>> ChecksummedDevice::AwaitModification(std::span<const ByteRange> ranges,
                                                    Future<Result<>> device_operation,
                                                    Task<Result<>> tree_update) {
  Modification modification;
  modification.ranges = ranges;
  modifications_.push_back(modification);
  Result<> status = co_await tree_update;
  if (status) status = co_await device_operation;
  modification_ended_.NotifyAll();
  co_return status;
}

bool ChecksummedDevice::IsBeingModified(std::span<const ByteRange> ranges) const {
  return std::ranges::any_of(modifications_, [&](const Modification& modification) {
    return std::ranges::find_first_of(ranges, modification.ranges, &ByteRange::Overlaps) !=
           ranges.end();
  });
}

}  // namespace spindown
