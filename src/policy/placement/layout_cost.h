#pragma once

// The cost function of placement: the watts of a layout of first homes, and the tiers that
// minimize them. See docs/design/placement.md.

#include <map>
#include <optional>

#include "policy/cluster_model.h"

namespace spindown {

// When a disk that is full of such runs can sleep, and when such a server is in the shed reserve.
enum class Tier : uint8_t {
  kHot,       // Neither ever is.
  kPeriodic,  // The disk sleeps off-peak, between reads that keep the server busy.
  kQuiet,     // The server is idle off-peak, but the disk keeps spinning for bursts.
  kWarm,      // Both are idle off-peak.
  kCold,      // Both are idle at the peak too.
};

constexpr bool HasSleepingDisks(Tier tier) { return tier != Tier::kHot && tier != Tier::kQuiet; }
constexpr bool HasIdleServers(Tier tier) { return tier >= Tier::kQuiet; }
// For runs that are not cold.
constexpr Tier MakeTier(bool has_sleeping_disks, bool has_idle_servers) {
  if (has_idle_servers) return has_sleeping_disks ? Tier::kWarm : Tier::kQuiet;
  return has_sleeping_disks ? Tier::kPeriodic : Tier::kHot;
}

using DiskTiers = DiskTable<std::optional<Tier>>;

// What a volume brings to each disk and server that has any of its first homes.
struct Activity {
  PeriodValues hazards{};  // -ln of the share of each period in which it is idle.
  double wakes_per_second = 0;

  // Adds a volume of which the disk or server has `read_share`.
  void Add(const Activity& volume, double read_share);
};

Activity EstimateActivity(const VolumeModel& volume);

// Both estimates are concave, so they fall as activity is concentrated.
class LayoutCost {
 public:
  explicit LayoutCost(const ClusterModel& model);

  // `read_density` is the run's share of the volume's reads over its share of the bytes. See
  // EstimateStallRate for `stall_rate`.
  Tier SelectTier(const VolumeModel& volume, const Activity& activity, double stall_rate,
                  double read_density, std::optional<Tier> previous_tier) const;
  // Above standby.
  double EstimateDiskWatts(const DiskModel& disk, const Activity& activity,
                           double stall_rate) const;
  // The standby watts of the servers with first homes, and of those that complete the shed reserve.
  double EstimateServerWatts(const std::map<NodeId, Activity>& activities) const;

 private:
  const ClusterModel& model_;
  double disks_per_server_ = 0;
  PeriodValues period_shares_{};
  PeriodValues stall_prices_{};
};

}  // namespace spindown
