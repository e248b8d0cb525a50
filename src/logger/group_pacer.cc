#include "logger/group_pacer.h"

#include <algorithm>

namespace spindown {
namespace {

// journal/pipelined-group-commit.md has the measurements behind these values.

// A group is sealed this fraction of a rotation early, for the latency of timers and commands.
constexpr int kMarginDivisor = 8;
// The configured transfer rate can be this many times below the real one.
constexpr int kTransferRateTolerance = 2;
// A completion within this fraction of a rotation after its prediction was probably observed late,
// and corrects the prediction only by 1 / kLatenessDivisor of the difference.
constexpr int kMaxLatenessDivisor = 3;
constexpr int kLatenessDivisor = 8;

}  // namespace

bool GroupPacer::CanSubmit() const { return groups_.size() < (IsRotating() ? kMaxGroupCount : 1); }

TimePoint GroupPacer::GetSealTime(TimePoint queue_time) const {
  if (groups_.empty()) return queue_time;
  if (!CanSubmit()) return TimePoint::max();
  Duration transfer_time{};
  for (const Group& group : groups_) transfer_time += group.transfer_time;
  const Duration margin = access_.rotation_time / kMarginDivisor;
  const TimePoint start_time = AddRotationsUntil(pass_time_, groups_.front().submit_time);
  const TimePoint seal_time = start_time + (transfer_time / kTransferRateTolerance) - margin;
  // Appends that are too late for one pass of the head wait for the next. Other commands can delay
  // the groups in flight, so the last free slot is not spent on the pass of the previous group.
  TimePoint min_time = queue_time + (margin / 2) - (start_time + transfer_time - seal_time);
  if (groups_.size() + 1 == kMaxGroupCount) {
    min_time = std::max(min_time, groups_.back().submit_time + margin);
  }
  return AddRotationsUntil(seal_time, min_time);
}

void GroupPacer::RecordSubmission(uint64_t size, TimePoint now) {
  groups_.push_back(
      {IsRotating() ? FromSeconds(size / access_.transfer_bytes_per_second) : Duration(), now});
}

void GroupPacer::RecordCompletion(TimePoint now) {
  const TimePoint predicted_time = pass_time_ + groups_.front().transfer_time;
  groups_.pop_front();
  pass_time_ = now;
  if (!IsRotating() || now < predicted_time) return;
  const Duration lateness = (now - predicted_time) % access_.rotation_time;
  if (lateness < access_.rotation_time / kMaxLatenessDivisor) {
    pass_time_ -= lateness - (lateness / kLatenessDivisor);
  }
}

TimePoint GroupPacer::AddRotationsUntil(TimePoint time, TimePoint min_time) const {
  if (time >= min_time) return time;
  const Duration rotation_time = access_.rotation_time;
  return time + (((min_time - time + rotation_time - 1ns) / rotation_time) * rotation_time);
}

}  // namespace spindown
