#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "manager/volume.h"

namespace spindown::manager {

// Sorted and disjoint ranges of one WriteHomeRequest.
struct HomeBatch {
  static constexpr uint64_t kMaxDataSize = 8 * kMiB;
  static constexpr size_t kMaxRangeCount = 1024;

  std::vector<ByteRange> data_ranges;
  std::vector<ByteRange> zero_ranges;
  uint64_t data_size = 0;

  // Requires ranges in offset order. Merges adjacent ones.
  void AddRange(ByteRange range, bool is_zero = false);
  bool IsFull() const {
    return data_size >= kMaxDataSize || data_ranges.size() + zero_ranges.size() >= kMaxRangeCount;
  }
};

// Copies the current contents of ranges to one home, reading each batch while the previous one is
// written. It is the home's only writer while it exists. All of its requests name one boot of the
// home's node, so a watermark is never raised over batches that a restart could have lost.
class HomeWriter {
 public:
  // Requires a `home` without a writer.
  HomeWriter(Volume& volume, Run& run, Home& home, IoPriority priority);
  HomeWriter(const HomeWriter&) = delete;
  HomeWriter& operator=(const HomeWriter&) = delete;
  ~HomeWriter() { GetHome().has_writer = false; }

  // A home with a writer is never dropped.
  Home& GetHome() const { return *run_.FindHome(home_id_); }

  // Completes when `batch` is sent. After a failure, no other call is allowed.
  Task<Result<>> WriteBatch(HomeBatch batch) { return SendBatch(std::move(batch), {}); }
  // Completes when all batches are durable and the durable watermark is at least `new_watermark`.
  Task<Result<>> WriteLastBatch(HomeBatch batch, Version new_watermark);

 private:
  Task<Result<>> SendBatch(HomeBatch batch, Version new_watermark);
  void SendRequest();
  Task<Result<>> AwaitResponse();
  bool IsTargetLost() const { return !disk_.IsAvailable() || disk_.boot_id != boot_id_; }

  Volume& volume_;
  Run& run_;
  HomeId home_id_;
  DiskStatus& disk_;
  BootId boot_id_;
  WriteHomeRequest request_;
  std::optional<PendingCall<EmptyResponse>> call_;
};

}  // namespace spindown::manager
