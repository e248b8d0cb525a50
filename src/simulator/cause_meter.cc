#include "simulator/cause_meter.h"

#include <algorithm>
#include <utility>

namespace spindown {
namespace {

constexpr Duration kUpdateInterval = 5s;

bool IsNodeRunning(const Leader* leader, const SimulatedServer& server) {
  if (leader == nullptr || !server.is_running()) return server.is_running();
  const auto& nodes = leader->cluster().nodes();
  const auto node = nodes.find(server.id());
  return node != nodes.end() && node->second.is_running();
}

}  // namespace

CauseMeter::CauseMeter(SimulatedCluster& cluster)
    : cluster_(cluster), update_time_(cluster.world().clock().GetTime()) {
  for (SimulatedServer& server : cluster.servers()) {
    readings_.push_back(server.power().GetReading());
  }
  tasks_.Spawn(UpdatePeriodically());
}

const CauseMeter::Totals& CauseMeter::Update() {
  const TimePoint now = cluster_.world().clock().GetTime();
  const double off_joules =
      cluster_.config().node.off_watts * ToSeconds(now - std::exchange(update_time_, now));
  const Leader* const leader = cluster_.FindLeader();
  const PowerPlan empty_plan;
  const PowerPlan& plan = leader != nullptr ? leader->plan() : empty_plan;
  // The meters of added servers start at zero.
  readings_.resize(
      cluster_.servers().size(),
      {.disks = std::vector<DiskMeterReading>(cluster_.config().node.GetDeviceCount())});
  for (size_t server_index = 0; SimulatedServer& server : cluster_.servers()) {
    BmcReading& current = readings_[server_index++];
    const BmcReading previous = std::exchange(current, server.power().GetReading());
    AttributeDiskEnergy(plan, server.id(), IsNodeRunning(leader, server), previous, current,
                        totals_.disk_joules);

    const auto node = plan.nodes.find(server.id());
    if (node == plan.nodes.end() || node->second.cause != EnergyCause::kReserve) continue;
    totals_.reserve_cluster_joules += std::max(0.0, current.joules - previous.joules - off_joules);
    for (size_t index = 0; index < current.disks.size(); ++index) {
      totals_.reserve_disk_joules += current.disks[index].joules - previous.disks[index].joules;
    }
  }
  return totals_;
}

Task<> CauseMeter::UpdatePeriodically() {
  for (;;) {
    // Each update uses the current plan, so it needs only a few for each plan.
    co_await cluster_.world().clock().SleepFor(
        std::max(kUpdateInterval, cluster_.config().controller.min_plan_interval / 3));
    Update();
  }
}

}  // namespace spindown
