#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <optional>

#include "manager/state/stream.h"
#include "manager/state/write_pressure.h"
#include "rpc/log_messages.h"

namespace spindown::manager {

// From best to worst.
enum class StreamHealth : uint8_t {
  kReady,
  kDelayed,  // An append is overdue, or waits for a spin-up.
  kStandby,  // An append would spin a disk up.
  kFailing,
};

// Pipelines appends to both members of one open stream, and retries each until it commits. An
// index is never reused for a different record. Destruction abandons the uncommitted appends.
class StreamAppender {
 public:
  class Observer {
   public:
    // The records at `count` consecutive queue positions are durable on both members.
    virtual void HandleCommit(uint64_t first_position, uint64_t count, LogLocation first) = 0;
    // The health or the fill fraction may have changed.
    virtual void HandleStreamChange() = 0;

   protected:
    ~Observer() = default;
  };

  using Records = decltype(AppendLogRequest::records);

  StreamAppender(VolumeContext& volume, const WritePressure& pressure, Stream& stream,
                 Observer& observer);

  Stream& stream() const { return stream_; }
  uint64_t uncommitted_count() const { return next_index_ - stream_.committed_end_index; }
  double fill_fraction() const {
    return std::max(stream_.disks[0]->log_fill_fraction, stream_.disks[1]->log_fill_fraction);
  }
  // True if a member has restarted, has failed or has no space left. The stream must be sealed.
  bool IsBroken() const { return is_broken_ || stream_.HasRestarted(0) || stream_.HasRestarted(1); }
  bool WasRecentlySlow(TimePoint now) const { return now < slow_until_; }
  StreamHealth GetHealth(TimePoint now) const;
  // Whether the uncommitted appends should be repeated on another stream.
  bool NeedsHedge(TimePoint now) const;
  // The time at which their age makes that true, or TimePoint::max().
  TimePoint GetHedgeTime() const;

  // Call when fill_fraction() may have risen, which an append of any volume can cause.
  void WatchFillFraction() {
    if (fill_fraction() >= kRelocationLimit) log_filled_.NotifyOne();
  }

  // Sends `records`, which are at consecutive positions of the AppendQueue's queue.
  void Append(uint64_t first_position, Records records, AppendClass append_class, TimePoint now);
  // Adds the state that Append and GetHealth use.
  void AddStateTo(WorkingSet& working_set) const;

 private:
  struct Batch {
    uint64_t first_position = 0;
    uint64_t first_index = 0;
    AppendClass append_class = AppendClass::kClient;
    TimePoint send_time;
    Records records;
    std::array<std::optional<PendingCall<AppendLogResponse>>, 2> calls;
    Duration handling_time{};  // Of the slower member.
  };

  bool IsOverdue(TimePoint now) const;  // Requires an uncommitted append.
  PendingCall<AppendLogResponse> SendBatch(const Batch& batch, size_t member) const;
  Task<> AwaitAcknowledgements();
  void CommitOldestBatch();
  void RecordPhases(const Batch& batch, TimePoint now) const;
  void HandleAppendError(size_t member, const Error& error);
  Task<> RefreshFillFractions();

  VolumeContext& volume_;
  const WritePressure& pressure_;
  Stream& stream_;
  Observer& observer_;
  std::deque<Batch> batches_;
  uint64_t next_index_ = 0;
  uint32_t failure_count_ = 0;  // Since the last commit.
  bool is_broken_ = false;
  std::array<bool, 2> is_state_journaled_{};    // By each member, since the end of the recovery.
  TimePoint progress_time_ = TimePoint::min();  // The last commit.
  TimePoint slow_until_;
  WaitQueue batch_sent_;
  WaitQueue log_filled_;
  TaskScope tasks_;
};

}  // namespace spindown::manager
