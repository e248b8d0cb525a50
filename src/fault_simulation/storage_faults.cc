#include "fault_simulation/storage_faults.h"

#include <algorithm>
#include <functional>

#include "controller/volumes/volume_status.h"
#include "fault_simulation/disk_contents.h"

namespace spindown::fault_simulation {
namespace {

// Returns either a suffix of `ranges`, or scattered blocks of them.
std::vector<ByteRange> DrawFileParts(Random& random, const std::vector<ByteRange>& ranges) {
  if (random.DrawBernoulli(0.3)) {
    return {ranges.begin() + random.DrawBelow(ranges.size()), ranges.end()};
  }
  const uint64_t block_size = DrawChoice(random, {kSectorSize, 4 * kKiB, 64 * kKiB});
  const double probability = DrawChoice(random, {0.05, 0.3, 0.7});
  std::vector<ByteRange> blocks;
  uint64_t offset = 0;
  for (const ByteRange range : ranges) {
    offset = std::max(offset, AlignDown(range.offset, block_size));
    for (; offset < range.end(); offset += block_size) {
      if (random.DrawBernoulli(probability)) blocks.push_back({offset, block_size});
    }
  }
  return blocks;
}

// True if `node` has rejoined after its boot `damaged_boot_id`, and no volume lacks a copy.
bool ReportsAllCopies(const Leader* leader, NodeId node, BootId damaged_boot_id) {
  if (leader == nullptr) return false;
  const ClusterState& cluster = leader->cluster();
  const auto entry = cluster.nodes().find(node);
  if (entry == cluster.nodes().end() ||
      entry->second.lifecycle.heartbeat_boot_id() <= damaged_boot_id) {
    return false;
  }
  return std::ranges::all_of(cluster.volumes(), [&](const auto& volume) {
    const VolumeStatus status = GetVolumeStatus(leader->view(), volume.second);
    return status.condition != VolumeCondition::kRecovering &&
           status.redundancy == volume.second.record().replica_count;
  });
}

bool ReportsSingleRackData(const Leader& leader) {
  return std::ranges::any_of(leader.cluster().volumes(), [&](const auto& volume) {
    const VolumeStatus status = GetVolumeStatus(leader.view(), volume.second);
    return status.single_rack_home_bytes > 0 || status.single_rack_record_count > 0;
  });
}

// Calls `change` with the storage of the damaged machine while that is off.
void ChangeStorage(FaultState& state, const std::function<void(VirtualStorage&)>& change) {
  SimulatedServer& server = state.GetDamagedServer();
  const bool was_powered = server.IsPowered();
  if (was_powered) server.power().Reset(ResetType::kForceOff);
  change(server.storage());
  RecordStorageChange(state.context, server);
  if (was_powered) state.PowerOn(server);
}

Task<> FlipBits(FaultState& state) {
  state.context.loss_acceptances.clear();
  state.context.has_latent_damage = true;
  VirtualStorage& storage = state.GetDamagedServer().storage();
  const std::vector<std::string> names = storage.ListFiles();
  for (int count = DrawChoice(state.random, {1, 10, 100}); count > 0 && !names.empty(); --count) {
    storage.FlipRandomBit(names[state.random.DrawBelow(names.size())]);
  }
  co_return;
}

Task<> ZeroFileRange(FaultState& state) {
  state.context.loss_acceptances.clear();
  state.context.has_latent_damage = true;
  VirtualStorage& storage = state.GetDamagedServer().storage();
  VirtualStorage::Snapshot snapshot = storage.TakeSnapshot();
  for (auto& [name, contents] : snapshot) {
    const std::vector<ByteRange> ranges = contents.ListStoredRanges();
    if (ranges.empty()) continue;
    contents.Write(AlignDown(ranges[state.random.DrawBelow(ranges.size())].offset, 4 * kKiB),
                   Payload::FromZeros(DrawChoice(state.random, {4 * kKiB, 64 * kKiB, kMiB})));
  }
  storage.RestoreSnapshot(snapshot);
  co_return;
}

Task<> RollBackDisks(FaultState& state) {
  VirtualStorage::Snapshot snapshot = state.GetDamagedServer().storage().TakeSnapshot();
  const double intact_fraction = DrawChoice(state.random, {0.0, 0.5});
  std::erase_if(snapshot, [&](const auto&) { return state.random.DrawBernoulli(intact_fraction); });
  co_await state.WaitForFaultEnd();
  co_await state.WaitForFaultEnd();
  spdlog::info("roll back {} files", snapshot.size());
  ChangeStorage(state, [&](VirtualStorage& storage) { storage.RestoreSnapshot(snapshot); });
}

// Lost writes, or a partial restore.
Task<> RollBackSectors(FaultState& state) {
  const VirtualStorage::Snapshot snapshot = state.GetDamagedServer().storage().TakeSnapshot();
  co_await state.WaitForFaultEnd();
  co_await state.WaitForFaultEnd();
  spdlog::info("roll back sectors");
  state.context.has_latent_damage = true;
  const auto roll_back = [&](VirtualStorage& storage) {
    for (const auto& [name, old_contents] : snapshot) {
      SparseContents& contents = storage.GetContents(name);
      for (const ByteRange range : DrawFileParts(state.random, contents.ListStoredRanges())) {
        contents.Write(range.offset, old_contents.Read(range));
      }
    }
  };
  if (state.random.DrawBernoulli(0.5)) {
    ChangeStorage(state, roll_back);
  } else {
    SimulatedServer& server = state.GetDamagedServer();
    roll_back(server.storage());
    RecordStorageChange(state.context, server);
  }
}

Task<> EraseDisks(FaultState& state) {
  const double intact_fraction = DrawChoice(state.random, {0.0, 0.5});
  ChangeStorage(state, [&](VirtualStorage& storage) {
    for (const std::string& name : storage.ListFiles()) {
      if (!state.random.DrawBernoulli(intact_fraction)) storage.EraseFile(name);
    }
  });
  co_return;
}

// The fault model lets another machine follow as soon as `status` shows all copies again.
Task<> EraseMachinesInTurn(FaultState& state) {
  while (state.context.damaged_node == 0) {
    const NodeId node = state.GetDamagedServer().id();
    co_await EraseDisks(state);
    const uint64_t damage_count = state.damage_count;
    const BootId boot_id = state.context.GetMetadata<NodeRecord>(node).boot_id;
    do {
      co_await state.context.clock.SleepFor(100ms);
      // The damage of another fault can be latent, or still to come.
      if (state.is_stopped || state.damage_count != damage_count) co_return;
    } while (!ReportsAllCopies(state.cluster.FindLeader(), node, boot_id));
    state.context.world.probes().RecordHit("fault.damaged_machine_recovered");
    state.context.damaged_node = 0;
    state.context.recovered_nodes.insert(node);
    if (!ReportsSingleRackData(*state.cluster.FindLeader())) state.context.recovered_nodes.clear();
  }
}

Task<> InsertForeignDisk(FaultState& state) {
  VirtualStorage::Snapshot snapshot = state.context.DrawServer().storage().TakeSnapshot();
  std::erase_if(snapshot, [](const auto& file) { return !file.first.starts_with("disk00."); });
  ChangeStorage(state, [&](VirtualStorage& storage) {
    const std::vector<std::string> names = storage.ListFiles();
    std::erase_if(snapshot,
                  [&](const auto& file) { return std::ranges::count(names, file.first) == 0; });
    storage.RestoreSnapshot(snapshot);
  });
  co_return;
}

Task<> FailDisk(FaultState& state) {
  SimulatedServer& server = state.GetDamagedServer();
  const uint32_t index = state.random.DrawBelow(state.cluster.config().node.GetDeviceCount());
  const auto fault =
      DrawChoice<DiskFault>(state.random, {{.is_failed = true},
                                           {.is_spin_up_stuck = true},
                                           {.access_delay = DrawDuration(state.random, 20ms, 5s)}});
  server.SetDiskFault(index, fault);
  if (fault.access_delay == Duration::zero() && state.random.DrawBernoulli(0.5)) co_return;
  co_await state.WaitForFaultEnd();
  server.SetDiskFault(index, {});
}

// The sectors are in the first 2 MiB of either region, where its tables and most of its data are.
Task<> InjectMediumErrors(FaultState& state) {
  SimulatedServer& server = state.GetDamagedServer();
  const uint32_t index = state.random.DrawBelow(state.cluster.config().node.GetDeviceCount());
  const DiskProfile profile = ResolveDeviceProfile(state.cluster.config(), index);
  const RegionLayout region =
      DiskLayout(profile.capacity, profile.log_capacity)
          .GetRegion(DrawChoice(state.random, {RegionKind::kLog, RegionKind::kHomes}),
                     /*has_format2_size=*/false);
  const uint64_t distance = state.random.DrawBelow(DrawChoice(state.random, {64 * kKiB, 2 * kMiB}));
  server.SetDiskFault(index,
                      {.unreadable_range = {region.parts[0].offset + distance,
                                            DrawChoice(state.random, {4 * kKiB, 128 * kKiB})}});
  if (state.random.DrawBernoulli(0.5)) co_return;
  co_await state.WaitForFaultEnd();
  server.SetDiskFault(index, {});
}

Task<> FailHostStorage(FaultState& state) {
  state.context.has_latent_damage = true;
  VirtualStorage& storage = state.GetDamagedServer().storage();
  storage.SetFull(state.random.DrawBernoulli(0.3));
  for (const std::string& name : storage.ListFiles()) {
    storage.SetFaults(name, {.should_fail_reads = state.random.DrawBernoulli(0.2),
                             .should_fail_syncs = state.random.DrawBernoulli(0.3)});
  }
  co_await state.WaitForFaultEnd();
  storage.SetFull(false);
  for (const std::string& name : storage.ListFiles()) storage.SetFaults(name, {});
  // A node that booted meanwhile may have refused to run.
  if (!state.GetDamagedServer().is_running() || state.random.DrawBernoulli(0.5)) {
    ChangeStorage(state, [](VirtualStorage& /*storage*/) {});
  }
}

Task<> DestroyMachine(FaultState& state) {
  state.context.is_machine_destroyed = true;
  state.GetDamagedServer().power().SetMainsPower(false);
  co_return;
}

// As if the file system of the data directory were not mounted during one boot.
Task<> UnmountDirectory(FaultState& state) {
  VirtualStorage::Snapshot files;
  ChangeStorage(state, [&](VirtualStorage& storage) {
    files = storage.TakeSnapshot();
    storage.EraseAllFiles();
  });
  co_await state.WaitForFaultEnd();
  ChangeStorage(state, [&](VirtualStorage& storage) { storage.RestoreSnapshot(files); });
}

Task<> DestroyMachineWhileOff(FaultState& state) {
  SimulationContext& context = state.context;
  while (!state.is_stopped && !context.is_machine_destroyed) {
    SimulatedServer& server = context.DrawServer();
    if ((context.damaged_node == 0 || context.damaged_node == server.id()) && !server.IsPowered() &&
        context.GetMetadata<NodeRecord>(server.id()).power_state == NodePowerState::kOff) {
      context.damaged_node = server.id();
      context.world.probes().RecordHit("fault.off_machine_destroyed");
      server.SetBmcResponsive(state.random.DrawBernoulli(0.5));
      co_await DestroyMachine(state);
    }
    co_await context.clock.SleepFor(500ms);
  }
}

}  // namespace

std::vector<FaultType> ListStorageFaults() {
  return {
      {"fault.flip_bits", FlipBits},
      {"fault.zero_file_range", ZeroFileRange},
      {"fault.roll_back_disks", RollBackDisks},
      {"fault.roll_back_sectors", RollBackSectors},
      {"fault.erase_disks", EraseDisks},
      {"fault.erase_machines_in_turn", EraseMachinesInTurn},
      {"fault.insert_foreign_disk", InsertForeignDisk},
      {"fault.fail_disk", FailDisk},
      {"fault.medium_errors", InjectMediumErrors},
      {"fault.fail_host_storage", FailHostStorage},
      {"fault.unmount_directory", UnmountDirectory},
      {"fault.destroy_machine", DestroyMachine},
      {"fault.destroy_machine_while_off", DestroyMachineWhileOff},
  };
}

}  // namespace spindown::fault_simulation
