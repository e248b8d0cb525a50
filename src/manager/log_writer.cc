#include "manager/log_writer.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace spindown::manager {
namespace {

constexpr uint64_t kMaxWindowSize = 16 * kMiB;
constexpr uint64_t kWindowsPerLog = 64;
constexpr size_t kMaxWindowRecordCount = 2048;
constexpr size_t kMaxBatchRecordCount = 256;

// Applying a zero record takes time in proportion to its length, which this bounds as well.
uint64_t GetWindowCost(const LogRecord& record) {
  return kSectorSize + (record.data.empty() ? record.range.length / kKiB : record.data.size());
}

}  // namespace

LogWriter::LogWriter(Volume& volume, StateCommitter& committer)
    : volume_(volume), committer_(committer) {
  tasks_.Spawn(RunSendLoop());
  tasks_.Spawn(RunHedgeLoop());
}

void LogWriter::AddStream(Stream& stream) {
  SPINDOWN_CHECK(stream.IsOpen() && stream.epoch == volume_.epoch());
  Observer& observer = *this;
  appenders_.push_back(std::make_unique<StreamAppender>(volume_, stream, observer));
  SortStreams();
}

void LogWriter::SealStream(Stream& stream) {
  std::erase_if(appenders_, [&](const auto& appender) { return &appender->stream() == &stream; });
  stream.end_index = stream.committed_end_index;
  HandleStreamChange();
}

void LogWriter::SortStreams() {
  std::ranges::stable_sort(appenders_, {}, [&](const auto& appender) {
    return std::ranges::find_if(volume_.directive.log_pairs, [&](const LogPair& pair) {
      return appender->stream().IsOnPair(pair);
    });
  });
  HandleStreamChange();
}

StreamAppender* LogWriter::SelectStream(TimePoint now) const {
  using Rank = std::tuple<bool, StreamHealth, bool, bool, bool>;
  StreamAppender* best = nullptr;
  Rank best_rank;
  for (const auto& appender : appenders_) {
    appender->WatchFillFraction();
    const StreamHealth health = appender->GetHealth(now);
    if (health == StreamHealth::kFailing) continue;
    const double fill = appender->fill_fraction();
    const Rank rank(fill >= kFullThreshold, health, fill >= kThrottleThreshold,
                    appender->WasRecentlySlow(now), fill >= kRelocationLimit);
    if (rank == Rank()) return appender.get();
    if (best == nullptr || rank < best_rank) {
      best = appender.get();
      best_rank = rank;
    }
  }
  return best;
}

bool LogWriter::IsWindowFull() const {
  const uint64_t window_size =
      std::min(kMaxWindowSize, volume_.host.cluster.min_log_capacity() / kWindowsPerLog);
  return queue_.size() >= kMaxWindowRecordCount || queued_size_ > window_size;
}

void LogWriter::Append(LogRecord record, AppendClass append_class, CommitListener& listener) {
  queued_size_ += GetWindowCost(record);
  queue_.emplace_back(std::move(record), append_class, &listener);
  send_requested_.NotifyOne();
  record_queued_.NotifyOne();
}

void LogWriter::AppendCopy(const LogRecord& record, AppendClass append_class,
                           CommitListener& listener) {
  if (record.data.empty()) Append(record, append_class, listener);
  for (uint64_t position = 0; position < record.data.size(); position += GetMaxRecordSize()) {
    const uint64_t length = std::min(GetMaxRecordSize(), record.data.size() - position);
    Append({.version = record.version,
            .range = {record.range.offset + position, length},
            .data = record.data.Slice(position, length)},
           append_class, listener);
  }
}

Task<> LogWriter::AwaitCommits() {
  const uint64_t awaited_position = end_position();
  while (first_position_ < awaited_position) co_await committed_.Wait();
}

