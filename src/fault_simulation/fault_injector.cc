#include "fault_simulation/fault_injector.h"

#include "fault_simulation/identity_faults.h"
#include "fault_simulation/leader_faults.h"
#include "fault_simulation/network_faults.h"
#include "fault_simulation/process_faults.h"
#include "fault_simulation/rack_faults.h"
#include "fault_simulation/storage_faults.h"

namespace spindown::fault_simulation {

FaultInjector::FaultInjector(SimulationContext& context, ClientWorkload& workload)
    : state_{.context = context, .workload = workload} {
  std::vector<FaultType> all_types;
  for (const auto& types : {ListProcessFaults(), ListNetworkFaults(), ListStorageFaults(),
                            ListIdentityFaults(), ListRackFaults(context.scenario)}) {
    all_types.insert(all_types.end(), types.begin(), types.end());
  }
  const double enabled_fraction = DrawChoice(state_.random, {0.15, 0.4, 1.0});
  while (fault_types_.empty()) {
    for (const FaultType& type : all_types) {
      if (!state_.random.DrawBernoulli(enabled_fraction)) continue;
      fault_types_.insert(fault_types_.end(), DrawChoice(state_.random, {1, 2, 6}), type);
    }
  }
}

Task<> FaultInjector::Stop() {
  schedule_.CancelAll();
  state_.is_stopped = true;
  state_.stopped.NotifyAll();
  co_await faults_.Join();
}

Task<> FaultInjector::RunSchedule() {
  faults_.Spawn(PauseLeaderInEmergency(state_));
  while (true) {
    const Duration max_interval = state_.context.scenario.max_fault_interval;
    co_await state_.context.clock.SleepFor(
        DrawDuration(state_.random, max_interval / 20, max_interval));
    do {
      if (state_.random.DrawBernoulli(0.7)) state_.workload.TriggerBursts();
      // A change of the metadata marks a recovery, a truncation, a migration or a power-off.
      if (state_.random.DrawBernoulli(0.3)) co_await WaitForMetadataChange();
      co_await state_.context.clock.SleepFor(DrawDuration(state_.random, 50us, 100ms));
      const FaultType& type = fault_types_[state_.random.DrawBelow(fault_types_.size())];
      state_.context.world.probes().RecordHit(type.probe_name);
      faults_.Spawn(type.inject(state_));
    } while (state_.random.DrawBernoulli(0.4));
  }
}

Task<> FaultInjector::WaitForMetadataChange() {
  const Revision revision = state_.cluster.metadata().revision();
  const TimePoint deadline = state_.context.clock.GetTime() + 3s;
  while (state_.cluster.metadata().revision() == revision &&
         state_.context.clock.GetTime() < deadline) {
    co_await state_.context.clock.SleepFor(1ms);
  }
}

}  // namespace spindown::fault_simulation
