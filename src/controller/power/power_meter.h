#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "controller/membership/term_verifier.h"
#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"
#include "controller/state/power_limits.h"
#include "controller/telemetry/energy_ledger.h"
#include "controller/telemetry/event_log.h"
#include "power/bmc_client.h"

namespace spindown {

// What must still hold when a reset is sent. Both functions can be null.
struct ResetConditions {
  // Is called after the last suspension.
  std::function<Result<>()> check_state;
  // Repeats the probe of `probe_time` if that is outdated by then.
  std::function<Task<bool>()> is_process_lost;
  TimePoint probe_time;
};

// Polls the BMCs, and stores their readings in the ClusterState and the EnergyLedger. It is the
// only user of the BmcClient, and neither meters nor resets a server that fails CheckBmcIdentity.
class PowerMeter {
 public:
  PowerMeter(const LeaderEnvironment& environment, BmcClient& bmc, EventLog& events,
             ClusterState& cluster, const PowerLimits& limits, EnergyLedger& ledger,
             TermVerifier& term_verifier)
      : environment_(environment),
        bmc_(bmc),
        events_(events),
        cluster_(cluster),
        limits_(limits),
        ledger_(ledger),
        term_verifier_(term_verifier) {}

  void StartPolling() { tasks_.Spawn(PollPeriodically()); }
  // Requests a reading from every BMC, and waits for them until `deadline`.
  Task<> CollectReadings(TimePoint deadline);
  // Requests a new reading and waits for it. Keeps the last reading on failure.
  Task<> ReadNode(NodeEntry& node);

  // Fails unless the BMC of `node` is accepted. Suspends only if there is no reading yet.
  Task<Result<>> VerifyBmc(NodeEntry& node);
  // Sends nothing unless VerifyBmc succeeds, the term is verified, and `conditions` hold. Only the
  // power-offs of an emergency work without the metadata store.
  Task<Result<>> ResetServer(NodeEntry& node, ResetType type, ResetConditions conditions = {});
  // True if the BMC reports kOff, and no commanded power-on can take effect or be reported later.
  bool IsConfirmedOff(const NodeEntry& node) const;
  // True if `node` has exited, and its host has rejected or outlasted its power-off.
  bool HasFailedPowerOff(const NodeEntry& node) const;

  // The powered servers whose watts are unknown, and therefore estimated.
  std::vector<NodeId> FindUnmeteredNodes() const;
  // Without a reading, these use the configured watts or the last metered ones, whichever are
  // higher. A pending boot counts in full.
  double GetNodeWatts(const NodeEntry& node) const;
  double GetClusterWatts() const;
  double GetBootWatts(const NodeEntry& node) const;
  // The watts that a cap reserves beyond those of a server that is off: for a powered `node` in its
  // current state, and for a boot of it.
  double GetReservedWatts(const NodeEntry& node) const;
  double GetReservedBootWatts(const NodeEntry& node) const;
  // True if there is a cap, and the other powered servers and a boot of `node` exceed it.
  bool WouldExceedCap(const NodeEntry& node) const;

 private:
  struct BmcHistory {
    // Of a power-on command that the BMC has not reported yet, or of the first reading of this
    // term if an earlier leader may have sent one.
    std::optional<TimePoint> power_on_time;
    BootId reported_boot_id = 0;  // The last boot during which the BMC reported kOn.
    Result<> power_off_status;    // Of the last request, until the node runs or the server is off.
  };

  // True if a state that was read at `reading_time` can predate the last start of the node.
  bool MayStateLag(const NodeEntry& node, TimePoint reading_time) const;
  void UpdateOffConfirmation(NodeEntry& node);
  void UpdateShutdownBlock(NodeEntry& node);
  Duration GetPollInterval(const NodeEntry& node) const;
  Task<> PollNode(NodeEntry& node);
  void StoreReading(NodeEntry& node, Result<BmcReading> reading, TimePoint reading_time);
  Task<> PollPeriodically();

  const LeaderEnvironment& environment_;
  BmcClient& bmc_;
  EventLog& events_;
  ClusterState& cluster_;
  const PowerLimits& limits_;
  EnergyLedger& ledger_;
  TermVerifier& term_verifier_;
  std::map<NodeId, BmcHistory> histories_;
  std::map<NodeId, TimePoint> poll_times_;
  std::set<NodeId> pending_nodes_;
  WaitQueue completed_;
  TaskScope tasks_;
};

}  // namespace spindown
