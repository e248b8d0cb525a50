#include "manager/write/append_queue.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace spindown::manager {
namespace {

constexpr uint64_t kMaxWindowSize = 16 * kMiB;
constexpr uint64_t kWindowsPerLog = 64;
constexpr size_t kMaxWindowRecordCount = 2048;
constexpr size_t kMaxBatchRecordCount = 256;
// A pair of rotating disks has this much in flight at about a third of its transfer rate. Beyond
// it, commits slow down, and so does every write that overlaps an unresolved one.
constexpr uint64_t kMaxSaturationSize = 512 * kKiB;
// The mean queue size covers this many saturation sizes of records, so that it ignores a burst.
constexpr double kAveragingFactor = 32;
constexpr double kStripeFillTolerance = 0.05;
constexpr size_t kMaxStripeWidth = 16;
// Hedges of merely delayed appends have this rate. On saturated logs every append is delayed, and
// its copies would double their load.
constexpr double kHedgeBytesPerSecond = 2 * kMiB;
constexpr Duration kMaxHedgeInterval = 1s;

// Lower is better.
using StreamRank = std::tuple<bool, StreamHealth, bool, bool, bool>;

// A log that takes appends all the time has almost none left for reads.
bool IsBeingReloaded(const StreamAppender& appender, TimePoint now) {
  const auto& disks = appender.stream().disks;
  return now < disks[0]->reloaded_until || now < disks[1]->reloaded_until;
}

StreamRank RankStream(const StreamAppender& appender, TimePoint now) {
  const double fill = appender.fill_fraction();
  return {fill >= kFullThreshold, appender.GetHealth(now), fill >= kThrottleThreshold,
          appender.WasRecentlySlow(now) || IsBeingReloaded(appender, now),
          fill >= kRelocationLimit};
}

// A local member saves the messages of one copy and of one confirmation. Rotating disks are busy at
// any rate of appends, so their volumes must all use the first pair of their group.
bool IsLocalWithoutSeeks(const Stream& stream, NodeId local_node) {
  return std::ranges::any_of(stream.disks,
                             [&](const DiskStatus* disk) { return disk->id.node == local_node; }) &&
         std::ranges::all_of(stream.disks, [](const DiskStatus* disk) {
           return disk->view.break_even_bit_width == 0;
         });
}

// Applying a zero record takes time in proportion to its length, which this bounds as well.
uint64_t GetWindowCost(const LogRecord& record) {
  return kSectorSize + (record.data.empty() ? record.range.length / kKiB : record.data.size());
}

}  // namespace

AppendQueue::AppendQueue(VolumeContext& volume, StreamTable& streams, WritePressure& pressure,
                         StateCommitter& committer)
    : volume_(volume), streams_(streams), pressure_(pressure), committer_(committer) {
  tasks_.Spawn(RunSendLoop());
  tasks_.Spawn(RunHedgeLoop());
}

void AppendQueue::AddStream(Stream& stream) {
  SPINDOWN_CHECK(stream.IsOpen() && stream.epoch == volume_.epoch());
  Observer& observer = *this;
  appenders_.push_back(std::make_unique<StreamAppender>(volume_, pressure_, stream, observer));
  SortStreams();
}

void AppendQueue::SealStream(Stream& stream) {
  const auto is_sealed = [&](const auto& appender) { return &appender->stream() == &stream; };
  active_appenders_.erase(std::ranges::remove_if(active_appenders_, is_sealed).begin(),
                          active_appenders_.end());
  std::erase_if(appenders_, is_sealed);
  DiscardCopies(stream);
  stream.end_index = stream.committed_end_index;
  RebuildWorkingSet();
  HandleStreamChange();
}

// A member may be lost, so even a durable record needs two other copies before it commits.
void AppendQueue::DiscardCopies(Stream& stream) {
  for (QueuedRecord& queued : queue_) {
    auto& sent_streams = queued.sent_streams;
    sent_streams.erase(std::ranges::remove(sent_streams, stream.id).begin(), sent_streams.end());
    if (!queued.early_location || queued.early_location->stream != stream.id) continue;
    volume_.RecordProbe("manager.early_record_discarded");
    queued.early_location.reset();
    sent_streams.clear();  // Their copies may have been ignored as redundant.
  }
  stream.early_indexes.clear();
  must_resend_ = true;
}

