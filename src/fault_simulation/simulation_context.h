#pragma once

#include <spdlog/spdlog.h>

#include <map>
#include <set>
#include <string>
#include <vector>

#include "fault_simulation/plan_checker.h"
#include "fault_simulation/scenario.h"
#include "metadata/records.h"

namespace spindown::fault_simulation {

// Of the commands that cancel the evacuation of one StorageUnit.
struct CancellationCounts {
  uint32_t started_count = 0;
  uint32_t ended_count = 0;
};

// A run whose homes may all be in `rack`. With an empty `rack`, it may have a single home.
struct RunExemption {
  VolumeId volume = 0;
  size_t run_index = 0;
  std::string rack;
  auto operator<=>(const RunExemption&) const = default;
};

struct VolumeHome {
  VolumeId volume = 0;
  HomeId id = 0;
  NodeId node = 0;
  auto operator<=>(const VolumeHome&) const = default;
};

// A `volume accept-loss` that started during `boot_id` of the damaged `node`.
struct LossAcceptance {
  VolumeId volume = 0;
  NodeId node = 0;
  BootId boot_id = 0;
  auto operator<=>(const LossAcceptance&) const = default;
};

// What the workload, the fault injectors and the checkers of one seed share.
struct SimulationContext {
  explicit SimulationContext(uint64_t seed) : world(seed) {}

  Duration GetElapsedTime() const { return clock.GetTime().time_since_epoch(); }
  // Bounds the servers that the operator's commands add.
  bool MayAddServer() {
    return cluster.servers().size() < std::max(10U, scenario.cluster.node_count + 2);
  }
  SimulatedServer& DrawServer() {
    return cluster.servers()[random.DrawBelow(cluster.servers().size())];
  }

  // True if a fault may have changed the files of `node`.
  bool HasChangedStorage(NodeId node) const {
    return IsDamaged(node) && (has_latent_damage || storage_change_process_ids.contains(node));
  }

  // Reads the metadata store without delays or faults.
  template <typename Record>
  std::vector<Record> ListMetadata() {
    std::vector<Record> records;
    for (const KeyValue& entry : cluster.metadata().List(std::string(Record::kKeyPrefix))) {
      records.push_back(DecodeRecord<Record>(entry).value().record);
    }
    return records;
  }
  // Returns a default record if there is none.
  template <typename Record>
  Record GetMetadata(uint32_t id) {
    const auto stored = DecodeRecord<Record>(cluster.metadata().Get(MakeKey<Record>(id)));
    return stored ? stored->record : Record();
  }

  // True for the damaged machine, and for each machine of a destroyed rack.
  bool IsDamaged(NodeId node) const {
    return node == damaged_node || destroyed_rack_nodes.contains(node);
  }
  std::set<NodeId> ListDestroyedNodes() const {
    if (!is_machine_destroyed) return {};
    return destroyed_rack_nodes.empty() ? std::set{damaged_node} : destroyed_rack_nodes;
  }

  // Ends the simulation after the current event. Only the first violation is kept.
  template <typename... Arguments>
  void ReportViolation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (!violation.empty()) return;
    violation =
        fmt::format("{} (at {:.6f} s)", fmt::format(format, std::forward<Arguments>(arguments)...),
                    ToSeconds(GetElapsedTime()));
  }

  SimulatedClusterOptions MakeClusterOptions() {
    SimulatedClusterOptions options = scenario.cluster;
    if (!scenario.checks_plans) return options;
    options.make_policy = [this](const Config& config) {
      return MakeCheckedPolicy(config, {[this] { return cluster.ListLeaders(); },
                                        [this](std::string text) { ReportViolation("{}", text); }});
    };
    return options;
  }

  VirtualWorld world;
  Clock& clock = world.clock();
  Random random{world.random()()};
  const Scenario scenario = DrawScenario(random);
  // The one machine whose disks the fault model lets fail. 0 until the first such fault.
  NodeId damaged_node = 0;
  bool is_machine_destroyed = false;      // The damaged machine never returns.
  std::set<NodeId> destroyed_rack_nodes;  // Set if its whole rack was destroyed with it.
  // Earlier damaged machines. Each counts as a copy in its rack until no data is in one rack.
  std::set<NodeId> recovered_nodes;
  bool has_latent_damage = false;  // Set by a fault that a boot need not detect.
  // For each server: its start count when its files were last erased or replaced.
  std::map<NodeId, uint32_t> storage_change_process_ids;
  // Erased with their data, and stored as readable ever since.
  std::set<VolumeHome> erased_homes;
  // The running commands that started after the last change of the storage, by start time.
  std::map<TimePoint, LossAcceptance> loss_acceptances;
  // Only these volume names may have been fenced by a deletion: one entry for each forced deletion,
  // and for each connection that may have stayed listed.
  std::multiset<std::string> fenceable_names;
  // The racks that have ever been allowed to hold all copies of some data. RackChecker maintains
  // it.
  std::set<std::string> relaxed_racks;
  // Likewise. Each lasts from a justified placement until the run has its copies again.
  std::set<RunExemption> run_exemptions;
  bool was_store_replaced = false;  // Likewise. A backup can hold an obsolete relaxation.
  // Set once a forced shutdown has been requested, to which promise P3 does not apply.
  bool is_emergency_possible = false;
  bool is_metadata_rolled_back = false;  // Nodes must then refuse to run.
  std::map<StorageUnit, CancellationCounts> cancellations;
  std::map<NodeId, NodeAction> requested_resets;  // The restarts and power cuts in progress.
  std::string violation;
  SimulatedCluster cluster{world, MakeClusterOptions()};
};

}  // namespace spindown::fault_simulation
