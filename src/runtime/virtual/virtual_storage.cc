#include "runtime/virtual/virtual_storage.h"

#include <algorithm>
#include <utility>

#include "base/device_info.h"

namespace spindown {
namespace {

// Calls `access` for each of `pieces`. The cache misses of a batch of pieces overlap.
template <typename Piece, typename Access>
void AccessWithPrefetch(const SparseContents& contents, std::span<const Piece> pieces,
                        Access access) {
  constexpr size_t kBatchSize = 16;
  while (!pieces.empty()) {
    const std::span<const Piece> batch = pieces.first(std::min(pieces.size(), kBatchSize));
    pieces = pieces.subspan(batch.size());
    if (batch.size() > 1) {
      for (const Piece& piece : batch) contents.PrefetchIndex(piece.offset);
      for (const Piece& piece : batch) contents.PrefetchPage(piece.offset);
      for (const Piece& piece : batch) contents.PrefetchIntervals(piece.offset);
    }
    for (const Piece& piece : batch) access(piece);
  }
}

}  // namespace

class VirtualStorage::Handle final : public File {
 public:
  Handle(VirtualStorage& storage, StoredFile& file) : storage_(storage), file_(file) {}

  Future<Result<Payload>> Read(std::span<const ByteRange> ranges) override {
    for (const ByteRange range : ranges) CheckBounds(range);
    if (!HasLatency()) return MakeReadyFuture(ReadNow(file_, ranges));
    const Promise<Result<Payload>> promise;
    storage_.operations_.Spawn(
        storage_.ReadAfterLatency(&file_, {ranges.begin(), ranges.end()}, promise));
    return promise.GetFuture();
  }

  Future<Result<>> WriteDurably(std::vector<WritePiece> pieces) override {
    for (const WritePiece& piece : pieces) CheckBounds({piece.offset, piece.data.size()});
    PendingWrite write{.file = &file_, .pieces = std::move(pieces)};
    if (!HasLatency()) return MakeReadyFuture(storage_.WriteNow(write));
    const Promise<Result<>> promise;
    storage_.operations_.Spawn(storage_.WriteAfterLatency(std::move(write), promise));
    return promise.GetFuture();
  }

  Future<Result<>> Discard(ByteRange range) override {
    return WriteDurably({{.offset = range.offset, .data = Payload::FromZeros(range.length)}});
  }

  // Stale bytes stay, as in a real file, so that tests of recovery meet them.
  void AdviseUnneeded(ByteRange range) override {
    if (storage_.options_.holds_tags) {
      file_.contents.Write(range.offset, Payload::FromZeros(range.length));
    }
  }

  bool IsHole(ByteRange range) const override { return file_.contents.Read(range).IsAllZeros(); }

 private:
  bool HasLatency() const { return storage_.options_.max_latency > 0ns; }
  void CheckBounds(ByteRange range) const {
    SPINDOWN_CHECK(ByteRange{0, file_.size}.Contains(range));
  }

