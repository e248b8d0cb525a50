#include "controller/membership/history_gate.h"

#include <fmt/format.h>

#include <limits>

#include "metadata/failure_domain.h"

namespace spindown {
namespace {

constexpr Duration kConfirmationTimeout = 5s;
constexpr Duration kMinWitnessUpdateSpacing = 1s;
constexpr size_t kMaxNamedNodeCount = 8;

}  // namespace

Result<> HistoryGate::CheckHeartbeat(const HeartbeatRequest& request) {
  if (!request.position) return {};
  const TermPosition& position = *request.position;
  if (context_.store.leader().HasReached(position, std::numeric_limits<Revision>::max())) {
    if (!std::exchange(context_.is_history_confirmed, true)) context_.cluster.changed().Set();
    return {};
  }
  const RollbackRecord rollback{
      request.node,
      fmt::format("revision {} of term {}", position.renewal_revision, position.term)};
  if (rollback_update_.empty()) rollback_update_.Spawn(StoreRollback(rollback));
  return MakeError(ErrorCode::kNotLeader, "term {} does not follow {}", context_.term,
                   rollback.evidence);
}

void HistoryGate::Update() {
  if (!context_.is_history_confirmed) CountWitnesses();
  if (!context_.is_history_confirmed) return;
  SetBlockedReason({});
  if (!witness_update_.empty() || context_.is_shutting_down()) return;
  WitnessRecord running;
  for (const auto& [id, node] : context_.cluster.nodes()) {
    if (node.is_running()) running.nodes.Insert({id, id});
  }
  if (running.nodes.ranges.empty()) return;
  if (!witnesses_ || witnesses_->nodes.ranges != running.nodes.ranges) {
    witness_update_.Spawn(StoreWitnesses(std::move(running)));
  }
}

Task<Result<>> HistoryGate::WaitUntilConfirmed() {
  const auto is_confirmed = [this] { return context_.is_history_confirmed; };
  if (is_confirmed() || co_await context_.planner.WaitUntil(is_confirmed, kConfirmationTimeout)) {
    co_return {};
  }
  co_return MakeError(ErrorCode::kUnavailable, "the cluster waits for {}", blocked_reason_);
}

void HistoryGate::CountWitnesses() {
  FailureDomainMap domains;
  for (const auto& [id, node] : context_.cluster.nodes()) domains.SetNode(node.record());
  size_t confirmed_count = 0;
  std::vector<NodeId> missing_nodes;
  for (const auto& [id, node] : context_.cluster.nodes()) {
    if (node.record().is_removed || (witnesses_ && !witnesses_->nodes.Contains(id))) continue;
    if (node.heartbeat_boot_id != 0) {
      ++confirmed_count;
    } else if (node.record().power_state != NodePowerState::kOff) {
      missing_nodes.push_back(id);
    }
  }
  context_.is_history_confirmed =
      confirmed_count > missing_nodes.size() || !domains.SpansTwoDomains(missing_nodes);
  if (context_.is_history_confirmed) return;
  context_.runtime.probes.RecordHit("controller.history_unconfirmed");
  std::vector<std::string> names;
  for (const NodeId id : missing_nodes) {
    if (names.size() < kMaxNamedNodeCount) names.push_back(FormatNodeName(id));
  }
  SetBlockedReason(fmt::format("nodes that can confirm that etcd was not rolled back: {}{}",
                               fmt::join(names, ", "),
                               names.size() < missing_nodes.size() ? " and others" : ""));
}

// No manager runs while the gate is closed, so the reports are free to carry the reason.
void HistoryGate::SetBlockedReason(std::string reason) {
  if (reason == blocked_reason_) return;
  blocked_reason_ = std::move(reason);
  for (auto& [id, volume] : context_.cluster.observation().volumes) {
    volume.report.blocked_reason = blocked_reason_;
  }
}

Task<> HistoryGate::StoreWitnesses(WitnessRecord record) {
  if (co_await context_.store.Write({.puts = {MakePut("", record)}})) witnesses_ = record;
  co_await context_.runtime.clock.SleepFor(kMinWitnessUpdateSpacing);
}

// The commit fails if the position is merely that of a successor.
Task<> HistoryGate::StoreRollback(RollbackRecord record) {
  std::ignore = co_await context_.store.Commit({.puts = {MakePut("", record)}});
}

}  // namespace spindown
