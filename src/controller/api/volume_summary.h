#pragma once

#include <array>
#include <optional>
#include <set>
#include <tuple>
#include <vector>

#include "controller/api/capacity.h"
#include "controller/controller.h"
#include "controller/volumes/volume_status.h"
#include "policy/tables.h"

namespace spindown {

// The totals of all volumes, for the status, the alerts and the metrics.
struct VolumeSummary {
  static constexpr size_t kMaxListedCount = 2500;

  void CountVolume(VolumeCondition condition);  // Suffices for a healthy volume.
  // Returns the urgency of the volume, which is 0 if it needs no attention.
  int AddVolume(const VolumeEntry& volume, const VolumeStatus& status);
  // Call it after the last AddVolume.
  void SortUrgentVolumes();
  std::set<VolumeId> ListUrgentVolumes(size_t max_count) const;

  size_t volume_count = 0;
  std::array<uint32_t, GetEnumNames(VolumeCondition{}).size()> condition_counts{};
  uint32_t waiting_count = 0;    // Blocked or recovering.
  uint32_t unhealthy_count = 0;  // Blocked, degraded, or with data in one rack.
  uint32_t lost_record_count = 0;
  uint64_t offloaded_bytes = 0;
  struct {
    uint32_t degraded_count = 0;
    uint32_t migrating_count = 0;
    uint64_t remaining_bytes = 0;
    uint64_t unplaced_bytes = 0;
  } repair;
  struct {
    uint32_t volume_count = 0;
    uint64_t home_bytes = 0;
    uint64_t record_count = 0;
  } single_rack;
  // The volumes that are unhealthy, recovering or being repaired, each after its negated urgency.
  // It has the kMaxListedCount most urgent ones.
  std::vector<std::pair<int, VolumeId>> urgent_volumes;
};

// Builds summaries. In a large cluster it evaluates the homes of a healthy volume again only after
// a change of that volume, or of a node or a disk that it uses.
class VolumeSummarizer {
 public:
  explicit VolumeSummarizer(Controller& controller, size_t min_cached_volume_count = 1000)
      : controller_(controller), min_cached_volume_count_(min_cached_volume_count) {}

  // Fails like ScanVolumes. Calls may overlap.
  Task<Result<VolumeSummary>> SummarizeVolumes();
  // Evaluates the changes every few seconds, so that a request finds few. Never completes.
  Task<> FollowChanges(Clock& clock);
  // As of the end of the last summary, or later.
  const RepairDemands& repair_demands() const { return repair_demands_; }
  // Of the volumes whose homes were evaluated.
  uint64_t evaluation_count() const { return evaluation_count_; }

 private:
  // What the status of a healthy volume depends on, and the generation in which that last changed.
  template <typename Value>
  struct Input {
    Value value{};
    uint64_t generation = 0;
  };
  using ClusterInput = std::tuple<uint64_t, bool, std::optional<TimePoint>>;
  using NodeInput = std::tuple<Revision, NodePowerState, TimePoint>;
  using DiskInput = std::tuple<DiskState, bool>;

  struct HealthyVolume {
    uint64_t change_count = 0;  // See VolumeEntry.
    uint64_t generation = 0;    // In which it was evaluated.
    VolumeCondition condition = VolumeCondition::kActive;
    std::vector<DiskId> disks;  // Of its homes and streams.
  };
  struct CachedVolume {
    Revision record_revision = 0;  // Of `repair_shares`, which `repair_demands_` includes.
    RepairDemands::Shares repair_shares;
    std::optional<HealthyVolume> healthy;
  };

  template <typename Value>
  void SetInput(Input<Value>& input, Value value);
  void ClearVolumes();
  void UpdateInputs(const Leader& leader);
  bool IsCurrent(const VolumeEntry& volume, const HealthyVolume& cached) const;
  void AddVolume(const Leader& leader, const VolumeEntry& volume, VolumeSummary& summary);

  Controller& controller_;
  size_t min_cached_volume_count_;
  uint64_t generation_ = 0;
  uint64_t evaluation_count_ = 0;
  Input<ClusterInput> cluster_input_;
  NodeTable<Input<NodeInput>> node_inputs_;
  DiskTable<Input<DiskInput>> disk_inputs_;
  NodeTable<bool> has_timely_reports_;
  LogFailures log_failures_;  // Of the current slice of a scan.
  uint64_t term_id_ = 0;      // Of both caches.
  VolumeMap<CachedVolume> volumes_;
  RepairDemands repair_demands_;
};

}  // namespace spindown
