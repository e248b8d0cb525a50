#include "policy/cap_planner.h"

#include <algorithm>
#include <set>
#include <tuple>

namespace spindown {
namespace {

// A write needs logs on two machines.
constexpr size_t kMinMachineCount = 2;
// A volume that was read within this time is being read.
constexpr Duration kRecentReadTime = 1min;
// A running node whose homes lack only data younger than this has finished its reclaim turn.
constexpr Duration kCaughtUpAge = 30s;

// What powering off one node costs, from least to most.
enum class Loss : uint8_t {
  kNothing,
  kIdleVolume,      // The last home of an awake volume that is not being read.
  kBootForReclaim,  // A node whose backlog delays writes, and that is not powered yet.
  kUnfinishedTurn,  // A powered node that has not caught up with an urgent backlog.
  kBootForRequest,  // A node that a request waits for, and that is not powered yet.
  kBusyVolume,
  kLatencyVolume,
  kUndrainableLog,  // A stream of a volume whose recovery is blocked.
};

Duration GetBacklogAge(const NodeModel& node) {
  return std::ranges::max_element(node.disks, {}, &DiskModel::pending_age)->pending_age;
}

Loss GetReclaimLoss(const NodeModel& node) {
  const bool delays_writes = node.demand == NodeDemand::kRequest;
  if (!node.is_starting_or_running()) return delays_writes ? Loss::kBootForReclaim : Loss::kNothing;
  const bool is_urgent = delays_writes || node.demand == NodeDemand::kUrgentReclaim;
  return is_urgent && (!node.is_running() || GetBacklogAge(node) >= kCaughtUpAge)
             ? Loss::kUnfinishedTurn
             : Loss::kNothing;
}

class CapPlanner {
 public:
  explicit CapPlanner(ClusterModel& model) : model_(model), homes_(model.nodes.size()) {
    for (auto& [id, volume] : model.volumes) {
      AddAwaitedNodes(volume.observation->report);
      AddUndrainableNodes(*volume.observation);
      if (!volume.is_awake()) continue;
      for (const HomeGroup& group : volume.layout.groups) {
        for (const DiskId disk : group.readable_disks) {
          if (model.GetDisk(disk).is_usable) homes_[disk.node].push_back({&volume, &group});
        }
      }
    }
    for (const NodeModel& node : model.nodes) {
      if (node.demand == NodeDemand::kUrgentReclaim ||
          (node.demand == NodeDemand::kRequest && !awaited_nodes_.contains(node.id))) {
        are_logs_filling_ = true;
      }
      if (node.is_planned_on()) ++machine_count_;
      if (node.is_usable || node.power_state == NodePowerState::kFailed)
        watts_ += EstimateWatts(node);
    }
  }

  std::string MeetCap() {
    const Loss max_loss = model_.cap->is_soft ? Loss::kIdleVolume : Loss::kBusyVolume;
    const std::vector<NodeModel*> candidates = ListCandidates();
    for (const Loss loss : {Loss::kNothing, Loss::kIdleVolume, Loss::kBootForReclaim,
                            Loss::kUnfinishedTurn, Loss::kBootForRequest, Loss::kBusyVolume}) {
      for (NodeModel* node : candidates) {
        if (IsCapMet()) return {};
        if (machine_count_ <= kMinMachineCount) return "writes need logs on two powered machines";
        if (loss <= max_loss && !node->is_capped && GetLoss(*node) <= loss) PowerOff(*node);
      }
    }
    return IsCapMet() ? std::string() : DescribeObstacle();
  }

 private:
  struct Home {
    VolumeModel* volume;
    const HomeGroup* group;
  };

  // A serving manager also lists the nodes that it needs only for reclaim.
  void AddAwaitedNodes(const VolumeReport& report) {
    if (report.phase != ManagerPhase::kServing) {
      awaited_nodes_.insert(report.needed_nodes.begin(), report.needed_nodes.end());
    }
    for (const HomeDiskReport& disk : report.home_disks) {
      if (disk.waiting_request_count > 0) awaited_nodes_.insert(disk.disk.node);
    }
  }

  void AddUndrainableNodes(const VolumeObservation& volume) {
    if (volume.report.phase != ManagerPhase::kRecovering || volume.report.needed_nodes.empty())
      return;
    for (const StreamRecord& stream : volume.state.streams) {
      for (const StreamMember& member : stream.members) {
        undrainable_nodes_.insert(member.disk.node);
        model_.nodes.at(member.disk.node).RaiseDemand(NodeDemand::kRequest);
      }
    }
  }

  double EstimateWatts(const NodeModel& node) const {
    if (!node.is_planned_on()) return model_.config.node.off_watts;
    const DiskProfile& profile = model_.profile;
    double watts = model_.config.node.idle_watts + profile.spin_up_watts - profile.standby_watts;
    for (const DiskModel& disk : node.disks) {
      const bool can_spin = disk.has_homes || IsSpinning(disk.report.state);
      watts += can_spin ? profile.active_watts : profile.standby_watts;
    }
    return node.is_running() ? watts : std::max(watts, model_.config.node.boot_watts);
  }

