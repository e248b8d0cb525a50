#pragma once

#include <cstdint>
#include <deque>

#include "base/device_info.h"

namespace spindown {

// Decides when the next group commit of a log is sealed and submitted. It performs no I/O and reads
// no clock. All times are model time.
//
// A rotating disk writes a group without a rotational delay only if the group is already queued
// when its predecessor ends. The pacer predicts that moment from the observed completions. A log
// without a group in flight never waits, so a wrong prediction costs only its own gain.
class GroupPacer {
 public:
  static constexpr size_t kMaxGroupCount = 3;

  explicit GroupPacer(const AccessCosts& access) : access_(access) {}

  // False while the log has its limit of groups in flight, which is 1 if the device does not
  // rotate.
  bool CanSubmit() const;
  // Returns when to seal the appends that have been queued since `queue_time`. The result can be in
  // the past. It is TimePoint::max() unless CanSubmit().
  TimePoint GetSealTime(TimePoint queue_time) const;

  // The group starts where the previous one ends, except at the start of a segment.
  void RecordSubmission(uint64_t size, TimePoint now);
  // Of the oldest group in flight.
  void RecordCompletion(TimePoint now);

 private:
  struct Group {
    Duration transfer_time{};
    TimePoint submit_time;
  };

  bool IsRotating() const {
    return access_.rotation_time > 0s && access_.transfer_bytes_per_second > 0;
  }
  // Adds the fewest whole rotations to `time` with which it reaches `min_time`.
  TimePoint AddRotationsUntil(TimePoint time, TimePoint min_time) const;

  AccessCosts access_;
  std::deque<Group> groups_;  // In flight, oldest first.
  TimePoint pass_time_;       // When the head passed the end of the last completed group.
};

}  // namespace spindown
