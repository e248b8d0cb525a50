#pragma once

// Estimates the watts that a layout of first homes costs. See docs/placement.md.

#include <boost/container/flat_map.hpp>

#include "policy/cluster_model.h"

namespace spindown {

// What a volume brings to each disk and server that has any of its first homes. It is additive.
struct Activity {
  PeriodValues hazards{};  // -ln of the share of each period in which it is idle.
  double wakes_per_second = 0;
};

Activity EstimateActivity(const ClusterModel& model, const VolumeModel& volume,
                          const StallRisk& risk);

struct RunCost {
  VolumeId volume = 0;
  uint64_t size = 0;
  Activity activity;  // Of its volume.
  double stall_rate = 0;
  double load = 0;  // As a share of the read rate that a disk sustains.
};

// The totals of the runs on one disk or server.
class Occupancy {
 public:
  void AddRun(const RunCost& run);
  void RemoveRun(const RunCost& run);

  uint64_t GetVolumeSize(VolumeId volume) const;
  // Returns the activity once the volume of `run` is present.
  Activity GetActivityWith(const RunCost& run) const;
  bool is_empty() const { return volume_sizes_.empty(); }
  const Activity& activity() const { return activity_; }
  double stall_rate() const { return stall_rate_; }
  double load() const { return load_; }

 private:
  boost::container::flat_map<VolumeId, uint64_t> volume_sizes_;
  Activity activity_;
  double stall_rate_ = 0;
  double load_ = 0;
};

// Both estimates are concave, so they fall as activity is concentrated.
class LayoutCost {
 public:
  explicit LayoutCost(const ClusterModel& model);

  bool IsReserveEverShort() const {
    return std::ranges::max(reserve_shortages_) > kParameters.migration.min_reserve_shortage;
  }
  // Above standby.
  double EstimateDiskWatts(const DiskModel& disk, const Activity& activity,
                           double stall_rate) const;
  // Of keeping `node` powered, and of the server that replaces it in the shed reserve.
  double EstimateNodeWatts(const NodeModel& node, const Activity& activity) const;

 private:
  const ClusterModel& model_;
  PeriodValues period_shares_{};
  PeriodValues stall_prices_{};
  PeriodValues reserve_shortages_{};
};

}  // namespace spindown
