#include "fault_simulation/operator_commands.h"

#include <algorithm>
#include <array>

#include "fault_simulation/node_commands.h"
#include "metadata/retention_records.h"

namespace spindown::fault_simulation {
namespace {

constexpr Duration kOperatorResponseTime = 3min;
constexpr uint64_t kResizeStep = 36 * kKiB;
constexpr uint64_t kMaxVolumeSize = kMiB;

VolumeId DrawVolume(SimulationContext& context) {
  return 1 + context.random.DrawBelow(context.scenario.volumes.size());
}

Task<> SetVolumeSleeping(SimulationContext& context, Leader& leader) {
  const VolumeId volume = DrawVolume(context);
  std::ignore = co_await leader.SetVolumeSleeping(volume, context.random.DrawBernoulli(0.7));
}

Task<> ResizeVolume(SimulationContext& context, Leader& leader) {
  const auto volume = context.GetMetadata<VolumeRecord>(DrawVolume(context));
  std::ignore = co_await leader.UpdateVolume(
      volume.id, {.size = std::min(volume.size + kResizeStep, kMaxVolumeSize)});
}

Task<> CreateOrDeleteVolume(SimulationContext& context, Leader& leader) {
  const VolumeId last_id = context.ListMetadata<VolumeRecord>().back().id;
  if (last_id > context.scenario.volumes.size()) {
    std::ignore = co_await leader.DeleteVolume(last_id);
  } else {
    std::ignore = co_await leader.CreateVolume({.name = "temporary", .size = kResizeStep});
  }
}

Task<> SetCap(SimulationContext& context, Leader& leader) {
  Random& random = context.random;
  const uint32_t machine_count = 1 + random.DrawBelow(context.cluster.servers().size());
  const double watts = machine_count * context.cluster.config().node.boot_watts;
  auto request = DrawChoice<CapRequest>(random, {{.shed_percent = 30},
                                                 {.cap = {.max_machine_count = machine_count}},
                                                 {.cap = {.max_watts = watts}}});
  request.cap.is_soft = random.DrawBernoulli(0.2);
  if (random.DrawBernoulli(0.5)) request.expires_after = DrawDuration(random, 1s, 2min);
  std::ignore = co_await leader.SetCap(request);
}

Task<> RestorePower(SimulationContext& /*context*/, Leader& leader) {
  std::ignore = co_await leader.RestorePower();
}

Task<> StartEmergency(SimulationContext& context, Leader& leader) {
  context.is_emergency_possible = true;
  std::ignore = co_await leader.StartEmergency(DrawDuration(context.random, 5s, 2min));
}

// Without lost records, it must change nothing.
Task<> AcceptLoss(SimulationContext& context, Leader& leader) {
  std::ignore = co_await leader.AcceptVolumeLoss(DrawVolume(context));
}

Task<> Quiesce(SimulationContext& /*context*/, Leader& leader) {
  std::ignore = co_await leader.Quiesce();
}

Task<> AddNode(SimulationContext& context, Leader& /*leader*/) {
  if (context.cluster.servers().size() < kMaxServerCount) context.cluster.AddServer();
  co_return;
}

Task<> SetPolicy(SimulationContext& context, Leader& leader) {
  std::ignore = co_await leader.SetPolicy(DrawPolicyName(context.random));
}

Task<> SetReclaimAll(SimulationContext& context, Leader& leader) {
  leader.SetReclaimAll(context.random.DrawBernoulli(0.5));
  co_return;
}

struct CommandType {
  std::string_view probe_name;
  Task<> (*send)(SimulationContext&, Leader&);
  double enabled_probability;
};

constexpr auto kCommandTypes = std::to_array<CommandType>({
    {"operator.sleep_or_wake", SetVolumeSleeping, 0.5},
    {"operator.resize", ResizeVolume, 0.2},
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

void DeclareAwaitedMemberLost(SimulationContext& context, Leader& leader,
                              const StreamRecord& stream) {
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
      leader.DeclareDestroyed({disk.node});
    } else if (nodes.at(disk.node).disks[disk.index].state == DiskState::kFailed) {
      context.world.probes().RecordHit("operator.replace_awaited_disk");
      leader.DeclareDestroyed({disk.node, disk.index});
    }
  }
}

// `send` is Future<Result<T>>(Leader&), or returns such a Task.
template <typename Send>
Task<> RetryCommand(SimulationContext& context, Send send) {
  while (true) {
    Leader* leader = co_await context.cluster.WaitForLeader();
    const auto result = co_await send(*leader);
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
    Leader* leader = co_await context.cluster.WaitForLeader();
    const CommandType& type = types[random.DrawBelow(types.size())];
    context.world.probes().RecordHit(type.probe_name);
    commands.Spawn(type.send(context, *leader));
  }
}

Task<> RestoreCluster(SimulationContext& context) {
  co_await RetryCommand(context, [](Leader& leader) { return leader.RestorePower(); });
  for (const NodeRecord& node : context.ListMetadata<NodeRecord>()) {
    std::vector<StorageUnit> units = {{node.id}};
    for (uint32_t index = 0; index < node.disk_count; ++index) {
      if (!IsDestroyed(node, index)) units.push_back({node.id, index});
    }
    for (const StorageUnit unit : units) {
      co_await RetryCommand(
          context, [&](Leader& leader) { return CancelEvacuation(context, leader, unit); });
    }
  }
}

Task<> RemoveDestroyedMachine(SimulationContext& context) {
  for (const NodeId node : context.ListDestroyedNodes()) {
    co_await RetryCommand(context, [&](Leader& leader) { return leader.DeclareDestroyed({node}); });
  }
}

Task<> DeclareAwaitedMembersLost(SimulationContext& context) {
  while (true) {
    co_await context.clock.SleepFor(kOperatorResponseTime);
    Leader* leader = co_await context.cluster.WaitForLeader();
    for (const VolumeState& volume : context.ListMetadata<VolumeState>()) {
      for (const StreamRecord& stream : volume.streams) {
        if (!stream.end_index) DeclareAwaitedMemberLost(context, *leader, stream);
      }
    }
  }
}

Task<> DiscardUnlistedLogRecords(SimulationContext& context) {
  if (!context.was_store_replaced || context.damaged_node == 0) co_return;
  for (const UnlistedDataRecord& record : context.ListMetadata<UnlistedDataRecord>()) {
    for (const UnlistedData& data : record.entries) {
      if (data.is_home() || data.is_discarded) continue;
      const std::string id = FormatUnlistedId(data.key);
      spdlog::info("discard the unlisted data {}", id);
      Leader* const leader = co_await context.cluster.WaitForLeader();
      std::ignore = co_await leader->DiscardUnlistedVolume(id);
    }
  }
}

}  // namespace spindown::fault_simulation
