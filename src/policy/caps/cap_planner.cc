#include "policy/caps/cap_planner.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "policy/caps/cap_exchange.h"
#include "policy/caps/cap_loss.h"
#include "policy/caps/peak_power.h"

namespace spindown {
namespace {

// The machines and the worst-case watts of a set of powered nodes.
struct PowerUse {
  size_t machine_count = 0;
  double watts = 0;

  bool IsWithin(const PowerCap& cap) const { return cap.Allows(machine_count, watts); }
};

double EstimatePoweredWatts(const ClusterModel& model, const NodeModel& node) {
  if (!node.is_running_or_draining() || node.is_avoided) {
    return GetBootPeakWatts(model.config.node, node.GetMaxPowerCosts(), node.disks.size());
  }
  return GetPeakWatts(model.config.node, node.GetMaxPowerCosts(), node.disks.size());
}

PowerUse SumPowerUse(const ClusterModel& model, ClusterModel::NodePredicate is_powered) {
  PowerUse use;
  for (const NodeModel& node : model.nodes) {
    if (is_powered(node)) {
      ++use.machine_count;
      use.watts += EstimatePoweredWatts(model, node);
    } else if (node.is_member) {
      use.watts += model.config.node.off_watts;
    }
  }
  return use;
}

bool IsPoweredNow(const NodeModel& node) {
  return node.is_starting_or_running() || node.is_running_or_draining();
}

// A set of nodes that can take logs, counted by rack. It stays empty in a cluster without racks.
class LogRackCounter {
 public:
  explicit LogRackCounter(const FailureDomainMap& domains) : domains_(domains) {}

  void AddNode(const NodeModel& node) {
    if (IsCounted(node)) ++node_counts_[domains_.GetDomain(node.id)];
  }
  // Both require a node of the set.
  void RemoveNode(const NodeModel& node) {
    const FailureDomain rack = domains_.GetDomain(node.id);
    if (IsCounted(node) && --node_counts_.at(rack) == 0) node_counts_.erase(rack);
  }
  bool IsNeededForTwoRacks(const NodeModel& node) const {
    return node_counts_.size() <= kMinLoggerCount && IsCounted(node) &&
           node_counts_.at(domains_.GetDomain(node.id)) == 1;
  }

 private:
  bool IsCounted(const NodeModel& node) const {
    return domains_.has_racks() && node.has_log_disk();
  }

  const FailureDomainMap& domains_;
  std::map<FailureDomain, size_t> node_counts_;
};

class CapPlanner {
 public:
  CapPlanner(const ClusterModel& model, CapResult& result)
      : model_(model),
        result_(result),
        losses_(model, result),
        use_(SumPowerUse(model, [this](const NodeModel& node) { return NeedsPower(node); })) {
    for (const NodeModel& node : model.nodes) {
      if (NeedsPower(node)) planned_racks_.AddNode(node);
      if (NeedsPower(node) && node.is_running_or_draining()) {
        ++(node.is_in_maintenance ? maintenance_count_ : running_count_);
        running_racks_.AddNode(node);
      }
      if (node.power_state == NodePowerState::kFailed && node.has_streams) ++failed_logger_count_;
    }
  }

  std::string MeetCap() {
    const PowerCap& cap = *model_.cap;
    const CapLoss hard_loss =
        model_.needs_witness_slot ? CapLoss::kLatencyVolume : CapLoss::kSlowDrain;
    const CapLoss max_loss = cap.is_soft ? CapLoss::kIdleVolume : hard_loss;
    const std::vector<const NodeModel*> candidates = ListCandidates();
    for (uint8_t level = 0; level <= std::to_underlying(max_loss); ++level) {
      for (const NodeModel* node : candidates) {
        if (use_.IsWithin(cap)) return {};
        if (result_.is_capped[node->id] || IsNeededForLogPair(*node)) continue;
        if (losses_.GetLoss(*node) <= CapLoss{level}) PowerOff(*node);
      }
    }
    // No other node can give up its slot, so under a hard cap the second rack does not boot.
    for (const NodeModel* node : candidates) {
      if (cap.is_soft || use_.IsWithin(cap) || use_.machine_count <= kMinLoggerCount) break;
      if (!result_.is_capped[node->id] && !node->is_running_or_draining() &&
          planned_racks_.IsNeededForTwoRacks(*node) && losses_.GetLoss(*node) <= max_loss) {
        PowerOff(*node);
      }
    }
    return use_.IsWithin(cap) ? std::string() : DescribeBlockedReason();
  }

