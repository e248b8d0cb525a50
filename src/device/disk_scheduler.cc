#include "device/disk_scheduler.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace spindown {
namespace {

// The longest time that a priority gets no service, indexed by IoPriority.
constexpr std::array<Duration, 4> kStarvationLimits = {Duration::max(), 12ms, 100ms, 500ms};
constexpr uint32_t kMaxBypassCount = 64;
// A longer queue is an overload, in which throughput matters most.
constexpr size_t kMaxDeadlineQueueLength = 8;
constexpr Duration kAnticipationTime = 25ms;

// How deferred requests are served while appends keep arriving. Urgent reclaim frees the space that
// those appends need, so it must keep up with them.
struct BurstPattern {
  Duration interval;
  int slice_count;
};

constexpr BurstPattern GetBurstPattern(size_t queue_index) {
  return queue_index == std::to_underlying(IoPriority::kUrgentReclaim) ? BurstPattern{0ms, 3}
                                                                       : BurstPattern{100ms, 2};
}

DiskRequest& GetRequest(Waiter& waiter) { return static_cast<DiskRequest&>(waiter); }

}  // namespace

DiskScheduler::DiskScheduler(const DiskConfig& config, double initial_angle)
    : geometry_(ResolveDiskProfile(config)),
      window_size_(config.scheduler_window),
      slice_duration_(config.scheduler_slice),
      initial_angle_(FromSeconds(ToSeconds(geometry_.rotation_time()) * initial_angle)) {}

bool DiskScheduler::empty() const {
  return std::ranges::all_of(queues_, [](const Queue& queue) { return queue.requests.empty(); });
}

void DiskScheduler::Enqueue(DiskRequest& request, std::span<const ByteRange> ranges,
                            uint64_t base_offset, IoPriority priority) {
  request.is_in_log = geometry_.IsLogOffset(base_offset);
  request.transfers.reserve(ranges.size());
  for (const ByteRange range : ranges) {
    if (range.length == 0) continue;
    const int64_t sector = geometry_.MapToSector(base_offset + range.offset);
    request.transfers.push_back(
        {sector, static_cast<int64_t>(range.length / kSectorSize), geometry_.LocateSector(sector)});
  }
  std::ranges::sort(request.transfers, std::greater(), &DiskRequest::Transfer::sector);
  Queue& queue = queues_[std::to_underlying(priority)];
  if (queue.requests.empty()) queue.waiting_since = request.arrival_time;
  queue.requests.push_back(request);
}

DiskSlice DiskScheduler::PlanSlice(Duration added_delay) {
  time_ = GetNextStartTime();
  const size_t queue_index = SelectQueue();
  Queue& queue = queues_[queue_index];
  const bool is_burst = IsDeferrable(queue_index) && time_ < anticipation_end_;
  DiskSlice slice{.priority = static_cast<IoPriority>(queue_index), .start_time = time_};
  const bool should_yield = slice.priority >= IoPriority::kUrgentReclaim && !IsStarved(queue_index);
  time_ += added_delay;
  if (is_burst || !should_yield) slice.completed_request = ServeUninterrupted(queue);
  if ((is_burst || should_yield) && slice.completed_request == nullptr) {
    slice.completed_request = ServeUntil(
        queue, is_burst
                   ? slice.start_time + GetBurstPattern(queue_index).slice_count * slice_duration_
                   : time_ + slice_duration_);
  }
  if (slice.priority == IoPriority::kLogAppend) anticipation_end_ = time_ + kAnticipationTime;
  slice.end_time = time_;
  return slice;
}

TimePoint DiskScheduler::GetNextStartTime() const {
  TimePoint earliest = TimePoint::max();
  for (size_t index = 0; index < queues_.size(); ++index) {
    earliest = std::min(earliest, GetEligibleTime(index));
  }
  return std::max(time_, earliest);
}

bool DiskScheduler::IsDeferrable(size_t queue_index) const {
  return queue_index >= std::to_underlying(IoPriority::kUrgentReclaim) &&
         !static_cast<const DiskRequest&>(queues_[queue_index].requests.front()).is_in_log;
}

TimePoint DiskScheduler::GetEligibleTime(size_t queue_index) const {
  const Queue& queue = queues_[queue_index];
  if (queue.requests.empty()) return TimePoint::max();
  const TimePoint arrival_time =
      static_cast<const DiskRequest&>(queue.requests.front()).arrival_time;
  if (!IsDeferrable(queue_index)) return arrival_time;
  return std::max(
      arrival_time,
      std::min(anticipation_end_, queue.waiting_since + GetBurstPattern(queue_index).interval));
}

bool DiskScheduler::IsStarved(size_t queue_index) const {
  return time_ - queues_[queue_index].waiting_since >= kStarvationLimits[queue_index];
}

size_t DiskScheduler::SelectQueue() const {
  size_t most_urgent = queues_.size();
  for (size_t index = 0; index < queues_.size(); ++index) {
    if (GetEligibleTime(index) > time_) continue;
    if (IsStarved(index)) return index;
    most_urgent = std::min(most_urgent, index);
  }
  return most_urgent;
}

