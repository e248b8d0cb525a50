#include "policy/cluster_model.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <set>

#include "policy/forecast/queue_model.h"

#include "metadata/copy_rule.h"

namespace spindown {
namespace {

constexpr double kUrgentBacklogFraction = 0.6;

PolicyKind GetPolicyKind(std::string_view name) {
  if (name == "always-on") return PolicyKind::kAlwaysOn;
  if (name == "idle-timeout") return PolicyKind::kIdleTimeout;
  return name == "offload" ? PolicyKind::kOffload : PolicyKind::kAdaptive;
}

void UpdateNode(const NodeObservation& observed, NodeModel& node) {
  const NodeRecord& record = observed.record;
  node.id = record.id;
  node.allows_same_rack_logs = record.allows_same_rack_logs;
  node.power_state = observed.power_state;
  node.can_power_off = observed.has_power_control();
  node.is_usable = !record.is_removed && observed.power_state != NodePowerState::kFailed &&
                   (!record.off_state.is_lost || observed.is_check_due) &&
                   (node.can_power_off || observed.power_state != NodePowerState::kOff);
  node.is_member = !record.is_removed || record.is_removal_pending;
  node.is_evacuating = record.is_evacuating;
  node.is_restart_pending = IsRestartPending(record);
  node.boot_id = record.boot_id;
  node.unplanned_boot_id = record.unplanned_boot_id;
  node.disks.resize(record.disk_count);
  for (uint32_t index = 0; index < record.disk_count; ++index) {
    DiskModel& disk = node.disks[index];
    disk.id = {record.id, index};
    disk.report = observed.disks.at(index);
    disk.is_usable = node.is_usable && disk.report.state != DiskState::kFailed;
    disk.is_destroyed = IsDestroyed(record, index);
    disk.is_retired = absl::c_linear_search(record.retired_disks, index);
  }
}

void MarkDownRacks(const FailureDomainMap& domains, std::vector<NodeModel>& nodes) {
  std::set<FailureDomain> down_racks;
  for (const NodeModel& node : nodes) {
    if (node.power_state == NodePowerState::kFailed && domains.IsInRack(node.id)) {
      down_racks.insert(domains.GetDomain(node.id));
    }
  }
  for (const NodeModel& node : nodes) {
    if (node.is_running_or_draining()) down_racks.erase(domains.GetDomain(node.id));
  }
  for (NodeModel& node : nodes) node.is_rack_down = down_racks.contains(domains.GetDomain(node.id));
}

// After a change of controller, a volume that was sleeping keeps sleeping.
void InitializeVolume(const ClusterModel& model, VolumeModel& volume) {
  volume.counters = volume.observation->report.counters;
  if (!volume.history.is_restored() || model.CountSpinningDisks(volume) > 0) return;
  volume.power_state = VolumePowerState::kSleeping;
  volume.stall_decision = StallDecision::kWithinBudget;
}

void ResetNode(const ClusterModel& model, NodeModel& node) {
  node.age += model.elapsed;
  node.has_streams = false;
  node.has_undrainable_streams = false;
  node.resident_size = 0;
  node.manager_count = 0;
  node.waiting_request_count = 0;
  node.demand = node.is_restart_pending ? NodeDemand::kReserve : NodeDemand::kNone;
  node.reserve_cause = EnergyCause::kStandby;
  node.is_capped = false;
  node.is_power_off_deferred = false;
  for (DiskModel& disk : node.disks) {
    disk.has_homes = false;
    disk.pending_bytes = 0;
    disk.pending_age = {};
    disk.is_backlog_urgent = false;
    disk.has_busy_volume = false;
    disk.read_rate = 0;
    disk.is_read_preferred = false;
    disk.was_needed_for_homes = std::exchange(disk.is_needed_for_homes, false);
    disk.is_log_member = false;
    disk.is_needed_for_log = false;
    disk.cause.reset();
    disk.has_steady_volume = false;
    disk.is_copying = false;
    disk.has_sleep_command = false;
    disk.should_reclaim_eagerly = false;
  }
}

void ObserveCounters(const ClusterModel& model, VolumeModel& volume, StallBudget::Sample& total) {
  const VolumeCounters previous =
      std::exchange(volume.counters, volume.observation->report.counters);
  const auto get_increment = [&](uint64_t VolumeCounters::* counter) {
    return GetCounterIncrement(previous.*counter, volume.counters.*counter);
  };
  const uint64_t read_count = get_increment(&VolumeCounters::read_count);
  const uint64_t home_read_count = get_increment(&VolumeCounters::home_read_count);
  const uint64_t slow_count = get_increment(&VolumeCounters::slow_read_count);
  const uint64_t stalled_count = get_increment(&VolumeCounters::stalled_read_count);

  volume.age += model.elapsed;
  volume.history.Observe(
      {model.wall_time, model.elapsed, read_count, home_read_count, stalled_count});
  volume.read_rate.AddSample(read_count, model.elapsed);
  volume.home_read_rate.AddSample(home_read_count, model.elapsed);
  const uint64_t write_count = get_increment(&VolumeCounters::write_count);
  volume.write_rate.AddSample(write_count, model.elapsed);
  volume.recent_write_rate.AddSample(write_count, model.elapsed);
  const uint64_t written_bytes = get_increment(&VolumeCounters::written_bytes);
  volume.written_byte_rate.AddSample(written_bytes, model.elapsed);
  volume.recent_written_byte_rate.AddSample(written_bytes, model.elapsed);
  volume.queued_slow_read_rate.AddSample(slow_count - std::min(slow_count, stalled_count),
                                         model.elapsed);
  if (stalled_count > 0) volume.last_stall_time = model.time;

  total.read_count += read_count;
  total.slow_read_count += slow_count;
  total.stalled_read_count += stalled_count;
}

void ObserveDiskUse(ClusterModel& model, VolumeModel& volume) {
  const VolumeObservation& observed = *volume.observation;
  if (observed.manager != 0) ++model.nodes.at(observed.manager).manager_count;
  for (const StreamRecord& stream : observed.state.streams) {
    for (const StreamMember& member : stream.members) {
      model.nodes.at(member.disk.node).has_streams = true;
    }
  }
  for (const auto& [disk, footprint] : volume.layout.footprints) {
    model.GetDisk(disk).has_homes = true;
  }
  for (const HomeDiskReport& report : observed.report.home_disks) {
    DiskModel& disk = model.GetDisk(report.disk);
    model.nodes[report.disk.node].waiting_request_count += report.waiting_request_count;
    if (report.waiting_request_count > 0) volume.last_stall_time = model.time;
    if (report.pending_bytes == 0) continue;
    disk.pending_bytes += report.pending_bytes;
    disk.pending_age = std::max(disk.pending_age, report.pending_age);
    if (observed.report.backlog_fraction > kUrgentBacklogFraction) disk.is_backlog_urgent = true;
  }
}

// The rate is that of the class. The size is that of all classes, since one has too few samples.
std::map<VolumeClass, WakeRisk> EstimateTypicalBursts(const ClusterModel& model) {
  WakeStatistics total;
  std::map<VolumeClass, WakeStatistics> class_totals;
  for (const auto& [id, volume] : model.volumes) {
    total += volume.history.bursts();
    class_totals[volume.volume_class()] += volume.history.bursts();
  }
  std::map<VolumeClass, WakeRisk> risks;
  for (const auto& [volume_class, bursts] : class_totals) {
    WakeRisk& risk = risks[volume_class];
    if (bursts.wake_count <= 0 || bursts.idle_seconds <= 0) continue;
    risk = {bursts.wake_count / bursts.idle_seconds, total.early_read_count / total.wake_count};
  }
  return risks;
}

}  // namespace

Duration NodeModel::GetBacklogAge() const {
  Duration backlog_age{};
  for (const DiskModel& disk : disks) backlog_age = std::max(backlog_age, disk.pending_age);
  return backlog_age;
}

double NodeModel::GetBootCredit() const {
  double credit = std::numeric_limits<double>::infinity();
  for (const DiskModel& disk : disks) {
    if (disk.is_usable) credit = std::min(credit, disk.cycle_credit);
  }
  return credit;
}

uint64_t NodeModel::SumLiveLogBytes() const {
  uint64_t size = 0;
  for (const DiskModel& disk : disks) size += disk.report.live_log_bytes;
  return size;
}

double NodeModel::SumReadRates() const {
  double read_rate = 0;
  for (const DiskModel& disk : disks) read_rate += disk.read_rate;
  return read_rate;
}

ClusterModel::ClusterModel(const Config& cluster_config)
    : config(cluster_config),
      kind(GetPolicyKind(config.policy.name)),
      profile(ResolveDiskProfile(config.disk)),
      max_disk_read_rate(GetMaxReadRate(profile, config.policy)),
      stall_budget(config.policy.target_percentile) {}

void ClusterModel::UpdateMembership(const ClusterObservation& cluster) {
  if (!cluster.nodes.empty()) nodes.resize(cluster.nodes.rbegin()->first + 1);
  for (const auto& [id, observed] : cluster.nodes) {
    UpdateNode(observed, nodes[id]);
    domains.SetNode(observed.record);
  }
  MarkDownRacks(domains, nodes);

  std::erase_if(volumes, [&](const auto& entry) { return !cluster.volumes.contains(entry.first); });
  for (const auto& [id, observed] : cluster.volumes) {
    VolumeModel& volume = volumes.try_emplace(id, profile.spin_up_time).first->second;
    volume.observation = &observed;
    const std::optional<uint64_t> change_count =
        std::exchange(volume.change_count, observed.change_count);
    if (change_count != observed.change_count) volume.layout = BuildVolumeLayout(observed);
    if (!change_count) InitializeVolume(*this, volume);
  }
}

void ClusterModel::Observe(const ClusterObservation& cluster) {
  UpdateMembership(cluster);
  elapsed = std::exchange(has_observed, true) ? cluster.time - time : Duration::zero();
  time = cluster.time;
  wall_time = cluster.wall_time;
  should_reclaim_all = cluster.should_reclaim_all;

  for (NodeModel& node : nodes) ResetNode(*this, node);
  StallBudget::Sample total{.elapsed = elapsed};
  for (auto& [id, volume] : volumes) {
    volume.is_capped = false;
    ObserveCounters(*this, volume, total);
    ObserveDiskUse(*this, volume);
  }
  stall_budget.Observe(total);
  typical_bursts = EstimateTypicalBursts(*this);
}

StallRisk ClusterModel::EstimateStallRisk(const VolumeModel& volume) const {
  if (profile.spin_up_time < config.policy.target_latency) return {};
  return {volume.history.EstimateBurstRisk(typical_bursts.at(volume.volume_class())),
          volume.history.EstimateUnscheduledRisk()};
}

bool ClusterModel::HasServingDisk(const VolumeModel& volume, StallDecision decision) const {
  return std::ranges::any_of(volume.layout.groups, [&](const HomeGroup& group) {
    const std::optional<DiskId> disk = FindServingDisk(group);
    return disk && GetDisk(*disk).stall_decision == decision;
  });
}

size_t ClusterModel::CountSpinningDisks(const VolumeModel& volume) const {
  return std::ranges::count_if(volume.layout.footprints, [&](const auto& entry) {
    return IsSpinning(GetDisk(entry.first).report.state);
  });
}

LogUse ClusterModel::SumLogUse(bool (NodeModel::*is_included)() const) const {
  LogUse use;
  for (const NodeModel& node : nodes) {
    if (!(node.*is_included)()) continue;
    for (const DiskModel& disk : node.disks) {
      if (!disk.is_usable) continue;
      use.log_count += 1;
      use.total_fill += disk.report.log_fill_fraction;
    }
  }
  return use;
}

double ClusterModel::CountFilledLogs(Duration duration) const {
  double byte_rate = 0;
  for (const auto& [id, volume] : volumes) byte_rate += volume.written_byte_rate.per_second();
  return 2 * byte_rate * ToSeconds(duration) / static_cast<double>(profile.log_capacity);
}

size_t ClusterModel::GetShedCount(size_t powered_count) const {
  return DivideRoundingUp(powered_count * config.policy.shed_reserve_percent, 100);
}

bool ClusterModel::IsMostlyIdle() const {
  const auto used_count = std::ranges::count_if(
      volumes, [](const auto& entry) { return entry.second.history.is_in_use(); });
  return 2 * static_cast<size_t>(used_count) < volumes.size();
}

bool ClusterModel::CanHostLog(const DiskModel& disk) const {
  const NodeModel& node = nodes[disk.id.node];
  return !disk.is_retired && !node.is_evacuating && !node.is_restart_pending &&
         (node.is_log_host || (kind == PolicyKind::kIdleTimeout && !node.is_rotation_slot));
}

std::optional<DiskId> ClusterModel::FindServingDisk(const HomeGroup& group) const {
  std::optional<DiskId> restarting_disk;
  for (const DiskId disk : group.readable_disks) {
    if (!GetDisk(disk).is_usable) continue;
    if (!nodes[disk.node].is_restart_pending) return disk;
    restarting_disk = disk;
  }
  return restarting_disk;
}

}  // namespace spindown
