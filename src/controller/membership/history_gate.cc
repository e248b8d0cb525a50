#include "controller/membership/history_gate.h"

#include <fmt/format.h>

#include <limits>
#include <map>

#include "metadata/failure_domain.h"

namespace spindown {
namespace {

constexpr Duration kConfirmationTimeout = 5s;
constexpr Duration kRetryDelay = 1s;
constexpr size_t kMaxNamedNodeCount = 8;
constexpr const char* kWaiverKey = "controller.allow_majority_cold_start";

std::string FormatBlockedReason(const std::vector<NodeId>& missing_nodes) {
  if (missing_nodes.empty()) return {};
  std::vector<std::string> names;
  for (const NodeId id : missing_nodes) {
    if (names.size() < kMaxNamedNodeCount) names.push_back(FormatNodeName(id));
  }
  return fmt::format(
      "nodes that can confirm that etcd was not rolled back: {}{}; start them, end a power cap, "
      "remove destroyed ones, or see {}",
      fmt::join(names, ", "), names.size() < missing_nodes.size() ? " and others" : "", kWaiverKey);
}

bool IsBootable(const NodeEntry& node) {
  const NodePowerState state = node.observation.power_state;
  return (state == NodePowerState::kOff || state == NodePowerState::kBooting) &&
         node.observation.has_power_control() && !node.record().is_in_maintenance &&
         !node.is_bmc_silent;
}

}  // namespace

Task<Result<>> HistoryGate::Load() {
  std::optional<RestoreRecord> restore;
  if (Result<> loaded = co_await store_.LoadSingleton(restore); !loaded) co_return loaded;
  if (restore) restore_generation_ = restore->generation;
  co_return co_await store_.LoadSingleton(witnesses_);
}

Result<> HistoryGate::CheckHeartbeat(const HeartbeatRequest& request) {
  // HeartbeatService tells these senders to exit, and ignores their reports.
  const NodeEntry* const node = cluster_.FindNode(request.node);
  if (node == nullptr || node->record().is_removed || request.boot_id < node->record().boot_id) {
    return {};
  }
  // Positions of different generations are not comparable. The network can deliver a heartbeat
  // after a restore even if its sender was stopped before.
  if (request.restore_generation < restore_generation_) {
    environment_.probes().RecordHit("controller.heartbeat_predates_restore");
    return MakeError(ErrorCode::kPermissionDenied,
                     "boot {} of node {} predates restore number {} of etcd; restart the node",
                     request.boot_id, FormatNodeName(request.node), restore_generation_);
  }
  if (request.restore_generation > restore_generation_) {
    return ReportRollback(
        {request.node, fmt::format("restore number {}", request.restore_generation)});
  }
  if (!request.position) return {};
  const TermPosition& position = *request.position;
  if (store_.leader().HasReached(position, std::numeric_limits<Revision>::max())) {
    if (!std::exchange(is_confirmed_, true)) cluster_.changed().Set();
    return {};
  }
  return ReportRollback({request.node, fmt::format("revision {} of term {}",
                                                   position.renewal_revision, position.term)});
}

Result<> HistoryGate::ReportRollback(const RollbackRecord& rollback) {
  if (rollback_update_.empty()) rollback_update_.Spawn(StoreRollback(rollback));
  return MakeError(ErrorCode::kNotLeader, "term {} does not follow {}", store_.term(),
                   rollback.evidence);
}

void HistoryGate::Update() {
  if (!is_confirmed_) CountWitnesses();
  if (!is_confirmed_) return;
  SetMissingNodes({});
  if (!witness_update_.empty()) return;
  WitnessRecord running;
  for (const auto& [id, node] : cluster_.nodes()) {
    if (node.is_running()) running.nodes.Insert({id, id});
  }
  if (running.nodes.ranges.empty() || limits_.is_shutting_down()) {
    if (!witnesses_ || !witnesses_->has_possible_loggers) return;
    running.nodes = witnesses_->nodes;
  }
  if (!witnesses_ || witnesses_->is_restore_unconfirmed || witnesses_->has_possible_loggers ||
      witnesses_->nodes.ranges != running.nodes.ranges) {
    witness_update_.Spawn(StoreWitnesses(std::move(running)));
  }
}

Task<Result<>> HistoryGate::WaitUntilConfirmed() {
  if (is_confirmed_ ||
      co_await planner_.WaitUntil([this] { return is_confirmed_; }, kConfirmationTimeout)) {
    co_return {};
  }
  co_return MakeError(ErrorCode::kUnavailable, "the cluster waits for {}",
                      FormatBlockedReason(missing_nodes_));
}

// Returns the nodes that have not compared their journals with the restored store yet.
std::vector<NodeId> HistoryGate::ListUnverifiedJournals() const {
  std::vector<NodeId> nodes;
  if (!witnesses_) return nodes;
  for (const auto [id, boot_id] : witnesses_->restored_boots) {
    const NodeRecord& record = cluster_.nodes().at(id).record();
    if (!record.is_removed && record.boot_id <= boot_id) nodes.push_back(id);
  }
  return nodes;
}

void HistoryGate::RecordPossibleLoggers() {
  if (!witnesses_ || witnesses_->is_restore_unconfirmed || witnesses_->has_possible_loggers) return;
  IdRanges& possible_loggers = witnesses_->possible_loggers;
  for (const auto& [id, node] : cluster_.nodes()) {
    if (witnesses_->nodes.Contains(id) && IsPossibleLogger(id)) possible_loggers.Insert({id, id});
  }
  witnesses_->has_possible_loggers = true;
  witness_update_.Spawn(StoreWitnesses(*witnesses_));
}

bool HistoryGate::IsPossibleLogger(NodeId id) const {
  const NodeRecord& record = cluster_.nodes().at(id).record();
  return (record.power_state != NodePowerState::kOff && !record.is_in_maintenance) ||
         (witnesses_ && witnesses_->possible_loggers.Contains(id));
}

// A rack can serve alone, with log pairs of its own nodes. One missing witness cannot, so the rack
// is present if any other of its nodes runs. If that witness has failed, the result therefore also
// has one node of its rack that can be booted instead.
std::vector<NodeId> HistoryGate::ListWitnessesOfAbsentRacks(
    const std::vector<NodeId>& missing_nodes) const {
  struct Rack {
    size_t node_count = 0;
    bool has_running_node = false;
    bool has_running_witness = false;
    std::vector<NodeId> missing_witnesses;
    std::optional<NodeId> bootable_node;
  };
  const FailureDomainMap& domains = cluster_.domains();
  std::map<FailureDomain, Rack> racks;
  for (const auto& [id, node] : cluster_.nodes()) {
    if (node.record().is_removed) continue;
    Rack& rack = racks[domains.GetDomain(id)];
    ++rack.node_count;
    if (!rack.bootable_node && IsBootable(node)) rack.bootable_node = id;
    if (node.lifecycle.heartbeat_boot_id() == 0) continue;
    rack.has_running_node = true;
    rack.has_running_witness |= witnesses_->nodes.Contains(id);
  }
  for (const NodeId id : missing_nodes) {
    racks[domains.GetDomain(id)].missing_witnesses.push_back(id);
  }
  std::vector<NodeId> witnesses;
  for (const auto& [domain, rack] : racks) {
    const bool is_present =
        rack.missing_witnesses.size() == 1 ? rack.has_running_node : rack.has_running_witness;
    if (is_present || rack.node_count == 1) continue;
    std::ranges::copy(rack.missing_witnesses, std::back_inserter(witnesses));
    if (rack.missing_witnesses.size() == 1 && rack.bootable_node &&
        cluster_.nodes().at(witnesses.back()).observation.power_state == NodePowerState::kFailed) {
      witnesses.push_back(*rack.bootable_node);
    }
  }
  return witnesses;
}

void HistoryGate::CountWitnesses() {
  if (!waiver_update_.empty()) return;
  RecordPossibleLoggers();
  FailureDomainMap domains;
  for (const auto& [id, node] : cluster_.nodes()) domains.SetNode(node.record());
  size_t confirmed_count = 0;
  std::vector<NodeId> missing_nodes;
  for (const auto& [id, node] : cluster_.nodes()) {
    if (node.record().is_removed || (witnesses_ && !witnesses_->nodes.Contains(id))) continue;
    if (node.lifecycle.heartbeat_boot_id() != 0) {
      ++confirmed_count;
    } else if (node.record().power_state != NodePowerState::kOff || !cluster_.volumes().empty()) {
      // After an emergency, every witness is off. SetMissingNodes has them booted.
      missing_nodes.push_back(id);
    }
  }
  std::vector<NodeId> possible_loggers = missing_nodes;
  std::erase_if(possible_loggers, [this](NodeId id) { return !IsPossibleLogger(id); });
  // Any other list includes nodes that had failed long before.
  const bool is_list_from_leader = witnesses_ && !witnesses_->is_restore_unconfirmed;
  const bool has_waiver =
      is_list_from_leader && environment_.config().controller.allows_majority_cold_start;
  const bool allows_majority =
      !is_list_from_leader || has_waiver || !domains.SpansTwoDomains(possible_loggers);
  const bool has_enough_witnesses = (allows_majority && confirmed_count > missing_nodes.size()) ||
                                    !domains.SpansTwoDomains(missing_nodes);
  if (has_enough_witnesses && has_waiver) return waiver_update_.Spawn(ConsumeWaiver());
  if (has_enough_witnesses && is_list_from_leader) {
    missing_nodes = ListWitnessesOfAbsentRacks(missing_nodes);
  } else if (has_enough_witnesses) {
    missing_nodes = ListUnverifiedJournals();
    // This boots them even if the restore has no volume.
    for (const NodeId id : missing_nodes) cluster_.nodes().at(id).observation.is_check_due = true;
  }
  is_confirmed_ = missing_nodes.empty();
  if (is_confirmed_) return;
  environment_.probes().RecordHit("controller.history_unconfirmed");
  SetMissingNodes(std::move(missing_nodes));
}

// The waiver ends before anything serves, so no failover leaves it in force.
Task<> HistoryGate::ConsumeWaiver() {
  if (co_await settings_.ApplyChanges({{kWaiverKey, "false"}})) {
    is_confirmed_ = true;
    cluster_.changed().Set();
  } else {
    co_await environment_.clock().SleepFor(kRetryDelay);
  }
}

// No manager runs while the gate is closed, so the volumes' reports are free to tell `status` the
// reason, and to tell the policy which nodes to boot.
void HistoryGate::SetMissingNodes(std::vector<NodeId> nodes) {
  if (nodes == missing_nodes_) return;
  missing_nodes_ = std::move(nodes);
  for (auto& [id, node] : cluster_.observation().nodes) {
    node.is_missing_witness = std::ranges::count(missing_nodes_, id) > 0;
  }
  const std::string reason = FormatBlockedReason(missing_nodes_);
  auto& volumes = cluster_.observation().volumes;
  for (auto& [id, volume] : volumes) {
    volume.report.GetMutable().blocked_reason = reason;
    cluster_.MarkVolumeChanged(id);
  }
  if (!volumes.empty()) volumes.begin()->second.report.GetMutable().needed_nodes = missing_nodes_;
}

// A node can take writes as soon as it runs, so only a failure delays the next update.
Task<> HistoryGate::StoreWitnesses(WitnessRecord record) {
  if (co_await store_.Write({.puts = {MakePut("", record)}})) {
    witnesses_ = record;
  } else {
    co_await environment_.clock().SleepFor(kRetryDelay);
  }
}

// The commit fails if the position is merely that of a successor.
Task<> HistoryGate::StoreRollback(RollbackRecord record) {
  std::ignore = co_await store_.Commit({.puts = {MakePut("", record)}});
}

}  // namespace spindown
