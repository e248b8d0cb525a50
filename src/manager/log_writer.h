#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "manager/state_committer.h"
#include "manager/stream_appender.h"

namespace spindown::manager {

class CommitListener {
 public:
  // `record` is durable on both members of a stream. The listener must pin `location` before it
  // returns, or the record can be truncated.
  virtual void HandleCommit(const LogRecord& record, LogLocation location) = 0;

 protected:
  ~CommitListener() = default;
};

// Commits the records of a volume in queue order, on the best of its open streams. When another
// stream becomes the best, all uncommitted records are sent there too, under the same versions, and
// the first commit counts. A queued record is never given up.
class LogWriter final : private StreamAppender::Observer {
 public:
  LogWriter(Volume& volume, StateCommitter& committer);

  // In order of preference.
  const std::vector<std::unique_ptr<StreamAppender>>& appenders() const { return appenders_; }
  // Requires an open `stream` of this epoch.
  void AddStream(Stream& stream);
  // Seals `stream` at its committed index, and destroys its appender.
  void SealStream(Stream& stream);
  // Orders the streams as in the volume's directive.
  void SortStreams();

  // Returns the stream that gets the next record, or null if every stream is failing.
  StreamAppender* SelectStream(TimePoint now) const;
  uint64_t GetMaxRecordSize() const {
    return GetMaxAppendSize(volume_.host.cluster.min_log_capacity());
  }
  bool IsIdle() const { return queue_.empty(); }
  // Notified after each commit.
  WaitQueue& committed() { return committed_; }
  // True while the uncommitted records fill the pipeline.
  bool IsWindowFull() const;

  // Requires at most GetMaxRecordSize() bytes of data. The records that are queued before the
  // caller suspends are sent together. Never calls `listener` inline.
  void Append(LogRecord record, AppendClass append_class, CommitListener& listener);
  // Appends a copy of an existing record, split as necessary.
  void AppendCopy(const LogRecord& record, AppendClass append_class, CommitListener& listener);
  // Completes when every record that is queued now has committed.
  Task<> AwaitCommits();

 private:
  struct QueuedRecord {
    LogRecord record;
    AppendClass append_class = AppendClass::kClient;
    CommitListener* listener = nullptr;
  };

  void HandleCommit(uint64_t first_position, uint64_t count, LogLocation first) override;
  void HandleStreamChange() override;
  void UpdateSpacePressure();

  uint64_t end_position() const { return first_position_ + queue_.size(); }
  Task<> RunSendLoop();
  Task<> RunHedgeLoop();
  void SendQueuedRecords();
  void SendBatch(StreamAppender& appender, TimePoint now);

  Volume& volume_;
  StateCommitter& committer_;
  std::deque<QueuedRecord> queue_;
  uint64_t first_position_ = 0;  // Of the front of `queue_`.
  uint64_t sent_end_position_ = 0;
  uint64_t queued_size_ = 0;
  ScopedCount stream_wait_;  // Set while records are queued and every stream is failing.
  WaitQueue send_requested_;
  WaitQueue record_queued_;
  WaitQueue committed_;
  std::vector<std::unique_ptr<StreamAppender>> appenders_;
  TaskScope tasks_;
};

}  // namespace spindown::manager
