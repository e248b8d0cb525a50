#pragma once

#include <map>

#include "manager/state/volume_context.h"

namespace spindown::manager {

// Bounds the cache misses of one volume on each disk. The volume has a few slots of its own, so it
// never queues behind a neighbour. Its further misses share DiskStatus::miss_slots.
class MissSlots {
 public:
  explicit MissSlots(const VolumeContext& volume) : volume_(volume) {}

  // Returns the semaphore that the next miss on `disk` must acquire.
  Semaphore& SelectSlots(DiskStatus& disk) {
    const bool has_priority = volume_.has_priority();
    Semaphore& own_slots =
        own_slots_
            .try_emplace({disk.id, has_priority}, has_priority ? kPrioritySlotCount : kSlotCount)
            .first->second;
    return own_slots.available() > 0 ? own_slots : disk.miss_slots;
  }

  // The miss lasts until the result is destroyed.
  ScopedCount BeginMiss() {
    if (miss_count_ < kMinSaturatingCount) ResetSaturation();
    return IncrementScoped(miss_count_);
  }
  // True if the volume keeps a queue of misses, so that its reads wait for each other.
  bool IsSaturated() const {
    return volume_.model_clock().GetTime() - queue_start_time_ >= kMinSaturationTime;
  }
  // Call this when a spin-up or a boot has caused the queue.
  void ResetSaturation() { queue_start_time_ = volume_.model_clock().GetTime(); }

 private:
  static constexpr uint64_t kSlotCount = 8;
  static constexpr uint64_t kPrioritySlotCount = 64;
  static constexpr uint32_t kMinSaturatingCount = 3;
  static constexpr Duration kMinSaturationTime = 5s;

  const VolumeContext& volume_;
  std::map<std::pair<DiskId, bool>, Semaphore> own_slots_;  // By disk and priority.
  uint32_t miss_count_ = 0;
  TimePoint queue_start_time_;
};

}  // namespace spindown::manager
