#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include "runtime/clock.h"
#include "runtime/timer_queue.h"

namespace spindown {

using TimerGroupId = uint32_t;

// The group of the hardware and of test drivers. It is never paused.
inline constexpr TimerGroupId kWorldTimerGroup = 0;

// A heap-allocated timer that owns itself while it is armed, such as a message in flight.
class DetachedTimer : public Timer {};

// The event loop of a simulation. Time starts at zero and jumps from one deadline to the next.
class VirtualScheduler {
 public:
  VirtualScheduler() : groups_(1) {}
  VirtualScheduler(const VirtualScheduler&) = delete;
  VirtualScheduler& operator=(const VirtualScheduler&) = delete;
  // Deletes the detached timers that are still armed.
  ~VirtualScheduler();

  TimePoint now() const { return now_; }

  // See Clock::Arm and Clock::Disarm.
  void Arm(Timer& timer, TimePoint deadline, TimerGroupId group) {
    deadline = std::max(deadline, now_);
    const Duration delay = deadline - now_;
    timer.group = group;
    tiers_[(delay < kDiskTierDelay ? 1 : 0) + (delay < kMessageTierDelay ? 1 : 0)].Push(timer,
                                                                                        deadline);
  }
  void Disarm(Timer& timer);

  TimerGroupId CreateGroup();
  // The timers that expire while their group is paused stay armed, and fire in order afterwards.
  void PauseGroup(TimerGroupId group) { groups_[group].is_paused = true; }
  void ResumeGroup(TimerGroupId group);

  // Fires the earliest timer and runs the coroutines that it readies. If no timer expires by
  // `limit`, advances to `limit` and returns false.
  bool RunNextEvent(TimePoint limit);

 private:
  struct Group {
    bool is_paused = false;
    TimerQueue expired_timers;
  };

  static constexpr Duration kDiskTierDelay = 20ms;
  static constexpr Duration kMessageTierDelay = 500us;

  TimePoint now_;
  // By descending delay at the time of arming, which keeps the frequent timers in small heaps. Of
  // two timers with equal deadlines, the one in the earlier tier was armed first.
  std::array<TimerQueue, 3> tiers_;
  std::vector<Group> groups_;
};

// The view of virtual time of one timer group.
class VirtualClock final : public Clock {
 public:
  // `wall_time_origin` is the wall time at virtual time zero.
  VirtualClock(VirtualScheduler& scheduler, TimerGroupId group, WallTime wall_time_origin)
      : scheduler_(scheduler), group_(group), wall_time_origin_(wall_time_origin) {}

  TimePoint GetTime() const override { return scheduler_.now(); }
  WallTime GetWallTime() const override { return wall_time_origin_ + GetTime().time_since_epoch(); }
  void Arm(Timer& timer, TimePoint deadline) override { scheduler_.Arm(timer, deadline, group_); }
  void Disarm(Timer& timer) override { scheduler_.Disarm(timer); }

  // `offset` may be negative. Monotonic time is not affected.
  void JumpWallTime(Duration offset) { wall_time_origin_ += offset; }
  WallTime wall_time_origin() const { return wall_time_origin_; }

 private:
  VirtualScheduler& scheduler_;
  TimerGroupId group_;
  WallTime wall_time_origin_;
};

}  // namespace spindown
