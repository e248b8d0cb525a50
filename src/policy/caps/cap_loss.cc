#include "policy/caps/cap_loss.h"

#include <algorithm>

#include "policy/caps/peak_power.h"

namespace spindown {
namespace {

using enum CapLoss;

CapLoss GetReclaimLoss(const NodeModel& node, NodeDemand demand) {
  const bool pins_logs = demand == NodeDemand::kForcedReclaim;
  if (!node.is_starting_or_running()) return pins_logs ? kBootForReclaim : kNothing;
  const bool is_urgent = pins_logs || demand == NodeDemand::kUrgentReclaim;
  return is_urgent && !(node.is_running() && node.has_caught_up()) ? kUnfinishedCatchUp : kNothing;
}

// True if the cap has room for a boot beside the two loggers, whichever servers those are.
bool AllowsExchanges(const ClusterModel& model) {
  const NodeConfig& server = model.config.node;
  double standby_watts = 0;
  double running_watts = 0;
  double boot_watts = 0;
  for (const NodeModel& node : model.nodes) {
    if (!node.is_member) continue;
    const PowerCosts disk = node.GetMaxPowerCosts();
    standby_watts += server.off_watts;
    running_watts = std::max(running_watts, GetPeakWatts(server, disk, node.disks.size()));
    boot_watts = std::max(boot_watts, GetBootPeakWatts(server, disk, node.disks.size()));
  }
  return model.cap->Allows(kMinLoggerCount + 1,
                           standby_watts + (kMinLoggerCount * (running_watts - server.off_watts)) +
                               (boot_watts - server.off_watts));
}

}  // namespace

CapLossEstimator::CapLossEstimator(const ClusterModel& model, CapResult& result)
    : model_(model),
      result_(result),
      homes_(model.nodes.size()),
      running_logs_(model.SumLogPressure(&NodeModel::is_running_or_draining)) {
  // Neither of two machines can be drained, so a volume that wakes later could not get a home.
  const bool allows_exchanges = AllowsExchanges(model);
  for (const auto& [id, volume] : model.volumes) {
    if (!model.IsAwake(volume) && allows_exchanges) continue;
    for (const HomeGroup& group : volume.layout.groups) {
      for (const DiskId disk : group.readable_disks) {
        if (model.GetDisk(disk).is_usable) homes_[disk.node].push_back({&volume, &group});
      }
    }
  }
  are_logs_filling_ = std::ranges::any_of(model.nodes, [&](const NodeModel& node) {
    return model_.GetDemand(node) == NodeDemand::kUrgentReclaim ||
           model_.GetDemand(node) == NodeDemand::kForcedReclaim;
  });
}

CapLoss CapLossEstimator::GetLoss(const NodeModel& node) const {
  const CapLoss home_loss = GetHomeLoss(node);
  const bool is_starved =
      model_.decisions.exchange.current && model_.decisions.exchange.current->NeedsNode(node.id);
  return std::max(
      {home_loss, GetLogLoss(node, home_loss), is_starved ? kStarvedRequest : kNothing});
}

double CapLossEstimator::GetSharedReadRate(const NodeModel& node) const {
  double read_rate = 0;
  for (const auto& [volume, group] : homes_[node.id]) {
    if (model_.GetState(*volume).power_state == VolumePowerState::kActive) {
      read_rate += group->share * volume->home_read_rate.per_second();
    }
  }
  return read_rate;
}

void CapLossEstimator::MarkCappedVolumes(const NodeModel& node) {
  for (const auto& [volume, group] : homes_[node.id]) {
    if (IsLastHome(node, *group)) result_.is_volume_capped[volume->id] = true;
  }
}

bool CapLossEstimator::IsLastHome(const NodeModel& node, const HomeGroup& group) const {
  const bool is_damaged = std::ranges::count(group.damaged_disks, node.id, &DiskId::node) > 0;
  return std::ranges::none_of(group.readable_disks, [&](DiskId disk) {
    if (!is_damaged && std::ranges::count(group.damaged_disks, disk) > 0) return false;
    const NodeModel& other = model_.nodes[disk.node];
    // A running home is never exchanged for one that would have to boot.
    return other.id != node.id && model_.GetDisk(disk).is_usable && model_.IsDemanded(other) &&
           !result_.is_capped[other.id] && (other.is_running() || !node.is_running_or_draining());
  });
}

// A node in maintenance is never booted, so its homes are usable only while it stays powered.
bool CapLossEstimator::HoldsLastUsableHome(const NodeModel& node) const {
  const auto is_local = [&](DiskId disk) {
    return disk.node == node.id && model_.GetDisk(disk).is_usable;
  };
  const auto stays_usable = [&](DiskId disk) {
    const NodeModel& other = model_.nodes[disk.node];
    return other.id != node.id && model_.GetDisk(disk).is_usable &&
           (!other.is_in_maintenance || (other.is_running() && !result_.is_capped[other.id]));
  };
  return std::ranges::any_of(model_.volumes, [&](const auto& entry) {
    return std::ranges::any_of(entry.second.layout.groups, [&](const HomeGroup& group) {
      return std::ranges::any_of(group.readable_disks, is_local) &&
             std::ranges::none_of(group.readable_disks, stays_usable);
    });
  });
}

CapLoss CapLossEstimator::GetHomeLoss(const NodeModel& node) const {
  if (node.is_in_maintenance && HoldsLastUsableHome(node)) return kUnbootableHome;
  const CapLoss request_loss = node.is_starting_or_running() ? kBusyVolume : kBootForRequest;
  const NodeDemand demand = model_.GetDemand(node);
  CapLoss loss = demand == NodeDemand::kRequest ? request_loss : GetReclaimLoss(node, demand);
  double read_rate = 0;
  for (const auto& [volume, group] : homes_[node.id]) {
    if (!IsLastHome(node, *group)) continue;
    if (volume->volume_class() == VolumeClass::kLatency) return kLatencyVolume;
    const bool is_being_read = volume->history.has_been_read() &&
                               volume->history.idle_time() < kParameters.caps.recent_read_time;
    loss = std::max(loss, is_being_read ? request_loss : kIdleVolume);
    read_rate += group->share * volume->home_read_rate.per_second();
  }
  const std::optional<CapExchange>& exchange = model_.decisions.exchange.current;
  return loss == kBusyVolume && exchange && !exchange->NeedsNode(node.id) &&
                 read_rate > exchange->max_displaced_read_rate
             ? kHotVolume
             : loss;
}

CapLoss CapLossEstimator::GetLogLoss(const NodeModel& node, CapLoss home_loss) const {
  if (model_.decisions.homes.nodes[node.id].has_undrainable_streams) return kUndrainableLog;
  if (!node.has_streams) return kNothing;
  if (model_.needs_witness_slot && node.is_running_or_draining()) return kUndrainableLog;
  const bool is_too_slow = model_.decisions.exchange.excess_start
                               ? !model_.IsWithin(model_.decisions.exchange.excess_start,
                                                  kParameters.caps.max_drain_wait_time)
                               : !CanDrainForExchange(node, home_loss);
  if (is_too_slow) return kSlowDrain;
  // Draining needs free log space, so a logger is never exchanged for a catch-up.
  return are_logs_filling_ ? kBootForRequest : kNothing;
}

bool CapLossEstimator::CanDrainForExchange(const NodeModel& node, CapLoss home_loss) const {
  const bool is_draining = node.power_state == NodePowerState::kDraining;
  const double other_log_count = running_logs_.log_count - node.disks.size();
  return running_logs_.total_fill <= (is_draining ? kParameters.caps.max_drain_fill
                                                  : kParameters.caps.max_drain_start_fill) *
                                         other_log_count &&
         (home_loss < kBusyVolume ||
          node.SumLiveLogBytes() <= kParameters.caps.max_exchange_drain_size);
}

}  // namespace spindown
