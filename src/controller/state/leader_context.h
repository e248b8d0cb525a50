#pragma once

#include "base/config/config.h"
#include "controller/election/leader_store.h"
#include "controller/state/cluster_state.h"
#include "controller/state/planner.h"
#include "controller/telemetry/event_log.h"
#include "device/disk_profile.h"
#include "power/bmc_client.h"
#include "runtime/runtime.h"

namespace spindown {

// The referenced objects must outlive the Controller.
struct ControllerOptions {
  Runtime& runtime;
  MetadataStore& metadata;
  BmcClient& bmc;
  const Config& config;
  std::string api_url;  // Published in the LeaderRecord.
  PolicyFactory make_policy = MakePowerPolicy;
};

enum class ShutdownPhase : uint8_t {
  kNone,
  kQuiescing,    // Managers admit no write. No boot, handover or migration starts.
  kPoweringOff,  // In addition, every node powers off, even if it holds a needed copy.
};

// The state that the components of one term share.
struct LeaderContext {
  LeaderContext(const ControllerOptions& options, const Election& election)
      : runtime(options.runtime),
        bmc(options.bmc),
        config(options.config),
        term(election.leader().record.term),
        store(runtime, options.metadata, election),
        planner(runtime, config, options.make_policy, store, events, cluster) {}

  TimePoint GetTime() const { return runtime.clock.GetTime(); }
  Duration ToClockDuration(Duration model_duration) const {
    return spindown::ToClockDuration(config, model_duration);
  }
  bool is_shutting_down() const { return shutdown_phase != ShutdownPhase::kNone; }

  Runtime& runtime;
  BmcClient& bmc;
  const Config& config;
  const DiskProfile disk_profile = ResolveDiskProfile(config.disk);
  const uint64_t term;
  LeaderStore store;
  EventLog events{runtime, store};
  ClusterState cluster{runtime, config, store, events};
  Planner planner;
  // The operator's cap. ClusterObservation::cap can be lower; see BootSequencer::GetPolicyCap.
  std::optional<PowerCap> cap;
  ShutdownPhase shutdown_phase = ShutdownPhase::kNone;
  // Until then, servers can still be off because of the last emergency.
  TimePoint emergency_recovery_deadline;
  // See HistoryGate. Until then no volume changes or gets a manager, and nothing is collected.
  bool is_history_confirmed = false;
};

}  // namespace spindown
