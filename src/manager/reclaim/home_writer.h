#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "manager/read/range_reader.h"

namespace spindown::manager {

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
  std::span<const Redirect> entries() const { return entries_; }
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
  bool may_omit_ranges_ = false;
  std::vector<Redirect> entries_;  // If not empty, they spare the lookup of `data_ranges_`.
  uint64_t data_size_ = 0;
};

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
  ~HomeWriter();

  // A home with a writer is never dropped.
  Home& GetHome() const { return *run_.FindHome(home_id_); }

  // As of the construction.
  BootId boot_id() const { return boot_id_; }
  const HomeReference& reference() const { return reference_; }
  CallTimeout GetTimeout() const;
  bool IsTargetLost() const { return !disk_.IsAvailable() || disk_.boot_id != boot_id_; }
  // What WriteRanges has omitted. It can grow while a batch is in flight.
  const RangeSet& omitted_ranges() const { return omitted_ranges_; }
  IoPriority priority() const { return priority_; }
  void set_priority(IoPriority priority) { priority_ = priority; }

  // Returns an offset of the run, or its end, such that the home has no data from `offset` up to
  // it.
  Task<Result<uint64_t>> SkipUnwrittenSpace(uint64_t offset);
  // Adds the sectors of `range` that fail their checksum in the home to `batch`.
  Task<Result<>> AddDamagedSectors(ByteRange range, HomeBatch& batch);

  // Completes when `batch` is sent. After a failure, no other call is allowed.
  Task<Result<>> WriteBatch(HomeBatch batch) { return SendBatch(std::move(batch), std::nullopt); }
  // Lets WriteBatch send a batch while one other is in flight, so that the disk need not wait for
  // its transfer. A batch with a watermark still waits for all others.
  void EnablePipelining() { is_pipelined_ = true; }
  // Completes when no batch is in flight.
  Task<Result<>> AwaitSentBatch();
  // Completes when all batches are durable and the durable watermark is at least `new_watermark`.
  Task<Result<>> WriteLastBatch(HomeBatch batch, Version new_watermark,
                                bool completes_home = false);
  // Like WriteBatch, for any number of batches. Both lists are sorted, and all ranges are disjoint.
  // It omits the sectors whose intact copies are all unreachable.
  Task<Result<>> WriteRanges(std::span<const ByteRange> data_ranges,
                             std::span<const ByteRange> zero_ranges);

 private:
  struct SentBatch {
    HomeBatch batch;
    std::vector<WritePiece> pieces;
    std::optional<Version> watermark;
    uint64_t sequence = 0;
    std::optional<PendingCall<EmptyResponse>> call;
  };

  Task<Result<>> SendBatch(HomeBatch batch, std::optional<Version> new_watermark);
  // Reads `batch`, and preserves what it would take from a snapshot.
  Task<Result<std::vector<WritePiece>>> PrepareBatch(HomeBatch& batch,
                                                     std::optional<Version> new_watermark);
  Task<Result<std::vector<WritePiece>>> ReadBatch(HomeBatch& batch);
  // Removes the unlogged sectors that no reachable home has intact. Returns false if it finds none.
  Task<bool> OmitUnreadableRanges(HomeBatch& batch);
  // Extends `range`, which has no intact copy, over the following sectors that have none
  // either. Returns nothing if the loss of `range` is no longer certain.
  Task<std::optional<ByteRange>> ExtendLostRange(ByteRange range);
  void PlanBatch(HomeBatch& batch, RangeReader& reader);
  std::vector<WritePiece> ListZeroFill(const HomeBatch& batch) const;
  void SendRequest(SentBatch& sent);
  // Retries the oldest batch in flight until it succeeds, and then removes it.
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
  RangeSet omitted_ranges_;
  bool completes_home_ = false;
  MemoryCharge charge_{volume_.host().runtime.memory, MemoryUse::kBackgroundReads};
  bool is_pipelined_ = false;
  std::vector<SentBatch> sent_batches_;  // In flight, the oldest first.
};

}  // namespace spindown::manager
