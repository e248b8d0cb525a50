#pragma once

#include <array>
#include <cstdint>
#include <list>
#include <optional>
#include <string>

#include "manager/snapshot/background_io.h"
#include "manager/state/state_committer.h"
#include "rpc/snapshot_messages.h"
#include "runtime/memory_budget.h"

namespace spindown::manager {

// Fills a clone from the snapshot of its CloneOrigin, in the background and on demand. A client's
// request waits until its units are copied and marked in a bitmap in an internal run, so copied
// data is older than every write of a client. Requires a recovered volume.
class CloneCopier {
 public:
  CloneCopier(VolumeContext& volume, RunTable& runs, StateCommitter& committer, BackgroundIo& io,
              CloneOrigin origin);

  // 0 once the whole copy has committed.
  uint64_t GetRemainingSize() const { return origin_.size - copied_prefix_size_; }
  bool IsCopied(ByteRange range) const;
  // For a client. Completes when IsCopied(range). It must not be cancelled before this object is
  // destroyed.
  Task<> CopyRange(ByteRange range);
  // True while the bitmap or the snapshot fails with kRecoverableLossError.
  bool is_blocked_by_loss() const { return blocked_read_count_ > 0; }
  // True while log space is lacking, and a call of CopyRange has lasted for a minute, or for a
  // shorter request timeout.
  bool IsStalled() const;
  // Restores the bitmap from memory, once it is loaded.
  RangeRewrite PlanRewrite(ByteRange lost_range) const;

 private:
  struct AwaitedRange {
    ByteRange range;
    TimePoint start_time;  // Model time.
  };

  Task<> CopyVolume();
  Task<> LoadBitmap();
  // Reads from the clone itself. Retries every error except a final loss.
  Task<std::optional<Payload>> ReadOwnRange(ByteRange range);
  // Marks the units of a destroyed sector of the bitmap as lost, unless they need no copy. A second
  // copy could overwrite a client's write.
  Task<> ResolveUnknownUnits(ByteRange range);
  Task<> FindAmbiguousUnits(ByteRange range, RangeSet& ambiguous_units);
  // Returns the units of `window` that may have data in the snapshot.
  Task<RangeSet> MapOrigin(ByteRange window);
  std::array<ByteRange, 2> SplitAtUnit(ByteRange range) const;
  Task<> StoreLoss(std::vector<ByteRange> ranges);
  void StartRouteRefresh();
  Task<> RefreshOriginRoute();
  Task<> CopyWindow(ByteRange window, bool is_background);
  // Reads `range` and waits for log space before its units become active, so a client that needs
  // one of them copies only that unit, and does not wait for the background copy.
  Task<> CopyInBackground(ByteRange range);
  // Writes and marks the unmarked units of `range`. `data` is the snapshot's contents of `range`,
  // which must then consist of whole units, or empty for zeros. If it is unset, the origin is read.
  Task<> FillRange(ByteRange range, std::optional<Payload> data);
  Task<> CopyUnits(ByteRange range);
  Task<> WriteUnits(ByteRange range, Payload data);
  Task<> MarkUnits(ByteRange range);
  // Retries until the origin's manager answers, or fails with kIoError. A prefetch never becomes
  // urgent, and fails instead of a further attempt once its range is copied.
  template <typename Request>
  Task<Result<typename Request::Response>> CallOrigin(Request request, bool is_prefetch = false);
  bool IsAwaited(ByteRange range) const;
  // Makes `request` urgent if a client waits for it. Returns true if that is a change.
  bool RaisePriority(ReadSnapshotRequest& request) const;
  static bool RaisePriority(MapSnapshotRequest& /*request*/) { return false; }
  bool IsMarked(uint64_t offset) const;
  bool IsInProgress(uint64_t offset) const;

  VolumeContext& volume_;
  RunTable& runs_;
  StateCommitter& committer_;
  BackgroundIo& io_;
  CloneOrigin origin_;
  uint64_t unit_size_;
  std::optional<EpochRecord> origin_epoch_;
  std::string bitmap_;  // Empty until it is loaded. It includes the marks that are being written.
  MemoryCharge charge_;
  uint64_t copied_prefix_size_ = 0;
  std::list<ByteRange> active_ranges_;
  std::list<AwaitedRange> awaited_ranges_;  // By clients, oldest first.
  WaitQueue progressed_;
  uint32_t blocked_read_count_ = 0;
  TimePoint next_refresh_time_;
  TaskScope route_refresh_;
  TaskScope task_;
};

}  // namespace spindown::manager
