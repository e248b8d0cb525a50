#include "runtime/virtual/virtual_world.h"

namespace spindown {

RequestProfile VirtualWorld::SumProfiles() const {
  RequestProfile sum;
  for (const auto& [address, profile] : profiles_) sum.Add(profile);
  return sum;
}

void VirtualWorld::RunFor(Duration duration) {
  const TimePoint deadline = scheduler_.now() + duration;
  RunReadyCoroutines();
  while (scheduler_.RunNextEvent(deadline)) {
  }
}

bool VirtualWorld::RunUntil(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint deadline = scheduler_.now() + timeout;
  RunReadyCoroutines();
  while (!condition()) {
    if (!scheduler_.RunNextEvent(deadline)) return condition();
  }
  return true;
}

}  // namespace spindown