DiskScheduler::Candidate DiskScheduler::FindNearest(Queue& queue) const {
  const HeadState head = GetHeadState(head_track_, time_);
  uint32_t remaining_count = queue.bypass_count < kMaxBypassCount ? window_size_ : 1;
  Candidate nearest;
  for (Waiter& waiter : queue.requests) {
    DiskRequest& request = GetRequest(waiter);
    if (request.arrival_time > time_) break;
    for (size_t index = request.transfers.size(); index-- > 0;) {
      const Candidate candidate = BuildCandidate(head, request, request.transfers[index]);
      if (candidate.positioning_time < nearest.positioning_time) nearest = candidate;
      if (--remaining_count == 0 || nearest.positioning_time == Duration::zero()) return nearest;
    }
  }
  return nearest;
}

DiskScheduler::Candidate DiskScheduler::FindFewestDeadlineMisses(Queue& queue) const {
  const HeadState head = GetHeadState(head_track_, time_);
  absl::InlinedVector<Candidate, kMaxDeadlineQueueLength> candidates;
  for (Waiter& waiter : queue.requests) {
    DiskRequest& request = GetRequest(waiter);
    if (request.arrival_time > time_) break;
    for (DiskRequest::Transfer& transfer : request.transfers) {
      if (candidates.size() == kMaxDeadlineQueueLength) return FindNearest(queue);
      candidates.push_back(BuildCandidate(head, request, transfer));
    }
  }
  const auto meets_deadline = [&](const HeadState& start, const Candidate& read) {
    return PredictCompletion(start, BuildCandidate(start, *read.request, *read.transfer)).time <=
           read.request->deadline;
  };
  return *std::ranges::min_element(candidates, {}, [&](const Candidate& first) {
    const HeadState next_head = PredictCompletion(head, first);
    const auto miss_count = std::ranges::count_if(candidates, [&](const Candidate& other) {
      return other.request != first.request && meets_deadline(head, other) &&
             !meets_deadline(next_head, other);
    });
    return std::pair(miss_count, first.positioning_time);
  });
}

DiskScheduler::HeadState DiskScheduler::GetHeadState(int64_t track, TimePoint time) const {
  return {{track, (time.time_since_epoch() + initial_angle_) % geometry_.rotation_time()}, time};
}

DiskScheduler::Candidate DiskScheduler::BuildCandidate(const HeadState& head, DiskRequest& request,
                                                       DiskRequest::Transfer& transfer) const {
  const Duration seek_time = geometry_.GetSeekTime(head.position.track, transfer.position.track);
  const Duration ready_time = std::max(seek_time, request.arrival_time + 1us - head.time);
  Duration positioning_time = transfer.position.angle - head.position.angle;
  while (positioning_time < ready_time) positioning_time += geometry_.rotation_time();
  return {&request, &transfer, seek_time, positioning_time};
}

DiskScheduler::HeadState DiskScheduler::PredictCompletion(const HeadState& head,
                                                          const Candidate& candidate) const {
  const DiskRequest::Transfer& transfer = *candidate.transfer;
  const PlatterPosition end = geometry_.LocateSector(transfer.sector + transfer.sector_count);
  return {end, head.time + candidate.positioning_time +
                   geometry_.GetTransferTime(transfer.position, end)};
}

DiskRequest* DiskScheduler::ServeUninterrupted(Queue& queue) {
  const bool uses_deadlines = GetRequest(queue.requests.front()).deadline != TimePoint::max() &&
                              queue.bypass_count < kMaxBypassCount;
  return TransferSectors(queue,
                         uses_deadlines ? FindFewestDeadlineMisses(queue) : FindNearest(queue),
                         slice_duration_);
}

DiskRequest* DiskScheduler::ServeUntil(Queue& queue, TimePoint deadline) {
  const TimePoint start_time = time_;
  while (time_ < deadline) {
    const Candidate candidate = FindNearest(queue);
    const Duration remaining_time = deadline - time_;
    if (candidate.seek_time > remaining_time && time_ > start_time) break;
    if (candidate.positioning_time >= remaining_time) {
      // Only seek. The next slice finds this transfer nearest, unless another request intervenes.
      head_track_ = candidate.transfer->position.track;
      time_ += std::max(candidate.seek_time, remaining_time);
      break;
    }
    DiskRequest* completed =
        TransferSectors(queue, candidate, remaining_time - candidate.positioning_time);
    if (completed != nullptr) return completed;
  }
  return nullptr;
}

DiskRequest* DiskScheduler::TransferSectors(Queue& queue, const Candidate& candidate,
                                            Duration max_duration) {
  DiskRequest& request = *candidate.request;
  DiskRequest::Transfer& transfer = *candidate.transfer;
  const bool is_oldest = &transfer == &GetRequest(queue.requests.front()).transfers.back();
  const int64_t sector_count =
      std::min(transfer.sector_count, geometry_.CountSectors(max_duration));
  const PlatterPosition end = geometry_.LocateSector(transfer.sector + sector_count);

  time_ += candidate.positioning_time + geometry_.GetTransferTime(transfer.position, end);
  head_track_ = end.track;
  queue.waiting_since = time_;
  queue.bypass_count = is_oldest ? 0 : queue.bypass_count + 1;

  transfer = {transfer.sector + sector_count, transfer.sector_count - sector_count, end};
  if (transfer.sector_count == 0) request.transfers.erase(&transfer);
  if (!request.transfers.empty()) return nullptr;
  request.unlink();
  return &request;
}

}  // namespace spindown