  VirtualStorage& storage_;
  StoredFile& file_;
};

VirtualStorage::VirtualStorage(VirtualWorld& world, VirtualStorageOptions options)
    : world_(world), options_(options), random_(world.random()()), clock_(&world.clock()) {}

Result<std::unique_ptr<File>> VirtualStorage::OpenFile(const std::string& name, uint64_t size) {
  if (is_full_ && !files_.contains(name)) {
    return MakeError(ErrorCode::kNoSpace, "cannot create {}: the file system is full", name);
  }
  StoredFile& file = files_[name];
  file.size = std::max(file.size, size);
  return std::make_unique<Handle>(*this, file);
}

void VirtualStorage::CutPower() {
  operations_.CancelAll();
  for (const PendingWrite& write : std::exchange(pending_writes_, {})) {
    if (random_.DrawBernoulli(0.5)) {
      TearWrite(write);
    } else if (random_.DrawBernoulli(0.5)) {
      std::ignore = WriteNow(write);
    }
  }
}

void VirtualStorage::DetachProcess() {
  operations_.CancelAll();
  for (const PendingWrite& write : std::exchange(pending_writes_, {})) {
    std::ignore = WriteNow(write);
  }
  clock_ = &world_.clock();
}

VirtualStorage::Snapshot VirtualStorage::TakeSnapshot() const {
  Snapshot snapshot;
  for (const auto& [name, file] : files_) snapshot[name] = file.contents;
  return snapshot;
}

void VirtualStorage::RestoreSnapshot(const Snapshot& snapshot) {
  for (const auto& [name, contents] : snapshot) files_[name].contents = contents;
}

void VirtualStorage::EraseAllFiles() {
  for (auto& [name, file] : files_) file.contents = {};
}

std::vector<std::string> VirtualStorage::ListFiles() const {
  std::vector<std::string> names;
  names.reserve(files_.size());
  for (const auto& [name, file] : files_) names.push_back(name);
  return names;
}

void VirtualStorage::SharePages(std::span<const SparseContents> references) {
  for (auto& [name, file] : files_) file.contents.SharePages(references);
}

void VirtualStorage::FlipBit(const std::string& name, uint64_t offset) {
  FlipStoredBit(files_.at(name).contents, offset);
}

void VirtualStorage::FlipRandomBit(const std::string& name) {
  const std::vector<ByteRange> ranges = GetContents(name).ListStoredRanges();
  if (ranges.empty()) return;
  const ByteRange range = ranges[random_.DrawBelow(ranges.size())];
  FlipBit(name, range.offset + random_.DrawBelow(range.length));
}

Result<Payload> VirtualStorage::ReadNow(const StoredFile& file, std::span<const ByteRange> ranges) {
  if (file.faults.should_fail_reads) return MakeError(ErrorCode::kIoError, "injected read error");
  Payload data;
  AccessWithPrefetch(file.contents, ranges,
                     [&](ByteRange range) { file.contents.Read(range, data); });
  return data;
}

Result<> VirtualStorage::WriteNow(const PendingWrite& write) {
  if (is_full_ || write.file->faults.should_fail_syncs) {
    TearWrite(write);
    return is_full_ ? MakeError(ErrorCode::kNoSpace, "the file system is full")
                    : MakeError(ErrorCode::kIoError, "injected sync error");
  }
  SparseContents& contents = write.file->contents;
  AccessWithPrefetch(contents, std::span(write.pieces),
                     [&](const WritePiece& piece) { contents.Write(piece.offset, piece.data); });
  return {};
}

Task<> VirtualStorage::ReadAfterLatency(const StoredFile* file, std::vector<ByteRange> ranges,
                                        Promise<Result<Payload>> promise) {
  co_await clock_->SleepFor(DrawLatency());
  promise.SetValue(ReadNow(*file, ranges));
}

Task<> VirtualStorage::WriteAfterLatency(PendingWrite write, Promise<Result<>> promise) {
  const auto pending_write = pending_writes_.insert(pending_writes_.end(), std::move(write));
  co_await clock_->SleepFor(DrawLatency());
  promise.SetValue(WriteNow(*pending_write));
  pending_writes_.erase(pending_write);
}

Duration VirtualStorage::DrawLatency() {
  return Duration(1 + random_.DrawBelow(options_.max_latency.count()));
}

void VirtualStorage::TearWrite(const PendingWrite& write) {
  constexpr double kDamageProbability = 0.1;
  world_.probes().RecordHit("storage.torn_write");
  SparseContents& contents = write.file->contents;
  const double written_fraction = random_.DrawFraction();
  for (const WritePiece& piece : write.pieces) {
    const uint64_t end = piece.offset + piece.data.size();
    for (uint64_t offset = piece.offset; offset < end;) {
      const uint64_t length = std::min(AlignUp(offset + 1, kSectorSize), end) - offset;
      if (random_.DrawBernoulli(written_fraction)) {
        contents.Write(offset, piece.data.Slice(offset - piece.offset, length));
      }
      if (random_.DrawBernoulli(kDamageProbability)) {
        FlipStoredBit(contents, offset + random_.DrawBelow(length));
      }
      offset += length;
    }
  }
  for (const WritePiece& piece : write.pieces) {
    for (uint64_t offset = AlignDown(piece.offset, kMaxPhysicalSectorSize);
         offset < piece.offset + piece.data.size(); offset += kMaxPhysicalSectorSize) {
      if (!random_.DrawBernoulli(kDamageProbability)) continue;
      const uint64_t length = std::min(kMaxPhysicalSectorSize, write.file->size - offset);
      contents.Write(offset, Payload::FromBytes(std::string(length, '?')));
    }
  }
}

void VirtualStorage::FlipStoredBit(SparseContents& contents, uint64_t offset) {
  const Payload stored = contents.Read({offset, 1});
  const Segment& segment = stored.segments().front();
  const uint8_t old_byte = segment.buffer ? segment.bytes().front() : 0;
  const auto new_byte = static_cast<char>(old_byte ^ (1U << random_.DrawBelow(8)));
  contents.Write(offset, Payload::FromBytes({&new_byte, 1}));
}

}  // namespace spindown
