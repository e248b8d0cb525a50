#include "controller/membership/rack_monitor.h"

#include <vector>

#include "metadata/copy_rule.h"

namespace spindown {
namespace {

// The racks of a starting cluster do not all join at the same time.
constexpr Duration kRelaxationDelay = 10s;

// A server that is off counts if it can be powered on. No stream opens on a drained or retired
// disk.
bool CanHoldLogs(const NodeEntry& node) {
  const NodeRecord& record = node.record();
  if (record.off_state.is_lost || node.power_state() == NodePowerState::kFailed ||
      (node.power_state() == NodePowerState::kOff &&
       (!node.observation.has_power_control() || record.is_in_maintenance))) {
    return false;
  }
  for (uint32_t index = 0; index < record.disk_count; ++index) {
    if (node.observation.disks[index].state != DiskState::kFailed && !IsLeaving(record, index)) {
      return true;
    }
  }
  return false;
}

}  // namespace

void RackMonitor::UpdateNodeRecords() {
  const FailureDomainMap& domains = cluster_.domains();
  std::vector<NodeId> intact_nodes;
  std::vector<NodeId> running_nodes;
  for (const auto& [id, node] : cluster_.nodes()) {
    if (!domains.has_racks() || !CanHoldLogs(node)) continue;
    intact_nodes.push_back(id);
    if (node.is_running()) running_nodes.push_back(id);
  }
  const TimePoint now = environment_.GetTime();
  const bool is_outage = !running_nodes.empty() && !domains.SpansTwoDomains(intact_nodes);
  outage_start_time_ = is_outage ? std::optional(outage_start_time_.value_or(now)) : std::nullopt;
  if (!commits_.empty()) return;

  const bool should_relax = is_outage && now - *outage_start_time_ >= kRelaxationDelay;
  const bool is_one_rack_running =
      !running_nodes.empty() && !domains.SpansTwoDomains(running_nodes);
  for (const auto& [id, node] : cluster_.nodes()) {
    if (node.record().is_removed) continue;
    const bool is_set = node.record().allows_same_rack_logs;
    const bool should_be_set = (should_relax || is_set) && is_one_rack_running &&
                               domains.IsInRack(id) &&
                               !domains.AreSeparate(id, running_nodes.front());
    if (should_be_set != is_set) commits_.Spawn(CommitFlag(node, should_be_set));
  }
}

// After a conflict, the next plan decides again.
Task<> RackMonitor::CommitFlag(const NodeEntry& node, bool allows_same_rack_logs) {
  NodeRecord record = node.record();
  record.allows_same_rack_logs = allows_same_rack_logs;
  if (!co_await cluster_.SwapNodeRecord(std::move(record))) co_return;
  const std::string name = FormatNodeName(node.id());
  if (allows_same_rack_logs) {
    environment_.probes().RecordHit("controller.same_rack_logs_allowed");
    events_.RecordEvent("same_rack_logs_allowed", name, "every other rack has failed");
  } else {
    events_.RecordEvent("same_rack_logs_ended", name,
                        "its rack is no longer the only one that runs");
  }
}

}  // namespace spindown
