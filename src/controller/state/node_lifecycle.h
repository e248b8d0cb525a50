#pragma once

#include <optional>
#include <string>

#include "controller/state/trigger.h"
#include "controller/telemetry/event_log.h"
#include "policy/observation.h"
#include "power/bmc_client.h"

namespace spindown {

struct PendingBoot {
  TimePoint start_time;
  bool is_commanded = false;  // By this leader. False for a boot that the BMC reported.
  // Heartbeats up to this boot ID come from a process that the BMC is ending.
  BootId ignored_boot_id = 0;
};

// The power and liveness state machine of one node, and the only writer of
// NodeObservation::power_state. Components report events, and it derives the transitions:
//
//   kOn <-> kDraining -> kOff                 ApplyRecord
//   kOn, kDraining, kBooting -> kFailed       MarkFailed, FailBoot
//   any state -> kBooting                     MarkBooting
//   kBooting -> kOff, or kFailed if crashed   CompleteForcedOff
//   kOff, kBooting, kFailed -> running        RecordHeartbeat, and nothing else
//
// Each transition records an event and requests a plan. Times are of Runtime::clock.
class NodeLifecycle {
 public:
  // Starts in the state of `node.record`.
  NodeLifecycle(NodeObservation& node, const Clock& clock, EventLog& events, Trigger& changed);

  NodePowerState state() const { return node_.power_state; }
  bool is_running() const {
    return state() == NodePowerState::kOn || state() == NodePowerState::kDraining;
  }
  TimePoint state_change_time() const { return state_change_time_; }
  const std::string& state_reason() const { return state_reason_; }
  // 0 before the first heartbeat of this term.
  BootId heartbeat_boot_id() const { return heartbeat_boot_id_; }
  TimePoint heartbeat_time() const { return heartbeat_time_; }
  // Of the first heartbeat since the node last booted or failed, or else of the election.
  TimePoint running_since() const { return running_since_; }
  // True if it has failed by a timeout alone, so that it may still run.
  bool IsSilent() const;
  // The last report of the current boot was built after this time.
  std::optional<TimePoint> report_time() const { return report_time_; }
  // After the last failure or restart.
  std::optional<TimePoint> rejoin_time() const { return rejoin_time_; }
  const std::optional<PendingBoot>& pending_boot() const { return pending_boot_; }
  // The revision of the record for which P3 was verified, or 0.
  Revision power_off_revision() const { return power_off_revision_; }
  // Unset if the BMC has not answered since the last transition.
  std::optional<BmcPowerState> GetBmcPowerState() const;
  // True from a transition to kOff until the BMC has reported that the server is off.
  bool is_shutdown_pending() const { return is_shutdown_pending_; }
  bool HasBootEnded(BootId boot_id) const;

  // Call it after NodeObservation::record has replaced `previous`.
  void ApplyRecord(const NodeRecord& previous);
  void RecordBmcPowerState(std::optional<BmcPowerState> state, TimePoint reading_time);
  // Requires !HasBootEnded(boot_id). Returns true for the first heartbeat of that boot.
  bool RecordHeartbeat(BootId boot_id);
  // The last heartbeat carried a report.
  void RecordReport(TimePoint report_time);
  void MarkFailed(std::string reason, bool is_timeout = false);

  // Precedes the commit of kDraining, whose transition gets `reason`.
  void SetDrainReason(std::string reason) { state_reason_ = std::move(reason); }
  void PermitPowerOff(Revision draining_revision) { power_off_revision_ = draining_revision; }
  void RevokePowerOff() { power_off_revision_ = 0; }

  void AbandonShutdown() { is_shutdown_pending_ = false; }

  // From here on caps count a boot. The state changes only with MarkBooting.
  void BeginBoot();
  // The BMC has accepted the command.
  void ConfirmBootCommand(BootId ignored_boot_id);
  void MarkBooting(std::string reason);
  void CancelBoot() { pending_boot_.reset(); }
  void FailBoot(std::string reason);

  // Heartbeats of a pending boot are ignored until the forced power-off is cancelled or completed.
  void BeginForcedOff();
  void CancelForcedOff();
  void CompleteForcedOff(std::string reason);

 private:
  void SetState(NodePowerState state, std::string reason);

  NodeObservation& node_;
  const Clock& clock_;
  EventLog& events_;
  Trigger& changed_;
  TimePoint state_change_time_ = clock_.GetTime();
  std::string state_reason_;
  BootId heartbeat_boot_id_ = 0;
  TimePoint heartbeat_time_ = clock_.GetTime();
  TimePoint running_since_ = clock_.GetTime();
  bool is_shutdown_pending_ = false;
  bool has_timed_out_ = false;
  std::optional<TimePoint> report_time_;
  std::optional<TimePoint> rejoin_time_;
  std::optional<PendingBoot> pending_boot_;
  Revision power_off_revision_ = 0;
  std::optional<BmcPowerState> bmc_power_state_;
  TimePoint reading_time_;
  TimePoint min_reading_time_;  // An earlier BMC reading may predate a change of power.
};

}  // namespace spindown
