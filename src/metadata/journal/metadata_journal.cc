#include "metadata/journal/metadata_journal.h"

#include <algorithm>

#include "base/device_info.h"

namespace spindown {
namespace {

constexpr uint64_t kFileSize = 256 * kMiB;  // Sparse.
constexpr uint64_t kMinCompactionThreshold = kMiB;
constexpr uint64_t kReadSize = 256 * kKiB;

// Returns garbage for each unreadable sector, so that the next append overwrites it like a torn
// frame. ext4 cannot read the new blocks of a failed sync until then. Fails if the whole file is
// unreadable.
Task<Result<Payload>> ReadEachSector(File& file, ByteRange range) {
  const ByteRange last_sector{kFileSize - kMaxPhysicalSectorSize, kMaxPhysicalSectorSize};
  if (const auto probed = co_await file.Read({&last_sector, 1}); !probed) {
    co_return ForwardError(probed);
  }
  Payload data;
  while (data.size() < range.length) {
    const ByteRange sector{range.offset + data.size(), kMaxPhysicalSectorSize};
    const Result<Payload> contents = co_await file.Read({&sector, 1});
    data.Append(contents ? *contents : Payload::FromBytes(std::string(sector.length, '?')));
  }
  co_return data;
}

// True if the frame that ends at `used_size` is that of a compaction, and covers `snapshot`.
Task<Result<bool>> EndsWithFullSnapshot(File& file, uint64_t used_size, MetadataSnapshot snapshot) {
  if (used_size <= kMinCompactionThreshold) co_return false;
  const ByteRange range = {kMinCompactionThreshold, used_size - kMinCompactionThreshold};
  const Result<Payload> data = co_await file.Read({&range, 1});
  if (!data) co_return ForwardError(data);
  const std::string contents = data->ToString();
  snapshot.DropDeletedVolumes();
  for (uint64_t size = kSectorSize; size <= contents.size(); size += kSectorSize) {
    std::string_view suffix = std::string_view(contents).substr(contents.size() - size);
    const Result<SnapshotFrame> frame = ConsumeSnapshotFrame(suffix);
    if (!frame) continue;
    co_return std::ranges::all_of(snapshot.values(), [&](const auto& entry) {
      return frame->snapshot.Covers(entry.first, entry.second);
    });
  }
  co_return false;
}

}  // namespace

Task<Result<MetadataJournal>> MetadataJournal::Open(Storage& storage) {
  MetadataJournal journal;
  auto& files = journal.files_;
  std::array<bool, 2> is_file_damaged = {};
  for (size_t index = 0; index < files.size(); ++index) {
    auto file = storage.OpenFile(fmt::format("metadata{}.journal", index), kFileSize);
    if (!file) co_return ForwardError(file);
    files[index].file = *std::move(file);
    const Result<> loaded = co_await journal.LoadFile(files[index]);
    if (!loaded) co_return ForwardError(loaded);
    is_file_damaged[index] = std::exchange(journal.is_damaged_, false);
  }
  journal.is_damaged_ = is_file_damaged[0] || is_file_damaged[1];
  if (is_file_damaged[0] != is_file_damaged[1]) {
    // A power cut during the discard of a compaction leaves gaps between redundant frames.
    if (is_file_damaged[1]) std::swap(files.front(), files.back());
    const Result<bool> is_redundant = co_await EndsWithFullSnapshot(
        *files.back().file, files.back().used_size, journal.snapshot_);
    if (!is_redundant) co_return ForwardError(is_redundant);
    journal.is_damaged_ = !*is_redundant;
    if (*is_redundant) files.front().used_size = 0;  // The next append zeroes the file first.
  }
  std::ranges::sort(files, {}, &JournalFile::used_size);
  co_return journal;
}

Task<Result<>> MetadataJournal::LoadFile(JournalFile& journal_file) {
  std::string contents;
  for (ByteRange range = {0, kReadSize};
       range.offset < kFileSize &&
       !journal_file.file->IsHole({range.offset, kFileSize - range.offset});
       range.offset += kReadSize) {
    Result<Payload> data = co_await journal_file.file->Read({&range, 1});
    if (!data) {
      is_damaged_ = true;
      data = co_await ReadEachSector(*journal_file.file, range);
    }
    if (!data) co_return ForwardError(data);
    const std::string bytes = data->ToString();
    if (bytes.find_first_not_of('\0') == std::string::npos) continue;
    contents.resize(range.offset);
    contents += bytes;
  }
  journal_file.nonzero_size = contents.find_last_not_of('\0') + 1;
  // The last frame can end in a sector of zeros.
  contents.append(kSectorSize, '\0');

  bool is_previous_frame_aligned = false;
  for (std::string_view unread = contents; !unread.empty();) {
    const uint64_t offset = contents.size() - unread.size();
    const Result<SnapshotFrame> frame = ConsumeSnapshotFrame(unread);
    if (HasError(frame, ErrorCode::kUnsupportedVersion)) co_return ForwardError(frame);
    if (!frame) {
      unread.remove_prefix(kSectorSize);
      continue;
    }
    // A power cut can spare a frame and destroy its padding. Release 0.1.0 wrote no padding.
    const bool follows_padding =
        offset == AlignUp(journal_file.used_size, kMaxPhysicalSectorSize) &&
        (is_previous_frame_aligned ||
         contents.find_first_not_of('\0', journal_file.used_size) == offset);
    is_damaged_ |= offset != journal_file.used_size && !follows_padding;
    is_previous_frame_aligned = offset % kMaxPhysicalSectorSize == 0;
    snapshot_.Merge(frame->snapshot);
    journal_file.used_size = contents.size() - unread.size();
  }
  co_return Result<>();
}

Task<Result<>> MetadataJournal::AppendFrame(std::string frame) {
  JournalFile& active = files_.front();
  // A torn write must not destroy the physical sector of an earlier frame.
  const uint64_t offset = AlignUp(active.used_size, kMaxPhysicalSectorSize);
  // A torn frame is zeroed in a separate write. If one write covered a frame and the gap after it,
  // tearing could leave a valid frame and a nonzero gap, which counts as damage.
  if (active.nonzero_size > offset) {
    const std::string zeros(AlignUp(active.nonzero_size - offset, kSectorSize), '\0');
    const Result<> zeroed =
        co_await active.file->WriteDurably({{offset, Payload::FromBytes(zeros)}});
    if (!zeroed) co_return zeroed;
  }
  active.nonzero_size = 0;
  if (offset + frame.size() > kFileSize) {
    co_return MakeError(ErrorCode::kNoSpace, "the metadata journal exceeds {} bytes", kFileSize);
  }
  active.used_size = AlignUp(offset + frame.size(), kMaxPhysicalSectorSize);
  co_return co_await active.file->WriteDurably({{offset, Payload::FromBytes(frame)}});
}

Task<Result<>> MetadataJournal::Clear() {
  snapshot_ = {};
  for (JournalFile& journal_file : files_) {
    if (std::exchange(journal_file.used_size, 0) == 0 && journal_file.nonzero_size == 0) continue;
    const Result<> discarded = co_await journal_file.file->Discard({0, kFileSize});
    if (!discarded) co_return discarded;
  }
  co_return Result<>();
}

Task<Result<>> MetadataJournal::Append(MetadataSnapshot changes) {
  Result<> written = co_await AppendFrame(EncodeSnapshotFrame(changes));
  if (!written) co_return written;
  snapshot_.Merge(changes);
  const uint64_t used_size = files_.front().used_size;
  if (used_size < kMinCompactionThreshold + compaction_threshold_) co_return written;

  // Once the active file holds the whole snapshot, the other one is redundant.
  snapshot_.DropDeletedVolumes();
  std::string frame = EncodeSnapshotFrame(snapshot_);
  if (used_size + frame.size() > kFileSize) {
    // A journal of release 0.1.0 shrinks only when it receives the DeletedVolumesRecord.
    compaction_threshold_ = used_size;
    co_return written;
  }
  compaction_threshold_ = std::min(2 * frame.size(), (kFileSize - frame.size()) / 3);
  written = co_await AppendFrame(std::move(frame));
  if (!written) co_return written;
  std::swap(files_.front(), files_.back());
  files_.front().used_size = 0;
  co_return co_await files_.front().file->Discard({0, kFileSize});
}

}  // namespace spindown
