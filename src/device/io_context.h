#pragma once

#include <algorithm>

#include "base/identifiers.h"
#include "base/units.h"

namespace spindown {

enum class CommandKind : uint8_t { kRead, kWrite, kDiscard };

// Tells the IoScheduler for whom an operation runs.
struct IoContext {
  // The volumes of one priority get equal shares of a disk. 0 for structures that volumes share.
  VolumeId volume = 0;
  IoPriority priority = IoPriority::kBackground;
  // A read that is still queued at this time of Runtime::clock fails with kTimeout.
  TimePoint deadline = TimePoint::max();
  // False for work that must not postpone a spin-down. It still spins up a disk in standby.
  bool extends_idle_timeout = true;
  bool has_priority = false;     // Over the client reads of other volumes.
  bool is_verification = false;  // Its reads must reach the medium.
  // The arrival of a request that takes several operations, in model time.
  TimePoint request_time = TimePoint::max();
};

// Returns the context of a manager's read request that arrives at `now`.
template <typename Request>
IoContext MakeReadContext(const Request& request, TimePoint now) {
  // A peer can send any timeout.
  return {request.header.volume, request.priority,
          now + std::clamp<Duration>(request.timeout, 0s, 24h), /*extends_idle_timeout=*/true,
          request.header.has_priority};
}

}  // namespace spindown
