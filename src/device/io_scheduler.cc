#include "device/io_scheduler.h"

#include <algorithm>
#include <utility>

#include "base/request_profile.h"
#include "device/read_batch.h"

namespace spindown {
namespace {

using Kind = IoOperation::Kind;

// journal/device-layer.md has the measurements behind these values.

constexpr uint64_t kMaxCommandSize = kMiB;
constexpr uint64_t kMaxDiscardSize = 1024 * kTiB;
constexpr uint32_t kMaxDiscardCount = 8;

// A volume has at most kSharedDepth client commands in the device while another volume has used the
// disk within kSharingTime, and kDepthBesidePriority if that volume has priority.
constexpr uint32_t kSharedDepth = 3;
constexpr uint32_t kDepthBesidePriority = 2;
constexpr Duration kSharingTime = 30s;

// Appends lie next to each other, so up to this size they cost the reads one positioning together.
constexpr uint64_t kMaxSmallAppendSize = 512 * kKiB;

// A client read can wait for one background command of this size, or for two contiguous ones.
constexpr uint64_t kBackgroundCommandSize = 128 * kKiB;
// Consecutive background commands of one volume are usually close to each other.
constexpr uint32_t kBackgroundQuantum = 32;
// The longest time in which a background priority submits nothing.
constexpr Duration kUrgentStarvationTime = 100ms;
constexpr Duration kBackgroundStarvationTime = 500ms;
// Once client reads are ahead by this many commands, they saturate the disk. Urgent and overdue
// work then gets one command for each of theirs, because writes wait for the log space that it
// frees.
constexpr uint32_t kSaturationDeficit = 256;
// Failovers send the reads of many volumes to one log, until their managers have buffered the hot
// records. For this time after the start of a saturation, such work on the log gets only one
// command for each kLogReadsPerCommand of theirs; see journal/rack-loss.md.
constexpr Duration kLogReadPreferenceTime = 3min;
constexpr uint32_t kLogReadsPerCommand = 7;
// Background work is overdue this long after its IoContext::request_time, or else after its start.
constexpr Duration kOverdueAge = 30s;
constexpr Duration kDefaultOverdueAge = 5min;

// After this time without client I/O, background commands fill the device's queue, up to a size.
constexpr Duration kIdleTime = 10s;
constexpr uint64_t kMaxIdleQueueSize = 2 * kMaxCommandSize;
constexpr uint64_t kMaxSeeklessQueueSize = 16 * kMaxCommandSize;

// Another append is expected for this time after one. Meanwhile the head leaves the log only for
// bursts of commands.
constexpr Duration kAnticipationTime = 25ms;
constexpr uint32_t kBurstCommandCount = 3;
constexpr Duration kBurstInterval = 100ms;
constexpr Duration kAppendActivityTime = 1s;

// The failure timeout is counted in intervals, so that a pause of the process uses up only one.
constexpr uint32_t kStallIntervalCount = 8;

bool IsForeground(IoPriority priority) { return priority <= IoPriority::kLogAppend; }

bool IsAppend(const IoOperation& operation) {
  return operation.kind() == Kind::kWrite && operation.context().priority == IoPriority::kLogAppend;
}

bool IsClientRead(const IoOperation& operation) {
  return operation.kind() == Kind::kRead && operation.context().priority == IoPriority::kClientRead;
}

// A device that reports no service time is assumed to have no queue.
void RecordPhases(const IoOperation& operation, TimePoint now, RequestProfile& profile) {
  using enum RequestPhase;
  const bool is_read = IsClientRead(operation);
  if (!is_read && (operation.kind() != Kind::kWrite ||
                   operation.context().priority != IoPriority::kLogAppend)) {
    return;
  }
  const Duration total_time = now - operation.start_time;
  const Duration service_time = operation.service_time > 0s ? operation.service_time : total_time;
  profile.RecordPhase(is_read ? kReadDiskQueue : kWriteDiskQueue, total_time - service_time);
  profile.RecordPhase(is_read ? kReadDiskService : kWriteDiskService, service_time);
}

}  // namespace

IoScheduler::IoScheduler(const IoSchedulerOptions& options)
    : options_(options),
      clock_(options.runtime.model_clock),
      queue_depth_(options.device.GetInfo().queue_depth),
      has_seeks_(options.device.GetInfo().access.GetPositioningTime() > 0s),
      max_overtaken_time_(2 * options.device.GetInfo().access.GetPositioningTime()) {
  monitors_.Spawn(DetectStalledCommands());
  monitors_.Spawn(AbortOperationsOnFailure());
}

IoScheduler::~IoScheduler() {
  if (is_armed()) clock_.Disarm(*this);
  commands_.clear_and_dispose(std::default_delete<Command>());
  operations_.clear_and_dispose(std::default_delete<IoOperation>());
}

Future<Result<Payload>> IoScheduler::Read(std::span<const ByteRange> ranges, IoContext context) {
  auto operation =
      std::make_unique<ReadOperation>(ranges, has_seeks_ ? kMaxReadGapSize : 0, context);
  Future<Result<Payload>> result = operation->GetFuture();
  StartOperation(std::move(operation));
  return result;
}

Future<Result<>> IoScheduler::WriteDurably(std::vector<WritePiece> pieces, IoContext context) {
  auto operation = std::make_unique<WriteOperation>(Kind::kWrite, std::move(pieces), context);
  Future<Result<>> result = operation->GetFuture();
  StartOperation(std::move(operation));
  return result;
}

Future<Result<>> IoScheduler::Discard(ByteRange range, IoContext context) {
  auto operation = std::make_unique<WriteOperation>(
      Kind::kDiscard, std::vector<WritePiece>{{range.offset, Payload::FromZeros(range.length)}},
      context);
  Future<Result<>> result = operation->GetFuture();
  StartOperation(std::move(operation));
  return result;
}

bool IoScheduler::IsIdle(TimePoint now) const {
  return foreground_count_ == 0 && now >= client_uses_[0].time + kIdleTime;
}

bool IoScheduler::TakesAppends() const {
  return clock_.GetTime() < last_append_time_ + kAppendActivityTime;
}

void IoScheduler::StartOperation(std::unique_ptr<IoOperation> started) {
  if (const auto& failure = options_.health.failure()) return started->Abort(*failure);
  if (started->is_finished()) return started->SetResult();
  IoOperation& operation = *started.release();
  operations_.push_back(operation);
  const TimePoint now = clock_.GetTime();
  operation.start_time = now;
  const TimePoint request_time = operation.context().request_time;
  operation.overdue_time =
      request_time <= now ? request_time + kOverdueAge : now + kDefaultOverdueAge;
  if (options_.spin.is_ready()) operation.target_time = now + options_.target_read_latency;
  if (operation.kind() != Kind::kDiscard) options_.spin.BeginOperation(operation.context());
  Enqueue(operation, now);
  SubmitCommands(now);
}

void IoScheduler::FinishOperation(IoOperation& operation, TimePoint now) {
  const std::unique_ptr<IoOperation> finished(&operation);
  if (operation.kind() != Kind::kDiscard) options_.spin.EndOperation(operation.context(), now);
  if (IsClientRead(operation)) {
    ++statistics_.client_read_count;
    if (now > operation.target_time) ++statistics_.slow_client_read_count;
  }
  RecordPhases(operation, now, options_.runtime.profile);
  operation.SetResult();
}

void IoScheduler::RecordClientUse(const IoOperation& operation, TimePoint now) {
  const IoContext& context = operation.context();
  if (!context.extends_idle_timeout) return;
  if (context.volume != client_uses_[0].volume) client_uses_[1] = client_uses_[0];
  client_uses_[0] = {context.volume, now};
  if (context.has_priority) last_priority_read_time_ = now;
  if (operation.kind() == Kind::kWrite) last_append_time_ = now;
}

void IoScheduler::Enqueue(IoOperation& operation, TimePoint now) {
  if (operation.kind() == Kind::kDiscard) return discards_.Push(operation);
  const size_t index = std::to_underlying(operation.context().priority);
  if (queues_[index].empty()) wait_start_times_[index] = now;
  queues_[index].Push(operation);
}

void IoScheduler::SubmitCommands(TimePoint now) {
  // A device can complete a command inline.
  if (std::exchange(is_submitting_, true)) return;
  while (commands_.size() < queue_depth_ && !options_.health.failure() && TrySubmitAny(now)) {
  }
  is_submitting_ = false;
}

bool IoScheduler::TrySubmitAny(TimePoint now) {
  if (!discards_.empty() &&
      commands_.size() - foreground_count_ - background_count_ < kMaxDiscardCount) {
    SubmitCommand(discards_, 0, kMaxDiscardSize, now);
    return true;
  }
  if (!options_.spin.is_ready()) return false;
  for (const IoPriority priority : {IoPriority::kBackground, IoPriority::kUrgentReclaim}) {
    if (IsStarved(priority, now) && TrySubmitBackground(priority, now)) return true;
  }
  return TrySubmitForeground(IoPriority::kLogAppend, now) || TrySubmitReclaimShare(now) ||
         TrySubmitForeground(IoPriority::kClientRead, now) ||
         TrySubmitBackground(IoPriority::kUrgentReclaim, now) ||
         TrySubmitBackground(IoPriority::kBackground, now);
}

bool IoScheduler::TrySubmitForeground(IoPriority priority, TimePoint now) {
  FairQueue& queue = queues_[std::to_underlying(priority)];
  if (queue.empty()) return false;
  const std::optional<Duration> append_age = GetSmallAppendAge(now);
  // The drive would serve further reads first, as long as one of them is nearer than the log.
  if (priority == IoPriority::kClientRead && append_age > max_overtaken_time_ / 2 &&
      now - wait_start_times_[std::to_underlying(priority)] < 2 * max_overtaken_time_) {
    return false;
  }
  for (size_t index = 0; index < queue.GetVolumeCount(); ++index) {
    const IoOperation& operation = queue.GetFirst(index);
    if (!(append_age && IsAppend(operation)) && !IsWithinShare(operation.context(), now)) continue;
    SubmitCommand(queue, index, kMaxCommandSize, now);
    return true;
  }
  return false;
}

std::optional<Duration> IoScheduler::GetSmallAppendAge(TimePoint now) const {
  if (append_size_ == 0 || append_size_ >= kMaxSmallAppendSize || !has_seeks_) return std::nullopt;
  // Small appends without a gap would keep the head on the log.
  const auto oldest = std::ranges::find_if(commands_, [](const Command& command) {
    return IsClientRead(*command.operation) || IsAppend(*command.operation);
  });
  if (!IsAppend(*oldest->operation) && now - oldest->submit_time > 2 * max_overtaken_time_) {
    return std::nullopt;
  }
  return now - std::ranges::find_if(oldest, commands_.end(), [](const Command& command) {
                 return IsAppend(*command.operation);
               })->submit_time;
}

// A drive serves the nearest command first, so a volume with many commands, or with sequential
// ones, would delay those of the other volumes.
bool IoScheduler::IsWithinShare(const IoContext& own, TimePoint now) const {
  if (foreground_count_ == 0 || !has_seeks_) return true;
  uint32_t own_count = 0;
  uint32_t other_count = 0;
  uint32_t depth = queue_depth_;
  if (now < client_uses_[client_uses_[0].volume == own.volume ? 1 : 0].time + kSharingTime) {
    depth = !own.has_priority && now < last_priority_read_time_ + kSharingTime
                ? kDepthBesidePriority
                : kSharedDepth;
  }
  for (const Command& command : commands_) {
    const IoContext& context = command.operation->context();
    if (!IsForeground(context.priority) || command.operation->kind() == Kind::kDiscard) continue;
    if (context.volume == own.volume) {
      ++own_count;
    } else if (now - command.submit_time > max_overtaken_time_ ||
               (context.has_priority && !own.has_priority)) {
      depth = 1;
    } else {
      ++other_count;
    }
  }
  return own_count < depth && (other_count == 0 || own.has_priority || own_count < other_count);
}

bool IoScheduler::IsStarved(IoPriority priority, TimePoint now) const {
  const size_t index = std::to_underlying(priority);
  return !queues_[index].empty() &&
         now - wait_start_times_[index] >= (priority == IoPriority::kBackground
                                                ? kBackgroundStarvationTime
                                                : kUrgentStarvationTime);
}

bool IoScheduler::TrySubmitBackground(IoPriority priority, TimePoint now) {
  FairQueue& queue = queues_[std::to_underlying(priority)];
  if (queue.empty()) return false;
  if (!has_seeks_ || IsIdle(now)) {
    const bool has_room = has_seeks_ ? background_size_ < kMaxIdleQueueSize
                                     : background_size_ < kMaxSeeklessQueueSize &&
                                           background_count_ <= queue_depth_ / 2;
    if (has_room) SubmitCommand(queue, 0, kMaxCommandSize, now);
    return has_room;
  }
  if (foreground_count_ > 0) return IsStarved(priority, now) && TrySubmitBurst(priority, now);
  const uint64_t offset = queue.GetFirst(0).GetNextOffset();
  if (now < last_append_time_ + kAnticipationTime && !options_.log_range.Contains({offset, 1})) {
    return TrySubmitBurst(priority, now);
  }
  // Without a queued successor, a sequential transfer would lose a rotation after each command.
  if (background_count_ > (offset == background_end_offset_ ? 1 : 0)) return false;
  SubmitCommand(queue, 0, kBackgroundCommandSize, now);
  return true;
}

bool IoScheduler::TrySubmitReclaimShare(TimePoint now) {
  if (background_deficit_ <= kSaturationDeficit || background_size_ >= kMaxIdleQueueSize) {
    return false;
  }
  size_t first_index = std::to_underlying(IoPriority::kUrgentReclaim);
  size_t second_index = std::to_underlying(IoPriority::kBackground);
  if (wait_start_times_[second_index] < wait_start_times_[first_index]) {
    std::swap(first_index, second_index);
  }
  for (const size_t queue_index : {first_index, second_index}) {
    FairQueue& queue = queues_[queue_index];
    for (size_t index = 0; index < queue.GetVolumeCount(); ++index) {
      const IoOperation& operation = queue.GetFirst(index);
      if (operation.context().priority == IoPriority::kBackground && now < operation.overdue_time) {
        continue;
      }
      if (options_.log_range.Contains({operation.GetNextOffset(), 1}) &&
          now < deficit_start_time_ + kLogReadPreferenceTime) {
        background_deficit_ -= kLogReadsPerCommand - 1;
      }
      SubmitCommand(queue, index, kMaxCommandSize, now);
      return true;
    }
  }
  return false;
}

bool IoScheduler::TrySubmitBurst(IoPriority priority, TimePoint now) {
  if (background_count_ > 0) return false;
  const size_t index = std::to_underlying(priority);
  const TimePoint burst_time = wait_start_times_[index] + kBurstInterval;
  // Urgent reclaim frees the space that the appends need, so it must keep up with them.
  if (priority == IoPriority::kBackground && now < burst_time) {
    if (!is_armed()) clock_.Arm(*this, std::min(burst_time, last_append_time_ + kAnticipationTime));
    return false;
  }
  for (uint32_t count = 0;
       count < kBurstCommandCount && !queues_[index].empty() && commands_.size() < queue_depth_ &&
       background_size_ < 2 * kBackgroundCommandSize;
       ++count) {
    SubmitCommand(queues_[index], 0, kBackgroundCommandSize, now);
  }
  return true;
}

void IoScheduler::SubmitCommand(FairQueue& queue, size_t volume_index, uint64_t max_size,
                                TimePoint now) {
  IoOperation& operation = queue.GetFirst(volume_index);
  const IoContext& context = operation.context();
  if (operation.kind() == Kind::kRead &&
      (operation.IsAbandoned() || options_.runtime.clock.GetTime() >= context.deadline)) {
    operation.Abort(
        {ErrorCode::kTimeout, "the read was still queued for the disk at its deadline"});
    queue.Advance(volume_index, 1);
    if (operation.is_finished()) FinishOperation(operation, now);
    return;
  }

  Command& command = *std::make_unique<Command>().release();
  commands_.push_back(command);
  command.operation = &operation;
  command.submit_time = now;
  operation.FillCommand(command, max_size);
  queue.Advance(volume_index, IsForeground(context.priority) ? 1 : kBackgroundQuantum);
  command_submitted_.NotifyAll();
  if (operation.kind() == Kind::kDiscard) return options_.device.Discard(command, *this);

  wait_start_times_[std::to_underlying(context.priority)] = now;
  ++statistics_.access_counts[std::to_underlying(context.priority)];
  if (IsForeground(context.priority)) {
    ++foreground_count_;
    if (IsAppend(operation)) append_size_ += command.range.length;
    RecordClientUse(operation, now);
    if (IsClientRead(operation) && background_deficit_ < kSaturationDeficit + queue_depth_ &&
        (!queues_[std::to_underlying(IoPriority::kUrgentReclaim)].empty() ||
         !queues_[std::to_underlying(IoPriority::kBackground)].empty())) {
      if (background_deficit_++ == 0) deficit_start_time_ = now;
    }
  } else {
    if (background_deficit_ > 0) --background_deficit_;
    ++background_count_;
    background_size_ += command.range.length;
    background_end_offset_ = command.range.end();
  }
  if (operation.kind() == Kind::kRead) {
    options_.device.Read(command, *this);
  } else {
    options_.device.WriteDurably(command, *this);
  }
}

void IoScheduler::HandleCompletion(DeviceCommand& completed) {
  const std::unique_ptr<Command> command(static_cast<Command*>(&completed));
  commands_.erase(commands_.iterator_to(*command));
  IoOperation& operation = *command->operation;
  const TimePoint now = clock_.GetTime();
  if (operation.kind() != Kind::kDiscard) {
    const IoPriority priority = operation.context().priority;
    if (IsForeground(priority)) {
      --foreground_count_;
      if (IsAppend(operation)) append_size_ -= command->range.length;
      RecordClientUse(operation, now);
    } else {
      --background_count_;
      background_size_ -= command->range.length;
    }
    statistics_.busy_times[std::to_underlying(priority)] += command->service_time;
    operation.service_time += command->service_time;
    options_.health.RecordCommand(command->service_time, command->range.length,
                                  options_.device.GetInfo().access, now);
  }
  if (command->unreadable_range.length > 0) options_.runtime.probes.RecordHit("disk.medium_error");
  if (command->error) {
    options_.health.Fail(command->error->message, {{operation.kind(), command->range}});
  }
  if (options_.health.failure()) AbortOperations();

  operation.CompleteCommand(*command);
  if (operation.is_finished()) {
    FinishOperation(operation, now);
  } else if (operation.has_next_command() && !operation.is_linked()) {
    Enqueue(operation, now);
  }
  SubmitCommands(now);
}

// An operation with outstanding commands stays allocated, because the device refers to those.
void IoScheduler::AbortOperations() {
  for (FairQueue& queue : queues_) queue.Clear();
  discards_.Clear();
  for (auto entry = operations_.begin(); entry != operations_.end();) {
    IoOperation& operation = *entry++;
    operation.Abort(*options_.health.failure());
    if (operation.is_finished()) FinishOperation(operation, clock_.GetTime());
  }
}

Task<> IoScheduler::AbortOperationsOnFailure() {
  co_await options_.health.WaitForFailure();
  AbortOperations();
}

Task<> IoScheduler::DetectStalledCommands() {
  while (!options_.health.failure()) {
    if (commands_.empty()) co_await command_submitted_.Wait();
    co_await options_.runtime.clock.SleepFor(options_.failure_timeout / kStallIntervalCount);
    // Only the oldest command is timed, because the others may be queued behind it in the device.
    if (!commands_.empty() && ++commands_.front().stall_interval_count > kStallIntervalCount) {
      const ByteRange sector{commands_.front().range.offset, kSectorSize};
      options_.health.Fail("a command has exceeded disk.failure_timeout_seconds",
                           {{Kind::kRead, sector}});
    }
  }
}

}  // namespace spindown