  bool IsCapMet() const {
    return machine_count_ <= model_.cap->max_machine_count.value_or(machine_count_) &&
           watts_ <= model_.cap->max_watts.value_or(watts_);
  }

  // The home reads per second of the volumes that share their reads with this node.
  double GetSharedReadRate(const NodeModel& node) const {
    double read_rate = 0;
    for (const auto& [volume, group] : homes_[node.id]) {
      if (volume->power_state == VolumePowerState::kActive) {
        read_rate += group->share * volume->home_read_rate.per_second();
      }
    }
    return read_rate;
  }

  // A lower rank goes first: nodes with nothing to drain, and among equals those that would have to
  // boot. A node that has caught up gives its slot to the one with the oldest backlog.
  auto GetRank(const NodeModel& node) const {
    double read_rate = 0;
    for (const DiskModel& disk : node.disks) read_rate += disk.read_rate;
    const bool only_reclaims =
        node.demand == NodeDemand::kReclaim || node.demand == NodeDemand::kUrgentReclaim ||
        (node.demand == NodeDemand::kRequest && !awaited_nodes_.contains(node.id));
    const Duration backlog_age = only_reclaims ? GetBacklogAge(node) : Duration::zero();
    return std::tuple(node.has_streams, node.demand, backlog_age >= kCaughtUpAge,
                      node.is_starting_or_running(), backlog_age, read_rate,
                      GetSharedReadRate(node), node.is_core);
  }

  std::vector<NodeModel*> ListCandidates() const {
    std::vector<NodeModel*> candidates;
    for (NodeModel& node : model_.nodes) {
      if (node.is_planned_on() && node.can_power_off) candidates.push_back(&node);
    }
    std::ranges::stable_sort(candidates, {}, [&](const NodeModel* node) { return GetRank(*node); });
    return candidates;
  }

  bool IsLastHome(const NodeModel& node, const HomeGroup& group) const {
    const bool is_serving = node.is_running() || node.power_state == NodePowerState::kDraining;
    return std::ranges::none_of(group.readable_disks, [&](DiskId disk) {
      const NodeModel& other = model_.nodes[disk.node];
      // A running home is never exchanged for one that would have to boot.
      return other.id != node.id && model_.GetDisk(disk).is_usable && other.is_planned_on() &&
             (other.is_running() || !is_serving);
    });
  }

  Loss GetLoss(const NodeModel& node) const {
    if (undrainable_nodes_.contains(node.id)) return Loss::kUndrainableLog;
    const Loss request_loss =
        node.is_starting_or_running() ? Loss::kBusyVolume : Loss::kBootForRequest;
    Loss loss = awaited_nodes_.contains(node.id) ? request_loss : GetReclaimLoss(node);
    // Draining needs free log space, so a logger is never exchanged for a reclaim turn.
    if (are_logs_filling_ && node.has_streams) loss = std::max(loss, Loss::kBootForRequest);
    for (const auto& [volume, group] : homes_[node.id]) {
      if (!IsLastHome(node, *group)) continue;
      if (volume->volume_class() == VolumeClass::kLatency) return Loss::kLatencyVolume;
      const bool is_being_read =
          volume->history.has_been_read() && volume->history.idle_time() < kRecentReadTime;
      loss = std::max(loss, is_being_read ? request_loss : Loss::kIdleVolume);
    }
    return loss;
  }

  void PowerOff(NodeModel& node) {
    watts_ += model_.config.node.off_watts - EstimateWatts(node);
    --machine_count_;
    node.is_capped = true;
    for (const auto& [volume, group] : homes_[node.id]) {
      if (IsLastHome(node, *group)) volume->is_capped = true;
    }
  }

  std::string DescribeObstacle() const {
    for (const NodeModel& node : model_.nodes) {
      if (!node.is_planned_on()) continue;
      if (!node.can_power_off) return fmt::format("{} has no BMC", FormatNodeName(node.id));
      if (GetLoss(node) == Loss::kUndrainableLog) {
        return fmt::format("{} holds log records of a volume that cannot recover yet",
                           FormatNodeName(node.id));
      }
      if (GetLoss(node) == Loss::kLatencyVolume) {
        return fmt::format("{} holds the last powered home of a volume of class latency",
                           FormatNodeName(node.id));
      }
    }
    return "the cap is soft, and the remaining machines serve volumes that are being read";
  }

  ClusterModel& model_;
  std::vector<std::vector<Home>> homes_;  // Of awake volumes, indexed by node ID.
  std::set<NodeId> awaited_nodes_;        // By a read or a recovery.
  std::set<NodeId> undrainable_nodes_;
  bool are_logs_filling_ = false;
  size_t machine_count_ = 0;
  double watts_ = 0;
};

}  // namespace

std::string ApplyPowerCap(ClusterModel& model) {
  return model.cap ? CapPlanner(model).MeetCap() : std::string();
}

}  // namespace spindown
