#include "runtime/virtual/virtual_scheduler.h"

namespace spindown {

VirtualScheduler::~VirtualScheduler() {
  for (TimerQueue& tier : tiers_) {
    while (!tier.empty()) delete dynamic_cast<DetachedTimer*>(&tier.Pop());
  }
}

void VirtualScheduler::Disarm(Timer& timer) {
  for (TimerQueue& tier : tiers_) {
    if (tier.Contains(timer)) {
      tier.Remove(timer);
      return;
    }
  }
  groups_[timer.group].expired_timers.Remove(timer);
}

TimerGroupId VirtualScheduler::CreateGroup() {
  groups_.emplace_back();
  return groups_.size() - 1;
}

void VirtualScheduler::ResumeGroup(TimerGroupId group) {
  groups_[group].is_paused = false;
  TimerQueue& expired_timers = groups_[group].expired_timers;
  while (!expired_timers.empty()) Arm(expired_timers.Pop(), now_, group);
}

bool VirtualScheduler::RunNextEvent(TimePoint limit) {
  TimerQueue& tier = *std::ranges::min_element(tiers_, {}, &TimerQueue::GetNextDeadline);
  if (tier.empty() || tier.GetNextDeadline() > limit) {
    now_ = std::max(now_, limit);
    return false;
  }
  now_ = tier.GetNextDeadline();
  Timer& timer = tier.Pop();
  if (Group& group = groups_[timer.group]; group.is_paused) {
    group.expired_timers.Push(timer, now_);
    return true;
  }
  timer.Fire();
  RunReadyCoroutines();
  return true;
}

}  // namespace spindown
