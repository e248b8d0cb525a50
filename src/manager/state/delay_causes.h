#pragma once

// Names the cause of a request's delay, for its response.

#include <algorithm>
#include <initializer_list>

#include "manager/state/wait_registry.h"
#include "rpc/volume_messages.h"

namespace spindown::manager {

struct DelayPhase {
  DelayCause cause = DelayCause::kManager;
  Duration duration{};
};

inline DelayCause FindLongestPhase(std::initializer_list<DelayPhase> phases) {
  return std::ranges::max(phases, {}, &DelayPhase::duration).cause;
}

constexpr DelayCause GetDelayCause(ReadSource source) {
  if (source == ReadSource::kStoppedDisk) return DelayCause::kSpinUp;
  return source == ReadSource::kMemory ? DelayCause::kManager : DelayCause::kDisk;
}

// For the wait of a read behind the earlier ones of its volume.
constexpr DelayCause GetSlotDelayCause(ReadSource source) {
  return source == ReadSource::kStoppedDisk ? DelayCause::kSpinUp : DelayCause::kOwnQueue;
}

// For a write that waits before its first record.
constexpr DelayCause GetDelayCause(WaitReason reason) {
  switch (reason) {
    case WaitReason::kLogPair:
      return DelayCause::kLogWrite;
    case WaitReason::kLogSpace:
    case WaitReason::kReclaim:
      return DelayCause::kLogSpace;
    case WaitReason::kQuiesce:
      return DelayCause::kManager;
    default:
      return DelayCause::kSnapshot;
  }
}

}  // namespace spindown::manager
