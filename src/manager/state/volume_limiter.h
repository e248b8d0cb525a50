#pragma once

#include <cstdint>

#include "manager/state/volume_context.h"
#include "manager/state/volume_metrics.h"

namespace spindown::manager {

// Enforces the VolumeLimits of the volume's current record, on model time. A request is admitted
// once the earlier ones are paid for, so any request fits any limit.
class VolumeLimiter {
 public:
  VolumeLimiter(VolumeContext& volume, VolumeMetrics& metrics)
      : volume_(volume), metrics_(metrics) {}

  // Both charge one request with `size` bytes of data.
  bool TryAdmit(uint64_t size) {
    return volume_.record().limits == VolumeLimits() || (turn_.available() > 0 && TryCharge(size));
  }
  // Callers take turns.
  Task<> Admit(uint64_t size);

 private:
  bool TryCharge(uint64_t size);
  Duration GetDelay() const;

  VolumeContext& volume_;
  VolumeMetrics& metrics_;
  // As of `update_time_`. Negative values are credit for a burst.
  double request_debt_ = 0;
  double byte_debt_ = 0;
  TimePoint update_time_;
  Semaphore turn_{1};
};

}  // namespace spindown::manager
