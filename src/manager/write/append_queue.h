#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "manager/state/state_committer.h"
#include "manager/write/stream_appender.h"

namespace spindown::manager {

class CommitListener {
 public:
  // `record` is durable on both members of a stream. The listener must pin `location` before it
  // returns, or the record can be truncated.
  virtual void HandleCommit(const LogRecord& record, LogLocation location) = 0;

 protected:
  ~CommitListener() = default;
};

// Commits the records of a volume in queue order, on the best of its open streams. While more data
// is uncommitted than one pair writes without queueing, it stripes batches over equally good
// streams. A record that becomes durable early then waits for its predecessors.
//
// When a stream is delayed or fails, its records are sent to a better one too, under the same
// versions, and the first durable copy counts. A queued record is never given up.
class AppendQueue final : private StreamAppender::Observer {
 public:
  AppendQueue(VolumeContext& volume, StreamTable& streams, WritePressure& pressure,
              StateCommitter& committer);

  // In order of preference.
  const std::vector<std::unique_ptr<StreamAppender>>& appenders() const { return appenders_; }
  // Requires an open `stream` of this epoch.
  void AddStream(Stream& stream);
  // Seals `stream` at its committed index, and destroys its appender.
  void SealStream(Stream& stream);
  // Orders the streams as in the volume's directive, but a local pair without seeks first.
  void SortStreams();

  // Returns the best stream, or null if every stream is failing.
  StreamAppender* SelectStream(TimePoint now) const;
  uint64_t GetMaxRecordSize() const {
    return GetMaxAppendSize(volume_.host().cluster.min_log_capacity());
  }
  bool IsIdle() const { return queue_.empty(); }
  // Notified after each commit.
  WaitQueue& committed() { return committed_; }
  // True while the uncommitted records fill the pipeline.
  bool IsWindowFull() const;
  uint64_t queued_size() const { return queued_size_; }

  // Requires at most GetMaxRecordSize() bytes of data. The records that are queued before the
  // caller suspends are sent together. Never calls `listener` inline.
  void Append(LogRecord record, AppendClass append_class, CommitListener& listener);
  // Appends a copy of an existing record, split as necessary.
  void AppendCopy(const LogRecord& record, AppendClass append_class, CommitListener& listener);
  // Completes when every record that is queued now has committed.
  Task<> AwaitCommits();
  // Hides the memory latency of a following Append or read barrier.
  void Prefetch() const { working_set_.Prefetch(); }

 private:
  struct QueuedRecord {
    LogRecord record;
    AppendClass append_class = AppendClass::kClient;
    CommitListener* listener = nullptr;
    absl::InlinedVector<StreamId, 2> sent_streams;
    // Set if the record is durable before a predecessor. See Stream::early_indexes.
    std::optional<LogLocation> early_location;
  };
  using Appenders = absl::InlinedVector<StreamAppender*, 2>;

  void HandleCommit(uint64_t first_position, uint64_t count, LogLocation first) override;
  void CommitOldestRecord(LogLocation location);
  // Has the queued records that depend on `stream` sent again.
  void DiscardCopies(Stream& stream);
  void HandleStreamChange() override;
  void RebuildWorkingSet();
  void UpdateSpacePressure();

  uint64_t end_position() const { return first_position_ + queue_.size(); }
  Task<> RunSendLoop();
  Task<> RunHedgeLoop();
  void SendQueuedRecords();
  void DeactivateStreams(const StreamAppender& best, TimePoint now);
  // Returns the least loaded stream of the stripe, or `best` if the volume needs no stripe.
  StreamAppender& SelectStripeMember(StreamAppender& best, TimePoint now);
  Appenders ListStripeMembers(const StreamAppender& best, size_t max_width, bool may_share_disks,
                              TimePoint now) const;
  // True if `queued` is neither durable nor in flight on an active stream.
  bool MustSend(const QueuedRecord& queued) const;
  // Returns the position after the batch.
  uint64_t SendBatch(StreamAppender& appender, uint64_t position, TimePoint now);
  uint64_t GetStreamWindowSize() const;
  // The stripe gains a stream for each multiple of this size in `mean_queued_size_`.
  uint64_t GetSaturationSize() const;

  VolumeContext& volume_;
  StreamTable& streams_;
  WritePressure& pressure_;
  StateCommitter& committer_;
  std::deque<QueuedRecord> queue_;
  uint64_t first_position_ = 0;  // Of the front of `queue_`.
  uint64_t sent_end_position_ = 0;
  uint64_t queued_size_ = 0;
  double mean_queued_size_ = 0;  // As found by recently appended records.
  size_t stripe_width_ = 1;
  uint64_t bulk_append_count_ = 0;
  // Each record that was sent is durable or in flight on one of these, unless `must_resend_`.
  Appenders active_appenders_;
  bool must_resend_ = false;
  TimePoint next_hedge_time_;  // Until then, only the records of a failing stream are sent again.
  ScopedCount stream_wait_;    // Set while records are queued and every stream is failing.
  WaitQueue send_requested_;
  WaitQueue record_queued_;
  WaitQueue committed_;
  std::vector<std::unique_ptr<StreamAppender>> appenders_;
  WorkingSet working_set_;
  TaskScope tasks_;
};

}  // namespace spindown::manager
