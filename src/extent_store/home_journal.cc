#include "extent_store/home_journal.h"

#include <algorithm>

#include "base/byte_ranges.h"
#include "base/checksum.h"
#include "base/payload_cursor.h"
#include "base/protobuf.h"

namespace spindown {
namespace {

// Most checkpoints are shorter, so they take one access.
constexpr uint64_t kFirstReadSize = 128 * kKiB;

template <typename Record>
Payload EncodeEnvelope(const EnvelopeFormat& format, const Record& record) {
  Payload stored = format.Wrap(EncodeProtobuf(record));
  stored.PadWithZeros(kMaxPhysicalSectorSize);
  return stored;
}

template <typename Record>
Result<Record> DecodeEnvelope(const EnvelopeFormat& format, const Payload& stored) {
  const Result<std::string> body = format.Unwrap(stored);
  if (!body) return ForwardError(body);
  return DecodeProtobuf<Record>(*body);
}

}  // namespace

Task<Result<std::optional<HomeCheckpoint>>> HomeJournal::LoadCheckpoint(IoContext context) {
  std::optional<HomeCheckpoint> newest;
  needs_checkpoint_ = true;
  for (const size_t index : {0, 1}) {
    Result<HomeCheckpoint> copy = co_await LoadCopy(index, context);
    if (HasError(copy, ErrorCode::kCorrupt)) copy = co_await LoadCopy(index, context);
    if (HasError(copy, ErrorCode::kCorrupt) || HasError(copy, ErrorCode::kNotFound)) continue;
    if (!copy) co_return ForwardError(copy);
    needs_checkpoint_ = !newest || newest->id != copy->id;
    if (newest && newest->generation >= copy->generation) continue;
    newest = *std::move(copy);
    newest_copy_index_ = index;
  }
  if (newest) StartJournal(*newest);
  co_return newest;
}

Task<Result<std::vector<HomeJournal::Entry>>> HomeJournal::LoadEntries(IoContext context) {
  std::vector<Entry> entries;
  // The next record overwrites the end of the journal, so a second read confirms that.
  for (int attempt = 0; attempt < 2 && free_range_.length > 0; ++attempt) {
    const Result<Payload> journal = co_await device_.Read({&free_range_, 1}, context);
    if (!journal) co_return ForwardError(journal);
    ParseEntries(*journal, entries);
  }
  co_return entries;
}

void HomeJournal::ParseEntries(const Payload& journal, std::vector<Entry>& entries) {
  PayloadCursor cursor(journal);
  while (free_range_.length > 0) {
    const Payload prefix = PayloadCursor(cursor).Take(EnvelopeFormat::kHeaderSize);
    const uint64_t size = AlignUp(kRecordFormat.GetStoredSize(prefix), kMaxPhysicalSectorSize);
    if (size > free_range_.length) break;
    auto record = DecodeEnvelope<HomeJournalRecord>(kRecordFormat, cursor.Take(size));
    if (!record || record->previous_id != last_id_) break;
    const uint64_t saved_size = record->saved_sector_offsets.size() * kMaxPhysicalSectorSize;
    if (size + saved_size > free_range_.length) break;
    const Payload saved_data = PayloadCursor(cursor).Take(saved_size);
    if (record->saved_sector_checksum != ComputeStoredChecksum(saved_data) &&
        record->saved_sector_checksum != ComputeCrcChecksum(saved_data)) {
      break;
    }
    Entry& entry = entries.emplace_back(*std::move(record));
    for (const uint64_t offset : entry.record.saved_sector_offsets) {
      entry.saved_sectors.push_back({offset, cursor.Take(kMaxPhysicalSectorSize)});
    }
    last_id_ = entry.record.id;
    free_range_ = MakeRange(free_range_.offset + size + saved_size, free_range_.end());
  }
}

Task<Result<>> HomeJournal::StoreCheckpoint(HomeCheckpoint checkpoint, IoContext context) {
  checkpoint.generation = generation_ + 1;
  checkpoint.id = random_();
  const Payload stored = EncodeEnvelope(kCheckpointFormat, checkpoint);
  for (const size_t index : {1 - newest_copy_index_, newest_copy_index_}) {
    const ByteRange range = geometry_.GetCheckpointRange(index);
    SPINDOWN_CHECK(stored.size() <= range.length);
    const Result<> written = co_await device_.WriteDurably({{range.offset, stored}}, context);
    if (!written) co_return written;
  }
  needs_checkpoint_ = false;
  StartJournal(checkpoint);
  co_return {};
}

Task<Result<bool>> HomeJournal::Append(HomeJournalRecord record,
                                       std::span<const WritePiece> saved_sectors,
                                       IoContext context) {
  Payload saved_data;
  for (const WritePiece& sector : saved_sectors) {
    record.saved_sector_offsets.push_back(sector.offset);
    saved_data.Append(sector.data);
  }
  record.saved_sector_checksum = ComputeStoredChecksum(saved_data);
  record.previous_id = last_id_;
  record.id = random_();
  WritePiece piece{free_range_.offset, EncodeEnvelope(kRecordFormat, record)};
  piece.data.Append(saved_data);
  if (piece.data.size() > free_range_.length) co_return false;

  last_id_ = record.id;
  free_range_ = MakeRange(piece.offset + piece.data.size(), free_range_.end());
  const Result<> written = co_await device_.WriteDurably({std::move(piece)}, context);
  if (!written) co_return ForwardError(written);
  co_return true;
}

Task<Result<HomeCheckpoint>> HomeJournal::LoadCopy(size_t copy_index, IoContext context) {
  const ByteRange bounds = geometry_.GetCheckpointRange(copy_index);
  ByteRange range{bounds.offset, kFirstReadSize};
  Result<Payload> stored = co_await device_.Read({&range, 1}, context);
  if (!stored) co_return ForwardError(stored);
  if (stored->IsAllZeros()) co_return MakeError(ErrorCode::kNotFound, "no checkpoint");
  range.length = std::min(kCheckpointFormat.GetStoredSize(*stored), bounds.length);
  if (range.length > kFirstReadSize) stored = co_await device_.Read({&range, 1}, context);
  if (!stored) co_return ForwardError(stored);
  co_return DecodeEnvelope<HomeCheckpoint>(kCheckpointFormat, *stored);
}

void HomeJournal::StartJournal(const HomeCheckpoint& checkpoint) {
  generation_ = checkpoint.generation;
  last_id_ = checkpoint.id;
  free_range_ = checkpoint.layout.journal;
}

}  // namespace spindown