  // The planned machines, plus as many of their average power as the cap has room for.
  size_t CountAllowedMachines() const {
    const PowerCap& cap = *model_.cap;
    const size_t max_count = cap.max_machine_count.value_or(model_.nodes.size());
    if (!cap.max_watts) return max_count;
    // The planned cap can be negative, and converting that to size_t is undefined.
    return std::clamp<double>(use_.machine_count * *cap.max_watts / std::max(use_.watts, 1.0), 0,
                              max_count);
  }

 private:
  // A node that is not in demand stays powered until its logs are drained.
  bool NeedsPower(const NodeModel& node) const {
    return !result_.is_capped[node.id] &&
           (model_.IsDemanded(node) || (node.has_streams && node.is_running_or_draining()));
  }

  // A lower rank goes first: nodes with nothing to drain, and among equals those that would have to
  // boot. A node that has caught up gives its slot to the one with the oldest backlog or request.
  // A drain continues unless its loss has grown, or else plans could cancel each other's drains.
  auto GetRank(const NodeModel& node) const {
    const NodeDemand demand = model_.GetDemand(node);
    const bool only_reclaims = demand == NodeDemand::kReclaim ||
                               demand == NodeDemand::kUrgentReclaim ||
                               demand == NodeDemand::kForcedReclaim;
    const Duration age =
        only_reclaims
            ? node.GetBacklogAge()
            : model_.time -
                  model_.decisions.exchange.waits[node.id].start_time.value_or(model_.time);
    return std::tuple(node.has_streams, node.has_streams && node.is_running(),
                      node.power_state != NodePowerState::kDraining, demand,
                      only_reclaims && !node.has_caught_up(), node.is_starting_or_running(), age,
                      model_.SumReadRates(node), losses_.GetSharedReadRate(node),
                      model_.IsCore(node), node.SumLiveLogBytes());
  }

  std::vector<const NodeModel*> ListCandidates() const {
    std::vector<const NodeModel*> candidates;
    for (const NodeModel& node : model_.nodes) {
      if (NeedsPower(node) && node.can_power_off && !node.is_shutdown_blocked) {
        candidates.push_back(&node);
      }
    }
    std::ranges::stable_sort(candidates, {}, [&](const NodeModel* node) { return GetRank(*node); });
    return candidates;
  }

  // A drain needs two other nodes that run, in separate racks. A failed logger counts as one of the
  // two machines, since a replacement would take the slot that a recovery needs for its reset.
  // A node in maintenance takes no logs.
  bool IsNeededForLogPair(const NodeModel& node) const {
    if (model_.needs_witness_slot) return false;
    if (node.is_in_maintenance) return node.has_streams && running_count_ < kMinLoggerCount;
    return use_.machine_count - maintenance_count_ + failed_logger_count_ <= kMinLoggerCount ||
           (use_.machine_count > kMinLoggerCount && planned_racks_.IsNeededForTwoRacks(node)) ||
           (node.has_streams && node.is_running_or_draining() &&
            (running_count_ <= kMinLoggerCount || running_racks_.IsNeededForTwoRacks(node)));
  }

