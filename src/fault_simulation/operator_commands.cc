#include "fault_simulation/operator_commands.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>
#include <set>

#include "base/text.h"
#include "deployment/api_requests.h"
#include "deployment/power_commands.h"
#include "fault_simulation/node_commands.h"
#include "fault_simulation/revert_workload.h"
#include "fault_simulation/simulated_session.h"
#include "metadata/retention_records.h"

namespace spindown::fault_simulation {
namespace {

constexpr Duration kOperatorResponseTime = 3min;
constexpr uint64_t kResizeStep = 36 * kKiB;
constexpr uint64_t kMaxVolumeSize = kMiB;

VolumeRecord DrawVolume(SimulationContext& context) {
  return context.GetMetadata<VolumeRecord>(
      1 + context.random.DrawBelow(context.scenario.volumes.size()));
}

PowerOrigin DrawPowerOrigin(SimulationContext& context) {
  return MakePowerOrigin(context, DrawChoice<std::string>(context.random, {"operator", "ups"}));
}

Task<> SendRequest(SimulationContext& context, ApiRequest request) {
  std::ignore = co_await CallApi(context, std::move(request));
}

Task<> SetVolumeSleeping(SimulationContext& context) {
  const auto make_request = context.random.DrawBernoulli(0.7) ? MakeSleepRequest : MakeWakeRequest;
  return SendRequest(context, make_request(DrawVolume(context).name));
}

Task<> ResizeVolume(SimulationContext& context) {
  const VolumeRecord volume = DrawVolume(context);
  return SendRequest(
      context, MakeResizeRequest(volume.name, std::min(volume.size + kResizeStep, kMaxVolumeSize)));
}

Task<> SetVolumeClass(SimulationContext& context) {
  constexpr auto kClassNames = GetEnumNames(VolumeClass{});
  const std::string volume_class(kClassNames[context.random.DrawBelow(kClassNames.size())]);
  return SendRequest(context, MakeClassChangeRequest(DrawVolume(context).name, volume_class));
}

// A third replica needs a fourth node for the repair of the damaged machine.
Task<> SetReplicaCount(SimulationContext& context) {
  const bool allows_three = context.scenario.cluster.node_count > 3;
  const uint32_t count = allows_three ? DrawChoice(context.random, {2U, 3U}) : 2;
  return SendRequest(context, MakeReplicaChangeRequest(DrawVolume(context).name, count));
}

Task<> SetLimits(SimulationContext& context) {
  const auto iops = DrawChoice<uint64_t>(context.random, {0, 100, 1000});
  const auto bandwidth = DrawChoice<uint64_t>(context.random, {0, kMiB});
  return SendRequest(context, MakeLimitRequest(DrawVolume(context).name, iops, bandwidth));
}

Task<> GrantOrRevokeAccess(SimulationContext& context) {
  const auto make_request =
      context.random.DrawBernoulli(0.5) ? MakeGrantRequest : MakeRevocationRequest;
  return SendRequest(context, make_request(DrawVolume(context).name, "client"));
}

Task<> CreateOrDeleteVolume(SimulationContext& context) {
  const VolumeRecord last = context.ListMetadata<VolumeRecord>().back();
  const bool has_flag = context.random.DrawBernoulli(0.5);
  const bool should_delete = last.id > context.scenario.volumes.size() &&
                             !last.name.starts_with(RevertWorkload::kNamePrefix);
  if (should_delete && has_flag) context.fenceable_names.insert(last.name);
  return SendRequest(
      context, should_delete ? MakeVolumeDeletionRequest(last.name, /*is_forced=*/has_flag)
                             : MakeVolumeCreationRequest("temporary", kResizeStep,
                                                         {.should_return_immediately = has_flag}));
}

Task<> SetCap(SimulationContext& context) {
  Random& random = context.random;
  const uint32_t machine_count = 1 + random.DrawBelow(context.cluster.servers().size());
  const double watts = machine_count * context.cluster.config().node.boot_watts;
  auto arguments = DrawChoice<CapArguments>(
      random, {{.shed_percent = 30}, {.max_machines = machine_count}, {.max_watts = watts}});
  arguments.is_soft = random.DrawBernoulli(0.2);
  arguments.is_dry_run = random.DrawBernoulli(0.05);
  if (random.DrawBernoulli(0.5)) {
    arguments.expiry_seconds = ToSeconds(DrawDuration(random, 1s, 2min));
  }
  return SendRequest(context, MakeCapRequest(DrawPowerOrigin(context), arguments));
}

Task<> RestorePower(SimulationContext& context) {
  const PowerRestoreArguments arguments{.is_for_all_sources = context.random.DrawBernoulli(0.7)};
  SimulatedSession session(context);
  std::ignore = co_await RunPowerRestore(session, DrawPowerOrigin(context), arguments);
}

Task<> StartEmergency(SimulationContext& context) {
  context.is_emergency_possible = true;
  const double deadline_seconds = ToSeconds(DrawDuration(context.random, 5s, 2min));
  SimulatedSession session(context);
  std::ignore = co_await RunPowerEmergency(session, DrawPowerOrigin(context), deadline_seconds);
}

// It may give up only outdated homes of the damaged machine, in its current boot. The consent
// ends when the command succeeds, fails or is cancelled, or with the next change of the storage.
Task<> AcceptLoss(SimulationContext& context) {
  const VolumeRecord volume = DrawVolume(context);
  const auto node = context.GetMetadata<NodeRecord>(context.damaged_node);
  const TimePoint start_time = context.clock.GetTime();
  context.loss_acceptances[start_time] = {volume.id, node.id, node.boot_id};
  const absl::Cleanup end_consent = [&] { context.loss_acceptances.erase(start_time); };
  co_await SendRequest(context,
                       MakeLossAcceptanceRequest(volume.name, /*allows_stale_reads=*/true));
}

Task<> Quiesce(SimulationContext& context) { return SendRequest(context, MakeQuiesceRequest()); }

Task<> AddNode(SimulationContext& context) {
  if (context.MayAddServer()) context.cluster.AddServer();
  co_return;
}

Task<> SetPolicy(SimulationContext& context) {
  return SendRequest(context, MakePolicyRequest(DrawPolicyName(context.random)));
}

// No state of the cluster may crash a view.
Task<> QueryCluster(SimulationContext& context) {
  const std::string volume_target = GetVolumeTarget(DrawVolume(context).name);
  const std::vector<std::string> targets = {"/v1/status",   "/v1/disks",
                                            "/v1/unlisted", "/v1/power/report",
                                            volume_target,  volume_target + "/explanation"};
  for (const std::string& target : targets) co_await SendRequest(context, {.target = target});
}

// The CLI has no such command.
Task<> SetReclaimAll(SimulationContext& context) {
  (co_await context.cluster.WaitForLeader())->SetReclaimAll(context.random.DrawBernoulli(0.5));
}

struct CommandType {
  std::string_view probe_name;
  Task<> (*send)(SimulationContext&);
  double enabled_probability;
};

constexpr auto kCommandTypes = std::to_array<CommandType>({
    {"operator.sleep_or_wake", SetVolumeSleeping, 0.5},
    {"operator.resize", ResizeVolume, 0.2},
    {"operator.set_class", SetVolumeClass, 0.1},
    {"operator.set_replicas", SetReplicaCount, 0.2},
    {"operator.set_limit", SetLimits, 0.1},
    {"operator.grant_or_revoke", GrantOrRevokeAccess, 0.05},
    {"operator.query", QueryCluster, 0.1},
    {"operator.create_or_delete", CreateOrDeleteVolume, 0.2},
    {"operator.cap", SetCap, 0.5},
    {"operator.restore", RestorePower, 0.8},
    {"operator.emergency", StartEmergency, 0.1},
    {"operator.drain", DrainNodes, 0.4},
    {"operator.remove_node", RemoveNodes, 0.3},
    {"operator.retire_disk", ReplaceDisks, 0.3},
    {"operator.cancel_evacuation", CancelRandomEvacuation, 0.4},
    {"operator.declare_destroyed", DeclareDamageDestroyed, 0.3},
    {"operator.reset_node", ResetNode, 0.2},
    {"operator.accept_loss", AcceptLoss, 0.05},
    {"operator.quiesce", Quiesce, 0.1},
    {"operator.add_node", AddNode, 0.15},
    {"operator.policy", SetPolicy, 0.15},
    {"operator.reclaim_all", SetReclaimAll, 0.4},
});

void FindAwaitedMembers(SimulationContext& context, const Leader& leader,
                        const StreamRecord& stream, std::set<StorageUnit>& units) {
  const auto& nodes = leader.observation().nodes;
  for (size_t index = 0; index < stream.members.size(); ++index) {
    const DiskId disk = stream.members[index].disk;
    const StreamMember& partner = stream.members[1 - index];
    if (!context.IsDamaged(disk.node) ||
        context.GetMetadata<NodeRecord>(partner.disk.node).boot_id == partner.boot_id) {
      continue;
    }
    if (context.is_machine_destroyed) {
      context.world.probes().RecordHit("operator.remove_awaited_node");
      units.insert({disk.node});
    } else if (nodes.at(disk.node).disks[disk.index].state == DiskState::kFailed) {
      context.world.probes().RecordHit("operator.replace_awaited_disk");
      units.insert({disk.node, disk.index});
    }
  }
}

// `send` is Task<Result<ApiJson>>().
template <typename Send>
Task<> RetryCommand(SimulationContext& context, Send send) {
  while (true) {
    const Result<ApiJson> result = co_await send();
    // kNotFound: the node has been removed.
    if (result || HasError(result, ErrorCode::kNotFound)) co_return;
    spdlog::info("the command failed: {}", result.error().message);
    co_await context.clock.SleepFor(1s);
  }
}

}  // namespace

Task<> SendOperatorCommands(SimulationContext& context, TaskScope& commands) {
  Random& random = context.random;
  std::vector<CommandType> types;
  std::ranges::copy_if(kCommandTypes, std::back_inserter(types), [&](const CommandType& type) {
    return random.DrawBernoulli(type.enabled_probability);
  });
  const Duration max_interval = context.scenario.fault_phase_duration / 2;
  while (!types.empty()) {
    co_await context.clock.SleepFor(DrawDuration(random, max_interval / 100, max_interval));
    co_await context.cluster.WaitForLeader();
    const CommandType& type = types[random.DrawBelow(types.size())];
    context.world.probes().RecordHit(type.probe_name);
    commands.Spawn(type.send(context));
  }
}

Task<> RestoreCluster(SimulationContext& context) {
  SimulatedSession session(context);
  co_await RetryCommand(context,
                        [&] { return RunPowerRestore(session, MakePowerOrigin(context), {}); });
  for (const NodeRecord& node : context.ListMetadata<NodeRecord>()) {
    std::vector<StorageUnit> units = {{node.id}};
    for (uint32_t index = 0; index < node.disk_count; ++index) {
      if (!IsDestroyed(node, index)) units.push_back({node.id, index});
    }
    for (const StorageUnit unit : units) {
      co_await RetryCommand(context, [&] { return CancelEvacuation(context, unit); });
    }
  }
}

Task<> RemoveDestroyedMachine(SimulationContext& context) {
  for (const NodeId node : context.ListDestroyedNodes()) {
    co_await RetryCommand(context, [&] { return DeclareDestroyed(context, {node}); });
  }
}

Task<> DeclareAwaitedMembersLost(SimulationContext& context) {
  while (true) {
    co_await context.clock.SleepFor(kOperatorResponseTime);
    const Leader* const leader = co_await context.cluster.WaitForLeader();
    std::set<StorageUnit> units;
    for (const VolumeState& volume : context.ListMetadata<VolumeState>()) {
      for (const StreamRecord& stream : volume.streams) {
        if (!stream.end_index) FindAwaitedMembers(context, *leader, stream, units);
      }
    }
    // A cold start waits for a whole rack.
    for (const auto& [id, node] : leader->observation().nodes) {
      if (node.is_missing_witness && context.destroyed_rack_nodes.contains(id)) units.insert({id});
    }
    for (const StorageUnit unit : units) std::ignore = co_await DeclareDestroyed(context, unit);
  }
}

Task<> DiscardUnlistedLogRecords(SimulationContext& context) {
  if (!context.was_store_replaced || context.damaged_node == 0) co_return;
  for (const UnlistedDataRecord& record : context.ListMetadata<UnlistedDataRecord>()) {
    for (const UnlistedData& data : record.entries) {
      if (data.is_home() || data.is_discarded) continue;
      const std::string id = FormatUnlistedId(data.key);
      spdlog::info("discard the unlisted data {}", id);
      co_await SendRequest(context, MakeDiscardRequest(id, /*is_forced=*/false));
    }
  }
}

}  // namespace spindown::fault_simulation
