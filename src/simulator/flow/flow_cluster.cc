#include "simulator/flow/flow_cluster.h"

#include <ranges>

#include "simulator/flow/flow_parameters.h"

namespace spindown::flow {
namespace {

constexpr size_t kBatchSize = 128;
constexpr Duration kMaxStreamStoreDelay = 1h;
constexpr Duration kMaxQuietReportDelay = 10min;
// The volumes that defer nothing in a step must cover every log group.
constexpr size_t kMinVolumesPerStep = 100;

}  // namespace

FlowCluster::FlowCluster(const Config& config, uint32_t node_count, Clock& clock, uint64_t seed,
                         size_t max_thread_count)
    : context_(config, node_count, clock, seed),
      view_versions_(node_count + 1),
      threads_(max_thread_count),
      tallies_(threads_.thread_count(), LoadTally(context_.disks, context_.hosts.size())) {}

void FlowCluster::DeferMinorChanges(Duration step_duration) {
  const auto get_period = [&](Duration max_delay) {
    return std::clamp<size_t>(volumes_.size() / kMinVolumesPerStep, 1, max_delay / step_duration);
  };
  context_.stream_store_period = get_period(kMaxStreamStoreDelay);
  context_.quiet_report_period = get_period(kMaxQuietReportDelay);
}

void FlowCluster::SetNodeDevices(NodeId node, SimulatedDisks* disks) {
  for (FlowDisk& disk : GetDisks(node)) disk.SetDevice(disks);
}

void FlowCluster::ApplyViews(const HeartbeatResponse& response) {
  const ControlVersion version = response.view_cursor.value_or(response.version);
  for (const NodeView& view : response.changed_nodes) {
    if (version <= view_versions_.at(view.id)) continue;
    view_versions_[view.id] = version;
    context_.hosts[view.id].is_draining = view.power_state == NodePowerState::kDraining;
    for (FlowDisk& disk : GetDisks(view.id)) disk.ApplyView(view);
  }
}

FlowVolume& FlowCluster::GetVolume(VolumeId id) {
  if (id >= volumes_.size()) volumes_.resize(id + 1);
  if (!volumes_[id]) volumes_[id] = std::make_unique<FlowVolume>(context_, *metadata_, id);
  return *volumes_[id];
}

void FlowCluster::RunPhases(
    absl::FunctionRef<bool(VolumeId, FlowVolume&, LoadTally&)> run_parallel_phase,
    absl::FunctionRef<void(FlowVolume&, LoadTally&)> run_serial_phase) {
  std::vector<uint8_t> needs_serial_phase(volumes_.size());
  threads_.RunLoop(volumes_.size(), kBatchSize, [&](size_t id, size_t thread_index) {
    needs_serial_phase[id] =
        volumes_[id] && run_parallel_phase(id, *volumes_[id], tallies_[thread_index]) ? 1 : 0;
  });
  // The first volumes get the free time of the disks, so each step starts elsewhere.
  const size_t first_id = context_.random.DrawBelow(volumes_.size());
  for (const auto ids :
       {std::views::iota(first_id, volumes_.size()), std::views::iota(0UL, first_id)}) {
    for (const size_t id : ids) {
      if (needs_serial_phase[id] != 0) run_serial_phase(*volumes_[id], tallies_.front());
    }
  }
}

void FlowCluster::ApplyTallies() {
  const NodeConfig& config = context_.config.node;
  const double cache_size = std::min(static_cast<double>(config.cache_size),
                                     kCacheMemoryShare * static_cast<double>(config.memory_size));
  threads_.RunLoop(context_.hosts.size(), kBatchSize / 8, [&](size_t node, size_t /*thread*/) {
    uint64_t miss_count = 0;
    for (LoadTally& tally : tallies_) {
      miss_count += std::exchange(tally.GetMissCount(node), 0);
      if (node == 0) continue;
      for (FlowDisk& disk : GetDisks(node)) disk.AddLoad(std::exchange(tally.GetLoad(disk), {}));
    }
    context_.hosts[node].cache_turnover +=
        static_cast<double>(miss_count) * kMissSize / std::max(cache_size, 1.0);
  });
}

void FlowCluster::RunStep(Duration duration, uint32_t max_queue_depth,
                          absl::FunctionRef<RequestCounts(VolumeId)> get_requests) {
  const double seconds = ToSeconds(duration);
  context_.step_time = context_.clock.GetTime();
  ++context_.step_count;
  for (FlowHost& host : context_.hosts) host.paced_relog_size = kPacedRelogBytesPerSecond * seconds;
  for (FlowDisk& disk : context_.disks) disk.BeginStep(seconds);
  RunPhases(
      [&](VolumeId id, FlowVolume& volume, LoadTally& tally) {
        return volume.ServeRequests(get_requests(id), max_queue_depth, tally);
      },
      &FlowVolume::UpdateHomes);
  RunPhases(
      [](VolumeId /*id*/, FlowVolume& volume, LoadTally& /*tally*/) { return volume.FreeLogs(); },
      &FlowVolume::Relog);
  ApplyTallies();
  RunPhases(
      [](VolumeId /*id*/, FlowVolume& volume, LoadTally& tally) { return volume.EndStep(tally); },
      [](FlowVolume& volume, LoadTally& /*tally*/) { volume.CommitState(); });
  ApplyTallies();
  const WallTime now = context_.clock.GetWallTime();
  for (FlowDisk& disk : context_.disks) disk.EndStep(seconds, now);
  step_ended_.NotifyAll();
}

uint64_t FlowCluster::SumScrubbedSizes() const {
  double size = 0;
  for (const FlowDisk& disk : context_.disks) size += disk.scrubbed_size();
  return static_cast<uint64_t>(size);
}

}  // namespace spindown::flow