  void PowerOff(const NodeModel& node) {
    use_.watts += model_.config.node.off_watts - EstimatePoweredWatts(model_, node);
    --use_.machine_count;
    planned_racks_.RemoveNode(node);
    if (node.is_running_or_draining()) {
      --(node.is_in_maintenance ? maintenance_count_ : running_count_);
      running_racks_.RemoveNode(node);
    }
    result_.is_capped[node.id] = true;
    losses_.MarkCappedVolumes(node);
  }

  std::string DescribeBlockedReason() const {
    for (const NodeModel& node : model_.nodes) {
      if (!NeedsPower(node) || IsNeededForLogPair(node)) continue;
      const std::string name = FormatNodeName(node.id);
      if (!node.can_power_off) return fmt::format("{} has no BMC", name);
      if (node.is_shutdown_blocked) return fmt::format("the BMC of {} does not answer", name);
      const CapLoss loss = losses_.GetLoss(node);
      if (loss == CapLoss::kUndrainableLog) {
        return fmt::format("{} holds log records of a volume that cannot recover yet", name);
      }
      if (loss == CapLoss::kUnbootableHome) {
        return fmt::format(
            "{0} holds the last usable home of a volume, and cannot boot again until `node "
            "end-maintenance {0}`",
            name);
      }
      if (loss == CapLoss::kLatencyVolume) {
        return fmt::format("{} holds the last powered home of a volume of class latency", name);
      }
    }
    if (model_.cap->is_soft && use_.machine_count > kMinLoggerCount) {
      return "the cap is soft, and the remaining machines serve volumes that are being read";
    }
    return model_.domains.has_racks() ? "writes need logs on two powered machines in separate racks"
                                      : "writes need logs on two powered machines";
  }

  const ClusterModel& model_;
  CapResult& result_;
  CapLossEstimator losses_;
  PowerUse use_;
  // The running nodes of `use_`, outside and in maintenance.
  size_t running_count_ = 0;
  size_t maintenance_count_ = 0;
  size_t failed_logger_count_ = 0;
  LogRackCounter planned_racks_{model_.domains};
  LogRackCounter running_racks_{model_.domains};
};

// If the remaining logs cannot take the records of the draining nodes, only reclaim can finish the
// drains, and it needs the nodes that lack those records.
void DeferPowerOffs(const ClusterModel& model, CapResult& result) {
  const auto is_planned_on = [&](const NodeModel& node) {
    return model.IsDemanded(node) && !result.is_capped[node.id];
  };
  const auto is_leaving = [&](const NodeModel& node) {
    return node.is_running_or_draining() && !is_planned_on(node);
  };
  const auto must_drain = [&](const NodeModel& node) {
    return result.is_capped[node.id] && node.is_running_or_draining() && node.has_streams;
  };
  if (!model.IsWithin(model.decisions.exchange.excess_start, kParameters.caps.max_deferral_time) ||
      std::ranges::none_of(model.nodes, must_drain)) {
    return;
  }
  const double total_fill = model.SumLogPressure(&NodeModel::is_running_or_draining).total_fill +
                            model.CountFilledLogs(kParameters.caps.max_deferral_time);
  const LogPressure remaining_logs = model.SumLogPressure(
      [&](const NodeModel& node) { return node.is_running() && is_planned_on(node); });
  if (total_fill <= kParameters.caps.max_fill_without_deferral * remaining_logs.log_count) return;
  for (const NodeModel& node : model.nodes) {
    result.is_power_off_deferred[node.id] = is_leaving(node) && node.has_homes();
  }
}

}  // namespace

bool IsHardCapExceeded(const ClusterModel& model) {
  return model.cap && !model.cap->is_soft && !SumPowerUse(model, IsPoweredNow).IsWithin(*model.cap);
}

CapResult ApplyPowerCap(const ClusterModel& model) {
  if (!model.cap) return {};
  CapResult result;
  CapPlanner planner(model, result);
  result.blocked_reason = planner.MeetCap();
  if (!model.decisions.exchange.excess_start) result.machine_count = planner.CountAllowedMachines();
  DeferPowerOffs(model, result);
  return result;
}

}  // namespace spindown
