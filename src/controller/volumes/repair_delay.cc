#include "controller/volumes/repair_delay.h"

#include <algorithm>
#include <ranges>

namespace spindown {
namespace {

constexpr Duration kMinReturnTime = 1min;  // Model time.

bool IsAbsent(const NodeEntry& node) { return !node.record().is_removed && node.IsAbsent(); }

}  // namespace

void RepairDelay::UpdateNodes(ClusterState& cluster) {
  FailureDomainMap domains;
  if (std::ranges::any_of(cluster.nodes() | std::views::values, IsAbsent)) {
    for (const auto& [id, node] : cluster.nodes()) domains.SetNode(node.record());
    UpdateOutages(cluster, domains);
  } else {
    outages_.clear();
  }
  const ControllerConfig& config = environment_.config().controller;
  for (auto& [id, node] : cluster.nodes()) {
    const auto outage = outages_.find(domains.GetDomain(id));
    if (node.record().is_in_maintenance) maintenance_times_[id] = environment_.GetTime();
    const bool is_exempt =
        maintenance_times_.contains(id) && IsWithin(maintenance_times_[id], config.repair_delay);
    // A server that is off is marked as lost only after the delay.
    node.has_repair_delay_passed =
        IsAbsent(node) && !is_exempt &&
        !((outage != outages_.end() &&
           IsWithin(outage->second.start_time, config.rack_repair_delay)) ||
          (!node.record().off_state.is_lost &&
           IsWithin(node.lifecycle.state_change_time(), config.repair_delay)));
  }
}

// A rack is down if none of its nodes runs and at least two are absent.
void RepairDelay::UpdateOutages(const ClusterState& cluster, const FailureDomainMap& domains) {
  // The nodes of a rack return one after another.
  std::erase_if(outages_, [&](const auto& entry) {
    return !IsWithin(entry.second.last_time,
                     std::max(environment_.config().controller.repair_delay, kMinReturnTime));
  });
  std::map<FailureDomain, int> absent_counts;
  for (const auto& [id, node] : cluster.nodes()) {
    if (IsAbsent(node)) ++absent_counts[domains.GetDomain(id)];
  }
  for (const auto& [id, node] : cluster.nodes()) {
    if (node.is_running()) absent_counts.erase(domains.GetDomain(id));
  }
  const TimePoint now = environment_.GetTime();
  for (const auto [rack, absent_count] : absent_counts) {
    if (absent_count >= 2) outages_.try_emplace(rack, now).first->second.last_time = now;
  }
}

bool RepairDelay::IsWithin(TimePoint start_time, Duration model_duration) const {
  return environment_.GetTime() - start_time < environment_.ToClockDuration(model_duration);
}

}  // namespace spindown
