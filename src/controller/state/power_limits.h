#pragma once

#include <algorithm>
#include <cmath>
#include <optional>
#include <vector>

#include "metadata/power_records.h"

namespace spindown {

enum class ShutdownPhase : uint8_t {
  kNone,
  kQuiescing,    // Managers admit no write. No boot, handover or migration starts.
  kPoweringOff,  // In addition, every node powers off, even if it holds a needed copy.
};

// Returns the machines that remain after `shed_percent` of `base_count` are shed, rounded up.
inline uint32_t CountRemainingMachines(uint32_t base_count, double shed_percent) {
  return base_count - static_cast<uint32_t>(std::ceil(base_count * shed_percent / 100));
}

// A shed whose base includes servers that had lost power.
struct OutageShed {
  double shed_percent = 0;
  uint32_t base_count = 0;
  uint32_t failed_count = 0;
  std::vector<NodeId> failed_nodes;  // Sorted. See CapRecord::shed_failed_nodes.

  // Returns how many servers may run while `unpowered_count` servers are still without power.
  uint32_t GetMachineLimit(uint32_t unpowered_count) const {
    constexpr uint32_t kMinMachineCount = 2;
    const uint32_t available_count = base_count - std::min(failed_count, unpowered_count);
    return std::max(CountRemainingMachines(available_count, shed_percent), kMinMachineCount);
  }
};

// The cap and the shutdown that are in force. Only CapService and ShutdownService modify them.
class PowerLimits {
 public:
  // The operator's cap. ClusterObservation::cap can be lower; see BootSequencer::GetPolicyCap.
  const std::optional<PowerCap>& cap() const { return cap_; }
  const std::optional<OutageShed>& outage_shed() const { return outage_shed_; }
  bool is_shutting_down() const { return shutdown_phase_ != ShutdownPhase::kNone; }
  bool is_powering_off() const { return shutdown_phase_ == ShutdownPhase::kPoweringOff; }
  // True if servers can be off at `now` because of the current or the last emergency.
  bool IsAffectedByShutdown(TimePoint now) const {
    return is_shutting_down() || now < recovery_deadline_;
  }

  void SetCap(std::optional<PowerCap> cap) { cap_ = cap; }
  void SetOutageShed(std::optional<OutageShed> shed) { outage_shed_ = shed; }
  void SetShutdownPhase(ShutdownPhase phase) { shutdown_phase_ = phase; }
  // By `deadline`, the boots that follow an emergency have started.
  void SetRecoveryDeadline(TimePoint deadline) { recovery_deadline_ = deadline; }

 private:
  std::optional<PowerCap> cap_;
  std::optional<OutageShed> outage_shed_;
  ShutdownPhase shutdown_phase_ = ShutdownPhase::kNone;
  TimePoint recovery_deadline_;
};

}  // namespace spindown
