#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "manager/read/range_reader.h"
#include "manager/state/valid_ranges.h"

namespace spindown::manager {

// For the damaged sectors of a source whose other copies are unreachable.
enum class DamageHandling : uint8_t {
  kFail,
  kOmitUnits,  // Requires ranges from ValidRanges::FindMissingUnits.
  // Adds the unlogged ones to Replacement::absent_ranges. Requires that those are not valid.
  kMarkAbsent,
};

// The contents of one WriteHomeRequest: either ranges, or entries of the redirect map.
class HomeBatch {
 public:
  explicit HomeBatch(BatchLimits limits = {}) : limits_(limits) {}

  // Both require ascending offsets. Ranges may overlap.
  void AddRange(ByteRange range);
  // The caller must not suspend before it passes the batch to a HomeWriter.
  void AddEntry(const Redirect& entry);
  // If parts of the added ranges are lost, those within `ranges` are written as zeros. Requires
  // that the loss of `ranges` is stored, so that no manager reads the zeros.
  void AllowZeroFill(RangeSet ranges) { fillable_ranges_ = std::move(ranges); }
  // For a batch without ranges and entries: it writes `pieces`, which no log or home has.
  void SetPieces(std::vector<WritePiece> pieces) { pieces_ = std::move(pieces); }
  uint64_t data_size() const { return data_size_; }
  bool IsEmpty() const { return data_ranges_.empty() && zero_ranges_.empty(); }
  bool IsFull() const {
    return data_size_ >= limits_.data_size ||
           data_ranges_.size() + zero_ranges_.size() >= limits_.range_count;
  }

 private:
  friend class HomeWriter;

  // Returns the smallest range that contains the batch.
  ByteRange GetSpan() const;
  // Returns a sector of each checksum unit that the batch may cover only in part.
  std::vector<ByteRange> ListEndSectors() const;

  BatchLimits limits_;
  std::vector<ByteRange> data_ranges_;
  std::vector<ByteRange> zero_ranges_;
  std::vector<WritePiece> pieces_;
  RangeSet fillable_ranges_;
  DamageHandling damage_handling_ = DamageHandling::kFail;
  std::vector<Redirect> entries_;  // If not empty, they spare the lookup of `data_ranges_`.
  uint64_t data_size_ = 0;
};

// Returns the part of `run` around `offset` that one ListHomeDataRequest covers.
ByteRange GetListWindow(const Run& run, uint64_t offset);

// Copies the current contents of ranges to one home, reading each batch while the previous one is
// written. It is the home's only writer while it exists. All of its requests name one boot of the
// home's node, so a watermark is never raised over batches that a restart could have lost.
// It marks a range without an intact copy as lost, and skips it.
class HomeWriter {
 public:
  // Requires a `home` without a writer.
  HomeWriter(const VolumeCopies& copies, Run& run, Home& home, IoPriority priority);
  HomeWriter(const HomeWriter&) = delete;
  HomeWriter& operator=(const HomeWriter&) = delete;
  ~HomeWriter() { GetHome().has_writer = false; }

  // A home with a writer is never dropped.
  Home& GetHome() const { return *run_.FindHome(home_id_); }

  // As of the construction.
  BootId boot_id() const { return boot_id_; }
  const HomeReference& reference() const { return reference_; }
  bool is_replacement() const { return reference_.is_replacement; }
  bool has_failed_write() const { return has_failed_write_; }
  CallTimeout GetTimeout() const;
  // True if the home was a replacement and has been given up.
  bool IsInvalidated() const { return reference_.is_replacement && !GetHome().replacement; }
  bool IsTargetLost() const { return !disk_.IsAvailable() || disk_.boot_id != boot_id_; }
  // The first range that WriteRanges has omitted.
  std::optional<ByteRange> omitted_range() const { return omitted_range_; }
  void set_priority(IoPriority priority) { priority_ = priority; }
  // Also reads from the home of `replacement`. Requires that all written ranges are valid there.
  void AllowSource(const HomeWriter& replacement) {
    replacement_ = {replacement.home_id_, replacement.boot_id_};
  }