void AppendQueue::SortStreams() {
  const auto& pairs = volume_.directive().log_pairs;
  std::ranges::stable_sort(appenders_, {}, [&](const auto& appender) {
    const Stream& stream = appender->stream();
    const auto pair =
        std::ranges::find_if(pairs, [&](const LogPair& other) { return stream.IsOnPair(other); });
    return std::tuple(pair == pairs.end() || !IsLocalWithoutSeeks(stream, volume_.host().node),
                      pair);
  });
  RebuildWorkingSet();
  HandleStreamChange();
}

void AppendQueue::RebuildWorkingSet() {
  working_set_.Clear();
  if (appenders_.empty()) return;
  working_set_.AddObject(appenders_.front());
  appenders_.front()->AddStateTo(working_set_);
  tasks_.AddFramesTo(working_set_);
}

StreamAppender* AppendQueue::SelectStream(TimePoint now) const {
  StreamAppender* best = nullptr;
  StreamRank best_rank;
  for (const auto& appender : appenders_) {
    appender->WatchFillFraction();
    const StreamRank rank = RankStream(*appender, now);
    if (rank == StreamRank()) return appender.get();
    if (std::get<StreamHealth>(rank) == StreamHealth::kFailing) continue;
    if (best == nullptr || rank < best_rank) {
      best = appender.get();
      best_rank = rank;
    }
  }
  return best;
}

uint64_t AppendQueue::GetStreamWindowSize() const {
  return volume_.host().cluster.min_log_capacity() / kWindowsPerLog;
}

uint64_t AppendQueue::GetSaturationSize() const {
  return std::clamp(GetStreamWindowSize() / 2, kSectorSize, kMaxSaturationSize);
}

bool AppendQueue::IsWindowFull() const {
  return queue_.size() >= kMaxWindowRecordCount ||
         queued_size_ > std::min(kMaxWindowSize, stripe_width_ * GetStreamWindowSize());
}

void AppendQueue::Append(LogRecord record, AppendClass append_class, CommitListener& listener) {
  const uint64_t cost = GetWindowCost(record);
  const double weight = std::min(1.0, cost / (kAveragingFactor * GetSaturationSize()));
  mean_queued_size_ += weight * (queued_size_ - mean_queued_size_);
  queued_size_ += cost;
  queue_.emplace_back(std::move(record), append_class, &listener);
  send_requested_.NotifyOne();
  record_queued_.NotifyOne();
}