void LogWriter::HandleCommit(uint64_t first_position, uint64_t count, LogLocation first) {
  // A stream skips only positions that have committed, so commits arrive in queue order.
  SPINDOWN_CHECK(first_position <= first_position_);
  // No reclaim follows a redundant copy, so nothing else would truncate it.
  if (first_position < first_position_) committer_.ScheduleCommit();
  committer_.ScheduleProgressCommit();
  while (first_position_ < first_position + count) {
    const LogLocation location{first.stream, first.index + (first_position_ - first_position)};
    const QueuedRecord committed = std::move(queue_.front());
    queue_.pop_front();
    ++first_position_;
    queued_size_ -= GetWindowCost(committed.record);
    committed.listener->HandleCommit(committed.record, location);
  }
  stream_wait_.reset();
  committed_.NotifyAll();
  if (sent_end_position_ < end_position()) send_requested_.NotifyOne();
}

void LogWriter::HandleStreamChange() {
  UpdateSpacePressure();
  send_requested_.NotifyOne();
}

void LogWriter::UpdateSpacePressure() {
  const auto is_filling = [](const auto& appender) {
    return appender->fill_fraction() >= kThrottleThreshold;
  };
  bool is_short = std::ranges::any_of(appenders_, is_filling);
  if (is_short) {
    const StreamAppender* const selected = SelectStream(volume_.clock.GetTime());
    is_short = selected == nullptr || is_filling(selected);
  }
  if (is_short && !volume_.is_short_of_log_space) {
    volume_.reclaim_requested.Notify();
    volume_.host.request_report();
  }
  volume_.is_short_of_log_space = is_short;
}

Task<> LogWriter::RunSendLoop() {
  while (true) {
    const uint64_t previous_end_position = sent_end_position_;
    SendQueuedRecords();
    if (volume_.config().append_interval > 0s && sent_end_position_ > previous_end_position) {
      co_await volume_.clock.SleepFor(volume_.config().append_interval);
    } else {
      co_await send_requested_.Wait();
    }
  }
}

// One timer for all records: it selects a stream again whenever an append becomes overdue.
Task<> LogWriter::RunHedgeLoop() {
  while (true) {
    while (queue_.empty()) co_await record_queued_.Wait();
    const TimePoint now = volume_.clock.GetTime();
    TimePoint deadline = now + volume_.config().hedge_delay;
    for (const auto& appender : appenders_) {
      if (appender->GetHedgeTime() > now) deadline = std::min(deadline, appender->GetHedgeTime());
    }
    co_await volume_.clock.SleepUntil(deadline);
    SendQueuedRecords();
  }
}

void LogWriter::SendQueuedRecords() {
  if (queue_.empty()) return;
  const TimePoint now = volume_.clock.GetTime();
  StreamAppender* const appender = SelectStream(now);
  if (appender == nullptr) {
    if (!stream_wait_) volume_.conditions_changed.Notify();
    stream_wait_ = volume_.waits.BeginWait(WaitReason::kLogPair);
    return;
  }
  stream_wait_.reset();
  if (std::max(first_position_, appender->end_position()) < sent_end_position_) {
    volume_.RecordProbe("manager.append_hedged");
  }
  while (appender->end_position() < end_position()) SendBatch(*appender, now);
  sent_end_position_ = end_position();
}

void LogWriter::SendBatch(StreamAppender& appender, TimePoint now) {
  const uint64_t position = std::max(first_position_, appender.end_position());
  const AppendClass append_class = queue_[position - first_position_].append_class;
  StreamAppender::Records records;
  uint64_t batch_size = 0;
  for (size_t index = position - first_position_; index < queue_.size(); ++index) {
    const QueuedRecord& queued = queue_[index];
    batch_size += std::max(queued.record.data.size(), kSectorSize);
    if (!records.empty() &&
        (queued.append_class != append_class || batch_size > GetMaxRecordSize() ||
         records.size() == kMaxBatchRecordCount)) {
      break;
    }
    records.push_back(queued.record);
  }
  appender.Append(position, std::move(records), append_class, now);
}

}  // namespace spindown::manager