  // Requires a replacement, and that no batch within `window` is in flight.
  Task<Result<ValidRanges>> ListValidRanges(ByteRange window);
  // Returns an offset of the run, or its end, such that the home has no data from `offset` up to
  // it.
  Task<Result<uint64_t>> SkipUnwrittenSpace(uint64_t offset);
  // Adds the sectors of `range` that fail their checksum in the home to `batch`.
  Task<Result<>> AddDamagedSectors(ByteRange range, HomeBatch& batch);
  // Returns the parts of `range` that a copy of the run needs, in offset order. The others have
  // held only zeros since the home was added. `range` is at most ListHomeDataRequest::kMaxLength
  // long.
  Task<std::vector<ByteRange>> FindRangesToCopy(ByteRange range);
  // Adds the allocated parts of `range` to Home::copied_size.
  void CountCopiedRange(ByteRange range);

  // Completes when `batch` is sent. Once has_failed_write(), no other call is allowed.
  Task<Result<>> WriteBatch(HomeBatch batch) { return SendBatch(std::move(batch), std::nullopt); }
  // Completes when no batch is in flight.
  Task<Result<>> AwaitSentBatch();
  // Completes when all batches are durable and the durable watermark is at least `new_watermark`.
  Task<Result<>> WriteLastBatch(HomeBatch batch, Version new_watermark);
  // Like WriteBatch, for any number of batches. Both lists are sorted, and all ranges are disjoint.
  Task<Result<>> WriteRanges(std::span<const ByteRange> data_ranges,
                             std::span<const ByteRange> zero_ranges,
                             DamageHandling damage_handling = DamageHandling::kFail);
  // Like WriteLastBatch, at the end of a copy. Fails with kUnavailable if a range is omitted or
  // absent.
  Task<Result<>> CompleteHome(Version new_watermark);

 private:
  // Asks a readable home. If none answers, the result is all of `range`.
  Task<std::vector<ByteRange>> ListWrittenRanges(ByteRange range);
  Task<Result<>> SendBatch(HomeBatch batch, std::optional<Version> new_watermark);
  // Reads `batch`, and preserves what it would take from a snapshot.
  Task<Result<std::vector<WritePiece>>> PrepareBatch(HomeBatch& batch,
                                                     std::optional<Version> new_watermark);
  // True if a replacement would pad a valid unit with zeros for sectors whose loss is not stored.
  bool PadsUnstoredLoss(const HomeBatch& batch) const;
  Task<Result<std::vector<WritePiece>>> ReadBatch(HomeBatch& batch);
  // Removes the units that are damaged in a reachable home. Returns false if it finds none.
  Task<bool> OmitDamagedUnits(HomeBatch& batch);
  // Stores the unlogged parts of `ranges` as absent, and returns them. Returns none if too many
  // are.
  Task<RangeSet> MarkAbsent(RangeSet ranges);
  // Called for each acknowledged batch. Its absent ranges become valid with a higher watermark or
  // the completion of the home, because only those reveal a rollback to the padded units.
  void RecordFilledRanges();
  // Extends `range`, which has no intact copy, over the following sectors that have none
  // either. Returns nothing if the loss of `range` is no longer certain.
  Task<std::optional<ByteRange>> ExtendLostRange(ByteRange range);
  void PlanBatch(HomeBatch& batch, RangeReader& reader);
  std::vector<WritePiece> ListZeroFill(const HomeBatch& batch) const;
  void SendRequest(std::vector<WritePiece> pieces);
  Task<Result<>> AwaitResponse();

  const VolumeCopies& copies_;
  VolumeContext& volume_;
  RunTable& runs_;
  Run& run_;
  HomeId home_id_;
  DiskStatus& disk_;
  BootId boot_id_;
  HomeReference reference_;
  IoPriority priority_;
  Version start_version_;
  ReplacementSource replacement_;
  uint64_t unit_size_ = 0;  // From the last ListValidRanges.
  std::optional<ByteRange> omitted_range_;
  // Written by a pass or by the copy, but still absent.
  RangeSet reclaimed_ranges_;
  RangeSet copied_ranges_;
  bool completes_home_ = false;
  bool has_failed_write_ = false;
  MemoryCharge charge_{volume_.host().runtime.memory, MemoryUse::kBackgroundReads};
  // The request in flight.
  HomeBatch sent_batch_;
  std::vector<WritePiece> sent_pieces_;
  std::optional<Version> sent_watermark_;
  std::optional<PendingCall<EmptyResponse>> call_;
};

}  // namespace spindown::manager
