#include "fault_simulation/cap_checker.h"

#include <algorithm>

namespace spindown::fault_simulation {
namespace {

// No server is powered for a shorter time.
constexpr Duration kSampleInterval = 100ms;
// A boot command can be in flight while the cap is set.
constexpr Duration kSettlingTime = 1s;

}  // namespace

CapChecker::CapChecker(SimulationContext& context) : context_(context) {
  tasks_.Spawn(SampleCluster());
}

Task<> CapChecker::SampleCluster() {
  while (true) {
    co_await context_.clock.SleepFor(kSampleInterval);
    const auto stored =
        DecodeRecord<CapRecord>(context_.cluster.metadata().Get(MakeKey<CapRecord>("")));
    if (stored && !stored->record.cap.is_soft) CheckCap(stored->record.cap, stored->revision);
  }
}

void CapChecker::CheckCap(const PowerCap& cap, Revision revision) {
  const PowerSample sample = MeasurePower();
  const TimePoint now = context_.clock.GetTime();
  if (revision != cap_revision_ || sample.external_boot_count != external_boot_count_) {
    cap_revision_ = revision;
    external_boot_count_ = sample.external_boot_count;
    is_met_ = false;
    has_leader_cap_ = false;
    disturbance_time_ = now;
  }
  if (const Leader* const leader = context_.cluster.FindLeader()) {
    const uint64_t started_count = leader->planner().started_plan_count();
    const bool had_cap = std::exchange(has_leader_cap_, leader->observation().cap == cap);
    // The count restarts in each term.
    if (!had_cap || started_count < outdated_plan_count_) outdated_plan_count_ = started_count;
  }
  const bool is_within_cap = cap.Allows(sample.machine_count, sample.watts);
  if (is_met_ && !is_within_cap) {
    context_.ReportViolation("cap: {} machines draw {:.1f} W, above a hard cap that was met",
                             sample.machine_count, sample.watts);
  }
  if (!is_met_ && is_within_cap && now - disturbance_time_ >= kSettlingTime &&
      !(cap.max_watts && sample.has_concurrent_spin_ups) && IsPlanExecuted(cap)) {
    context_.world.probes().RecordHit("checker.cap_met");
    is_met_ = true;
  }
}

CapChecker::PowerSample CapChecker::MeasurePower() {
  PowerSample sample;
  for (SimulatedServer& server : context_.cluster.servers()) {
    sample.external_boot_count += server.external_boot_count();
    const BmcReading reading = server.power().GetReading();
    if (reading.power_state != BmcPowerState::kOff) {
      ++sample.machine_count;
    } else if (const auto node = context_.GetMetadata<NodeRecord>(server.id());
               node.is_removed && !node.is_removal_pending) {
      continue;  // The standby power of a former member is outside the cap.
    }
    sample.has_concurrent_spin_ups |=
        std::ranges::count(reading.disks, DiskState::kSpinningUp, &DiskMeterReading::state) > 1;
    sample.watts += reading.watts;
  }
  return sample;
}

bool CapChecker::HasPlannedFor(const Leader& leader, const PowerCap& cap) const {
  return leader.observation().cap == cap && leader.planner().plan_count() > outdated_plan_count_;
}

bool CapChecker::IsPlanExecuted(const PowerCap& cap) {
  const Leader* const leader = context_.cluster.FindLeader();
  if (leader == nullptr || !HasPlannedFor(*leader, cap) || !leader->plan().cap_obstacle.empty()) {
    return false;
  }
  return std::ranges::all_of(context_.cluster.servers(), [&](SimulatedServer& server) {
    const auto plan = leader->plan().nodes.find(server.id());
    if (plan == leader->plan().nodes.end()) return false;
    if (server.power().power_state() == BmcPowerState::kOff) return !plan->second.should_be_powered;
    const NodePowerState state = leader->observation().nodes.at(server.id()).power_state;
    // The plan reserves no watts for a boot that the leader has not noticed.
    const bool is_boot_unnoticed = cap.max_watts && state == NodePowerState::kOn &&
                                   server.power().power_state() == BmcPowerState::kPoweringOn;
    return plan->second.should_be_powered && state != NodePowerState::kOff && !is_boot_unnoticed;
  });
}

}  // namespace spindown::fault_simulation
