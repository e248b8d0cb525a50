#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "controller/election/leader_store.h"
#include "controller/operations.h"
#include "controller/power/emergency_power_off.h"
#include "controller/power/power_meter.h"
#include "controller/power/request_order.h"
#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"
#include "controller/state/planner.h"
#include "controller/state/power_limits.h"
#include "controller/telemetry/energy_ledger.h"
#include "controller/telemetry/event_log.h"
#include "rpc/control_messages.h"

namespace spindown {

// Stops the whole cluster: for a power emergency, or before a planned shutdown.
//
// An emergency is a lease of each of its sources, and survives a failover. A lease expires
// controller.emergency_hold_seconds after its deadline or its last renewal, whichever is later. The
// emergency ends once every lease is withdrawn or has expired, or with evidence that power has
// returned: a server boots without a command, or a controller whose host has booted since finds no
// node from before the emergency.
class ShutdownService {
 public:
  ShutdownService(const LeaderEnvironment& environment, LeaderStore& store, EventLog& events,
                  ClusterState& cluster, Planner& planner, PowerLimits& limits, PowerMeter& meter,
                  EnergyLedger& ledger)
      : environment_(environment),
        store_(store),
        events_(events),
        cluster_(cluster),
        planner_(planner),
        limits_(limits),
        meter_(meter),
        ledger_(ledger) {}

  Task<Result<>> Load();
  ProbeLeaderResponse DescribeUnsavedEmergency() const;
  // Adopts the unsaved emergency of an earlier leader. Returns false if the same or a later version
  // is known, or if its hold time has passed. Call it after Load, and then call ResumeEmergency.
  bool InheritEmergency(const ProbeLeaderResponse& copy);
  // Continues or ends a loaded emergency. Requires the first heartbeats of the running nodes.
  void ResumeEmergency(WallTime process_start_time, WallTime host_boot_time);
  void ApplyPlan();

  Task<Result<ShutdownOutcome>> Quiesce();
  // `deadline` is unscaled time from now. A repeated call can only bring the deadline forward.
  Task<Result<ShutdownOutcome>> StartEmergency(Duration deadline, PowerOrigin origin);
  // Extends the lease of the request that `origin` sent `age` ago with `deadline`, and repeats that
  // request if no leader has stored it. Fails with kConflict once the lease has ended.
  Result<> RenewEmergency(Duration deadline, Duration age, const PowerOrigin& origin,
                          WallTime host_boot_time);
  Task<Result<>> WithdrawEmergency(RestoreRequest request);
  std::vector<std::string> GetEmergencySources() const;
  bool is_emergency() const { return emergency_.has_value(); }

 private:
  struct Withdrawal {
    RestoreRequest request;
    TimePoint time;
  };

  void SetPhase(ShutdownPhase phase);
  // True if this term has withdrawn the source of `origin` since its request, `age` ago.
  bool WasWithdrawn(const PowerOrigin& origin, Duration age) const;
  std::string GetSourceName(const PowerOrigin& origin) const;
  void BeginEmergency(Duration deadline, const PowerOrigin& origin);
  // Adds `source` to the emergency, or extends its hold time.
  void AddSource(const std::string& source, WallTime deadline);
  Task<Result<>> EndEmergency(std::string reason);
  Task<> RunEmergency();
  Task<> ResumeAfterQuiesce();
  Task<> HandlePowerReturn(const char* evidence);
  Task<Result<>> SaveEmergency();
  Task<> SaveOrLogError();
  Task<> SaveState();
  bool HasStartingNode() const;
  bool HasReclaimableData() const;
  // Both return an empty string if there is none.
  std::string FindUnsealedVolume() const;
  std::string FindPoweredNode() const;
  ShutdownOutcome MakeOutcome(TimePoint start_time, std::string obstacle) const;

  const LeaderEnvironment& environment_;
  LeaderStore& store_;
  EventLog& events_;
  ClusterState& cluster_;
  Planner& planner_;
  PowerLimits& limits_;
  PowerMeter& meter_;
  EnergyLedger& ledger_;
  std::optional<EmergencyRecord> emergency_;
  RequestOrder order_{store_, "emergency"};
  // EmergencyRecord::source_deadlines on the monotonic clock, which never jumps.
  std::map<std::string, TimePoint> source_deadlines_;
  std::string stored_emergency_;                // Encoded. Empty if the store has none.
  uint64_t stored_version_ = 0;                 // Of `order_`.
  std::optional<EmergencyPowerOff> power_off_;  // Set in the phase kPoweringOff.
  std::set<NodeId>
      inherited_off_nodes_;  // Confirmed to be off by the last leader of the emergency.
  // This process is newer than the emergency, and has found no node from before it.
  bool has_restarted_ = false;
  std::vector<Withdrawal> withdrawals_;  // The latest of this term, oldest first.
  Semaphore save_mutex_{1};
  TaskScope tasks_;
  TaskScope renewal_save_;
  TaskScope procedure_;  // RunEmergency or ResumeAfterQuiesce.
};

}  // namespace spindown
