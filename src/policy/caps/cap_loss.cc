#include "policy/caps/cap_loss.h"

#include <algorithm>

namespace spindown {
namespace {

using enum CapLoss;

// A volume that was read within this time is being read.
constexpr Duration kRecentReadTime = 1min;
// After waiting this long for drains, a shed takes nodes without logs instead. The next plan and a
// shutdown then still fit in 30 s.
constexpr Duration kMaxDrainWaitTime = 15s;
// A busy node with more live log bytes than this is not drained for an exchange. At about
// 40 MB/s, the drain would outlast the request that waits for it.
constexpr uint64_t kMaxExchangeDrainSize = 3 * kGiB;
// A drain starts, and continues, only if it would fill the other nodes' logs at most this far.
constexpr double kMaxDrainStartFill = 0.8;
constexpr double kMaxDrainFill = 1;

CapLoss GetReclaimLoss(const NodeModel& node) {
  const bool pins_logs = node.demand == NodeDemand::kForcedReclaim;
  if (!node.is_starting_or_running()) return pins_logs ? kBootForReclaim : kNothing;
  const bool is_urgent = pins_logs || node.demand == NodeDemand::kUrgentReclaim;
  return is_urgent && !(node.is_running() && node.has_caught_up()) ? kUnfinishedTurn : kNothing;
}

}  // namespace

CapLossEstimator::CapLossEstimator(ClusterModel& model)
    : model_(model),
      homes_(model.nodes.size()),
      running_logs_(model.SumLogUse(&NodeModel::is_running_or_draining)) {
  // Neither of two machines can be drained, so a volume that wakes later could not get a home.
  const bool allows_exchanges = model.cap->max_machine_count.value_or(UINT32_MAX) > kMinLoggerCount;
  for (auto& [id, volume] : model.volumes) {
    if (!volume.is_awake() && allows_exchanges) continue;
    for (const HomeGroup& group : volume.layout.groups) {
      for (const DiskId disk : group.readable_disks) {
        if (model.GetDisk(disk).is_usable) homes_[disk.node].push_back({&volume, &group});
      }
    }
  }
  are_logs_filling_ = std::ranges::any_of(model.nodes, [](const NodeModel& node) {
    return node.demand == NodeDemand::kUrgentReclaim || node.demand == NodeDemand::kForcedReclaim;
  });
}

CapLoss CapLossEstimator::GetLoss(const NodeModel& node) const {
  const CapLoss home_loss = GetHomeLoss(node);
  const bool is_starved = model_.cap_state.exchange && model_.cap_state.exchange->node == node.id;
  return std::max(
      {home_loss, GetLogLoss(node, home_loss), is_starved ? kStarvedRequest : kNothing});
}

double CapLossEstimator::GetSharedReadRate(const NodeModel& node) const {
  double read_rate = 0;
  for (const auto& [volume, group] : homes_[node.id]) {
    if (volume->power_state == VolumePowerState::kActive) {
      read_rate += group->share * volume->home_read_rate.per_second();
    }
  }
  return read_rate;
}

void CapLossEstimator::MarkCappedVolumes(const NodeModel& node) {
  for (const auto& [volume, group] : homes_[node.id]) {
    if (IsLastHome(node, *group)) volume->is_capped = true;
  }
}

bool CapLossEstimator::IsLastHome(const NodeModel& node, const HomeGroup& group) const {
  return std::ranges::none_of(group.readable_disks, [&](DiskId disk) {
    const NodeModel& other = model_.nodes[disk.node];
    // A running home is never exchanged for one that would have to boot.
    return other.id != node.id && model_.GetDisk(disk).is_usable && other.is_planned_on() &&
           (other.is_running() || !node.is_running_or_draining());
  });
}

CapLoss CapLossEstimator::GetHomeLoss(const NodeModel& node) const {
  const CapLoss request_loss = node.is_starting_or_running() ? kBusyVolume : kBootForRequest;
  CapLoss loss = node.demand == NodeDemand::kRequest ? request_loss : GetReclaimLoss(node);
  double read_rate = 0;
  for (const auto& [volume, group] : homes_[node.id]) {
    if (!IsLastHome(node, *group)) continue;
    if (volume->volume_class() == VolumeClass::kLatency) return kLatencyVolume;
    const bool is_being_read =
        volume->history.has_been_read() && volume->history.idle_time() < kRecentReadTime;
    loss = std::max(loss, is_being_read ? request_loss : kIdleVolume);
    read_rate += group->share * volume->home_read_rate.per_second();
  }
  const std::optional<CapExchange>& exchange = model_.cap_state.exchange;
  return loss == kBusyVolume && exchange && exchange->node != node.id &&
                 read_rate > exchange->max_displaced_read_rate
             ? kHotVolume
             : loss;
}

CapLoss CapLossEstimator::GetLogLoss(const NodeModel& node, CapLoss home_loss) const {
  if (node.has_undrainable_streams) return kUndrainableLog;
  if (!node.has_streams) return kNothing;
  const bool is_too_slow = model_.cap_state.excess_start
                               ? !model_.IsWithin(model_.cap_state.excess_start, kMaxDrainWaitTime)
                               : !CanDrainForExchange(node, home_loss);
  if (is_too_slow) return kSlowDrain;
  // Draining needs free log space, so a logger is never exchanged for a reclaim turn.
  return are_logs_filling_ ? kBootForRequest : kNothing;
}

bool CapLossEstimator::CanDrainForExchange(const NodeModel& node, CapLoss home_loss) const {
  const bool is_draining = node.power_state == NodePowerState::kDraining;
  const double other_log_count = running_logs_.log_count - node.disks.size();
  return running_logs_.total_fill <=
             (is_draining ? kMaxDrainFill : kMaxDrainStartFill) * other_log_count &&
         (home_loss < kBusyVolume || node.SumLiveLogBytes() <= kMaxExchangeDrainSize);
}

}  // namespace spindown