void AppendQueue::AppendCopy(const LogRecord& record, AppendClass append_class,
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

Task<> AppendQueue::AwaitCommits() {
  const uint64_t awaited_position = end_position();
  while (first_position_ < awaited_position) co_await committed_.Wait();
}

void AppendQueue::HandleCommit(uint64_t first_position, uint64_t count, LogLocation first) {
  const WritePressure::Levels levels = pressure_.GetLevels();
  streams_.AddCommittedRecords(count);
  for (uint64_t position = first_position; position < first_position + count; ++position) {
    const LogLocation location{first.stream, first.index + (position - first_position)};
    if (position < first_position_ || queue_[position - first_position_].early_location) {
      // No reclaim follows a redundant copy, so nothing else would truncate it.
      committer_.ScheduleCommit();
    } else if (position == first_position_) {
      CommitOldestRecord(location);
    } else {
      volume_.RecordProbe("manager.record_durable_early");
      queue_[position - first_position_].early_location = location;
      streams_.GetStream(location.stream).early_indexes.insert(location.index);
    }
  }
  while (!queue_.empty() && queue_.front().early_location) {
    const LogLocation location = *queue_.front().early_location;
    streams_.GetStream(location.stream).early_indexes.erase(location.index);
    CommitOldestRecord(location);
  }
  committer_.ScheduleProgressCommit();
  pressure_.NotifyRaisedLevels(levels);
  stream_wait_.reset();
  committed_.NotifyAll();
  if (sent_end_position_ < end_position()) send_requested_.NotifyOne();
}

void AppendQueue::CommitOldestRecord(LogLocation location) {
  const LogRecord record = std::move(queue_.front().record);
  CommitListener& listener = *queue_.front().listener;
  queue_.pop_front();
  ++first_position_;
  queued_size_ -= GetWindowCost(record);
  listener.HandleCommit(record, location);
}

void AppendQueue::HandleStreamChange() {
  UpdateSpacePressure();
  send_requested_.NotifyOne();
}

void AppendQueue::UpdateSpacePressure() {
  const auto is_filling = [](const auto& appender) {
    return appender->fill_fraction() >= kThrottleThreshold;
  };
  bool is_short = std::ranges::any_of(appenders_, is_filling);
  if (is_short) {
    const StreamAppender* const selected = SelectStream(volume_.clock().GetTime());
    is_short = selected == nullptr || is_filling(selected);
  }
  pressure_.SetShortOfLogSpace(is_short);
}

Task<> AppendQueue::RunSendLoop() {
  while (true) {
    SendQueuedRecords();
    co_await send_requested_.Wait();
  }
}

// One timer for all records: it selects a stream again whenever an append becomes overdue.
Task<> AppendQueue::RunHedgeLoop() {
  while (true) {
    while (queue_.empty()) co_await record_queued_.Wait();
    const TimePoint now = volume_.clock().GetTime();
    TimePoint deadline = now + volume_.config().hedge_delay;
    for (const auto& appender : appenders_) {
      if (appender->GetHedgeTime() > now) deadline = std::min(deadline, appender->GetHedgeTime());
    }
    co_await volume_.clock().SleepUntil(deadline);
    SendQueuedRecords();
  }
}

void AppendQueue::SendQueuedRecords() {
  if (queue_.empty()) return;
  const TimePoint now = volume_.clock().GetTime();
  StreamAppender* const best = SelectStream(now);
  if (best == nullptr) {
    if (!stream_wait_) volume_.conditions_changed().Notify();
    stream_wait_ = volume_.waits().BeginWait(WaitReason::kLogPair);
    return;
  }
  stream_wait_.reset();
  DeactivateStreams(*best, now);
  uint64_t position = first_position_;
  if (!std::exchange(must_resend_, false)) position = std::max(position, sent_end_position_);
  while (position < end_position()) {
    StreamAppender& appender = SelectStripeMember(*best, now);
    if (std::ranges::count(active_appenders_, &appender) == 0) {
      active_appenders_.push_back(&appender);
    }
    while (position < end_position() && !MustSend(queue_[position - first_position_])) ++position;
    if (position < end_position()) position = SendBatch(appender, position, now);
  }
  sent_end_position_ = end_position();
}

void AppendQueue::DeactivateStreams(const StreamAppender& best, TimePoint now) {
  for (size_t index = active_appenders_.size(); index-- > 0;) {
    const StreamAppender& appender = *active_appenders_[index];
    if (&appender == &best) continue;
    if (appender.uncommitted_count() > 0) {
      if (!appender.NeedsHedge(now) ||
          (now < next_hedge_time_ && appender.GetHealth(now) == StreamHealth::kDelayed)) {
        continue;
      }
      must_resend_ = true;
    }
    active_appenders_.erase(active_appenders_.begin() + index);
  }
}

StreamAppender& AppendQueue::SelectStripeMember(StreamAppender& best, TimePoint now) {
  stripe_width_ = 1;
  // Reclaim reads the logs of a bulk writer too, so even paced appends need them all.
  const size_t max_width =
      volume_.directive().is_bulk_writer
          ? kMaxStripeWidth
          : std::min(kMaxStripeWidth,
                     1 + static_cast<size_t>(mean_queued_size_ / GetSaturationSize()));
  if (max_width == 1 || best.fill_fraction() >= kThrottleThreshold) return best;
  Appenders stripe = ListStripeMembers(best, max_width, /*may_share_disks=*/false, now);
  if (stripe.size() < 2) stripe = ListStripeMembers(best, max_width, /*may_share_disks=*/true, now);
  if (stripe.size() < 2) return best;
  stripe_width_ = stripe.size();
  volume_.RecordProbe("manager.append_striped");
  if (!volume_.directive().is_bulk_writer) {
    return *std::ranges::min(stripe, {}, &StreamAppender::uncommitted_count);
  }
  // A bulk writer keeps its pairs, so it must fill them evenly. Those of similar fill take turns,
  // or a paced writer would append to one pair, from which reclaim could not read at full rate.
  const double max_fill =
      std::ranges::min(stripe, {}, &StreamAppender::fill_fraction)->fill_fraction() +
      kStripeFillTolerance;
  std::ranges::rotate(stripe, stripe.begin() + (bulk_append_count_++ % stripe.size()));
  return *std::ranges::min(stripe, {}, [&](const StreamAppender* member) {
    return std::pair(member->uncommitted_count(), std::max(member->fill_fraction(), max_fill));
  });
}

// An overloaded stream stays in the stripe while it commits, or the others would be overloaded too.
AppendQueue::Appenders AppendQueue::ListStripeMembers(const StreamAppender& best, size_t max_width,
                                                      bool may_share_disks, TimePoint now) const {
  const double max_fill =
      best.fill_fraction() < kRelocationLimit ? kRelocationLimit : kThrottleThreshold;
  Appenders stripe;
  for (const auto& appender : appenders_) {
    appender->WatchFillFraction();
    const auto& disks = appender->stream().disks;
    const auto shares_disk = [&](const StreamAppender* member) {
      return std::ranges::find_first_of(disks, member->stream().disks) != disks.end();
    };
    if (appender->NeedsHedge(now) || appender->fill_fraction() >= max_fill ||
        IsBeingReloaded(*appender, now) || !std::ranges::all_of(disks, &DiskStatus::IsSpinning) ||
        (!may_share_disks && std::ranges::any_of(stripe, shares_disk))) {
      continue;
    }
    stripe.push_back(appender.get());
    if (stripe.size() == max_width) break;
  }
  return stripe;
}

bool AppendQueue::MustSend(const QueuedRecord& queued) const {
  const auto is_active = [&](StreamId stream_id) {
    return std::ranges::any_of(active_appenders_, [&](const StreamAppender* appender) {
      return appender->stream().id == stream_id;
    });
  };
  return !queued.early_location && std::ranges::none_of(queued.sent_streams, is_active);
}

uint64_t AppendQueue::SendBatch(StreamAppender& appender, uint64_t position, TimePoint now) {
  const AppendClass append_class = queue_[position - first_position_].append_class;
  StreamAppender::Records records;
  uint64_t batch_size = 0;
  for (size_t index = position - first_position_; index < queue_.size(); ++index) {
    QueuedRecord& queued = queue_[index];
    batch_size += std::max(queued.record.data.size(), kSectorSize);
    if (!records.empty() &&
        (queued.append_class != append_class || batch_size > GetMaxRecordSize() ||
         records.size() == kMaxBatchRecordCount || !MustSend(queued))) {
      break;
    }
    records.push_back(queued.record);
    queued.sent_streams.push_back(appender.stream().id);
  }
  if (position < sent_end_position_) {
    volume_.RecordProbe("manager.append_hedged");
    uint64_t size = 0;
    for (const LogRecord& record : records) size += record.data.size();
    next_hedge_time_ = std::max(next_hedge_time_, now) + FromSeconds(size / kHedgeBytesPerSecond);
    next_hedge_time_ = std::min(next_hedge_time_, now + kMaxHedgeInterval);
  }
  const uint64_t batch_end_position = position + records.size();
  appender.Append(position, std::move(records), append_class, now);
  return batch_end_position;
}

}  // namespace spindown::manager
