#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "policy/placement/placer.h"

namespace spindown {

// The decisions of a ScriptedPolicy. It outlives controllers.
struct PolicyScript {
  std::set<NodeId> off_nodes;
  std::set<NodeId> off_nodes_under_cap;
  // Each is off while the machine cap is at most the mapped value.
  std::map<NodeId, uint32_t> off_nodes_by_machine_cap;
  std::string cap_obstacle;
  bool ignores_commands = false;
  bool has_bulk_writes = false;  // On every disk.
  NodeId preferred_manager = 1;
  std::map<VolumeId, std::string> histories;
  // The VolumeReport::needed_nodes that the last plan has observed.
  std::map<VolumeId, std::vector<NodeId>> observed_needed_nodes;
  std::map<VolumeId, size_t> observed_run_counts;  // Likewise, of the VolumeState.
};

// Places every run on disk 0 of n01 and n02.
class ScriptedPlacer final : public Placer {
 public:
  void UpdateNodes(const ClusterObservation& /*cluster*/, const PowerPlan& /*plan*/) override {}
  void SetVolume(const VolumeRecord& /*record*/, const ObservedState& /*state*/) override {}
  void EraseVolume(VolumeId /*id*/) override {}
  Result<std::vector<RunPlacement>> PlaceRuns(const VolumeRecord& volume) override;
  uint64_t GetUsedSize(DiskId /*disk*/) const override { return 0; }
};

// Moves lost or evacuated homes to n03. A volume sleeps only on command, and disks spin while any
// volume is awake.
class ScriptedPolicy final : public PowerPolicy {
 public:
  explicit ScriptedPolicy(PolicyScript& script) : script_(script) {}

  const PowerPlan& UpdatePlan(const ClusterObservation& cluster) override;
  PowerPlan PreviewCap(const ClusterObservation& cluster, const PowerCap& cap) const override;
  std::vector<HomeMove> PlanMoves(const ClusterObservation& cluster,
                                  const std::vector<DiskId>& lost_disks) override;
  std::string SaveHistory(VolumeId volume) const override { return script_.histories[volume]; }
  void RestoreHistory(VolumeId volume, const std::string& history) override {
    script_.histories[volume] = history;
  }

 private:
  PowerPlan MakePlan(const ClusterObservation& cluster, const std::optional<PowerCap>& cap) const;
  bool ShouldBeOff(NodeId node, const std::optional<PowerCap>& cap) const;

  PolicyScript& script_;
  PowerPlan plan_;
};

}  // namespace spindown
