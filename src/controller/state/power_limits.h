#pragma once

#include <optional>

#include "metadata/power_records.h"

namespace spindown {

enum class ShutdownPhase : uint8_t {
  kNone,
  kQuiescing,    // Managers admit no write. No boot, handover or migration starts.
  kPoweringOff,  // In addition, every node powers off, even if it holds a needed copy.
};

// The cap and the shutdown that are in force. Only CapService and ShutdownService modify them.
class PowerLimits {
 public:
  // The operator's cap. ClusterObservation::cap can be lower; see BootSequencer::GetPolicyCap.
  const std::optional<PowerCap>& cap() const { return cap_; }
  bool is_shutting_down() const { return shutdown_phase_ != ShutdownPhase::kNone; }
  bool is_powering_off() const { return shutdown_phase_ == ShutdownPhase::kPoweringOff; }
  // True if servers can be off at `now` because of the current or the last emergency.
  bool IsAffectedByShutdown(TimePoint now) const {
    return is_shutting_down() || now < recovery_deadline_;
  }

  void SetCap(std::optional<PowerCap> cap) { cap_ = cap; }
  void SetShutdownPhase(ShutdownPhase phase) { shutdown_phase_ = phase; }
  // By `deadline`, the boots that follow an emergency have started.
  void SetRecoveryDeadline(TimePoint deadline) { recovery_deadline_ = deadline; }

 private:
  std::optional<PowerCap> cap_;
  ShutdownPhase shutdown_phase_ = ShutdownPhase::kNone;
  TimePoint recovery_deadline_;
};

}  // namespace spindown
