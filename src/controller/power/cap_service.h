#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "controller/election/leader_store.h"
#include "controller/operations.h"
#include "controller/power/power_meter.h"
#include "controller/power/request_order.h"
#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"
#include "controller/state/leader_view.h"
#include "controller/state/planner.h"
#include "controller/state/power_limits.h"
#include "controller/telemetry/event_log.h"

namespace spindown {

struct ShedReserve {
  uint32_t machine_count = 0;
  double watts = 0;
  Duration estimated_time{};
};

// Stores the cap of each source and presents the lowest to the policy. BootSequencer enforces it.
class CapService {
 public:
  CapService(const LeaderEnvironment& environment, LeaderStore& store, EventLog& events,
             ClusterState& cluster, Planner& planner, PowerLimits& limits, const LeaderView& view,
             PowerMeter& meter)
      : environment_(environment),
        store_(store),
        events_(events),
        cluster_(cluster),
        planner_(planner),
        limits_(limits),
        view_(view),
        meter_(meter) {}

  Task<Result<>> Load();
  Task<Result<CapOutcome>> SetCap(CapRequest request);
  Task<Result<>> ClearCap(RestoreRequest request);

  const std::optional<CapRecord>& record() const { return record_; }
  // The combined cap, with the lower machine limit of a shed while its outage lasts.
  PowerCap GetEnforcedCap() const;
  ShedReserve GetShedReserve() const;
  // Why it is unknown whether `cap` is met. Empty unless it limits watts that are not all metered.
  std::string FindMeteringGap(const PowerCap& cap) const;

 private:
  std::vector<SourceCap> GetSourceCaps() const;
  CapRecord MakeRecord(const CapRequest& request) const;
  // Requires `mutex_`.
  Task<Result<>> CommitRecord(std::optional<CapRecord> record, std::string reason);
  void ApplyRecord(std::optional<CapRecord> record);
  Task<> PreviewCap(PowerCap cap, CapOutcome& outcome) const;
  Task<> WaitForCap(std::string source, CapOutcome& outcome);
  const NodeEntry* FindExcessNode() const;
  std::string FindObstacle() const;
  Task<> ExpireCaps();

  const LeaderEnvironment& environment_;
  LeaderStore& store_;
  EventLog& events_;
  ClusterState& cluster_;
  Planner& planner_;
  PowerLimits& limits_;
  const LeaderView& view_;
  PowerMeter& meter_;
  std::optional<CapRecord> record_;
  // SourceCap::expiry_time by source, on the monotonic clock, which never jumps.
  std::map<std::string, TimePoint> expiry_times_;
  RequestOrder order_{store_, "cap"};
  Trigger record_changed_;
  Semaphore mutex_{1};
  TaskScope tasks_;
};

}  // namespace spindown
