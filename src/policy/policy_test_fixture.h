#pragma once

#include <gmock/gmock.h>

#include <algorithm>
#include <set>

#include "policy/placement/placer.h"
#include "policy/power_policy.h"

namespace spindown {

// Runs a policy against a cluster that follows each plan within one step.
class PolicyFixture : public testing::Test {
 protected:
  static constexpr Duration kStep = 5s;
  static constexpr uint64_t kHomeCapacity = 796 * kGiB;

  // Tests place volumes by filling servers.
  PolicyFixture() { config_.policy.reserves_repair_space = false; }

  void StartCluster(uint32_t node_count, uint32_t disk_count) {
    policy_ = MakePowerPolicy(config_);
    for (NodeId id = 1; id <= node_count; ++id) {
      cluster_.nodes[id] = {.record = {.id = id,
                                       .bmc_url = "bmc",
                                       .disk_count = disk_count,
                                       .home_capacity = kHomeCapacity},
                            .disks = std::vector<DiskReport>(disk_count)};
    }
  }

  VolumeId CreateVolume(uint64_t size, VolumeClass volume_class = VolumeClass::kStandard) {
    VolumeRecord record = {.id = static_cast<VolumeId>(cluster_.volumes.size() + 1),
                           .size = size,
                           .volume_class = volume_class};
    record.runs = MakeRunPlacer(config_, cluster_, plan_)(record).value();
    cluster_.volumes[record.id].record = record;
    return record.id;
  }

  void RunFor(Duration duration) {
    for (; duration > 0s; duration -= kStep) {
      cluster_.time += kStep;
      cluster_.wall_time += kStep;
      for (const auto& [id, rate] : read_rates_) RecordReads(id, rate * (kStep / 1s));
      plan_ = policy_->UpdatePlan(cluster_);
      for (auto& [id, volume] : cluster_.volumes) volume.manager = plan_.volumes.at(id).manager;
      FollowNodePlans();
    }
  }

  void FollowNodePlans() {
    for (auto& [id, node] : cluster_.nodes) FollowPlan(plan_.nodes.at(id), node);
  }

  // Returns the number of moves.
  size_t ApplyMoves(const std::vector<DiskId>& lost_disks = {}) {
    const std::vector<HomeMove> moves = policy_->PlanMoves(cluster_, lost_disks);
    for (const HomeMove& move : moves) {
      VolumeObservation& volume = cluster_.volumes.at(move.volume);
      EXPECT_TRUE(ApplyMove(volume.record.GetMutable(), move));
      ++volume.change_count;
    }
    return moves.size();
  }

  void RecordReads(VolumeId id, uint64_t count) {
    VolumeCounters& counters = cluster_.volumes.at(id).report.GetMutable().counters;
    counters.read_count += count;
    counters.home_read_count += count;
    if (IsSpinning(GetDisk(GetHome(id, 0)).state)) return;
    counters.stalled_read_count += count;
    counters.slow_read_count += count;
  }

  DiskId GetHome(VolumeId id, size_t gear) const {
    return cluster_.volumes.at(id).record->runs.front().disks.at(gear);
  }
  DiskReport& GetDisk(DiskId id) { return cluster_.nodes.at(id.node).disks.at(id.index); }
  bool IsPowered(NodeId id) const { return plan_.nodes.at(id).should_be_powered; }
  VolumePowerState GetState(VolumeId id) const { return plan_.volumes.at(id).power_state; }

  size_t CountPoweredNodes() const {
    return std::ranges::count_if(plan_.nodes,
                                 [](const auto& entry) { return entry.second.should_be_powered; });
  }

  size_t CountSpinningDisks() const {
    size_t count = 0;
    for (const auto& [id, node] : cluster_.nodes) {
      count += std::ranges::count_if(node.disks, IsSpinning, &DiskReport::state);
    }
    return count;
  }

  std::set<DiskId> ListDisks(VolumeId id, size_t gear) const {
    std::set<DiskId> disks;
    for (const RunPlacement& run : cluster_.volumes.at(id).record->runs) {
      disks.insert(run.disks.at(gear));
    }
    return disks;
  }

  Config config_;
  ClusterObservation cluster_;
  std::unique_ptr<PowerPolicy> policy_;
  PowerPlan plan_;
  std::map<VolumeId, uint64_t> read_rates_;
  bool should_scrub_ = true;  // Powered nodes report their disks as just verified.

 private:
  void FollowPlan(const NodePlan& plan, NodeObservation& node) const {
    if (node.power_state == NodePowerState::kFailed) return;
    node.power_state = plan.should_be_powered ? NodePowerState::kOn : NodePowerState::kOff;
    for (size_t index = 0; index < node.disks.size(); ++index) {
      DiskReport& disk = node.disks[index];
      DiskState state =
          plan.disks[index].directive.idle_timeout ? DiskState::kStandby : DiskState::kIdle;
      if (!plan.should_be_powered) state = DiskState::kOff;
      if (IsSpinning(state) && !IsSpinning(disk.state)) ++disk.spin_up_count;
      disk.state = state;
      if (plan.should_be_powered && should_scrub_) disk.verified_time = cluster_.wall_time;
    }
  }
};

}  // namespace spindown
