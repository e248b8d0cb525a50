#pragma once

// The commands that limit power, which the CLI and the fault simulation share. See "Sources" in
// docs/design/power-control.md.

#include <optional>
#include <string>

#include "deployment/api_session.h"
#include "metadata/power_order_record.h"

namespace spindown {

struct CapArguments {
  std::optional<double> shed_percent;
  std::optional<uint32_t> max_machines;
  std::optional<double> max_watts;
  std::optional<double> expiry_seconds;
  bool is_soft = false;
  bool is_dry_run = false;
};

struct PowerRestoreArguments {
  bool is_for_all_sources = true;
  std::string only_limit;  // "cap" or "emergency". Empty: both.
};

ApiRequest MakeCapRequest(const PowerOrigin& origin, const CapArguments& arguments);
ApiRequest MakePolicyRequest(const std::string& policy_name);
ApiRequest MakeQuiesceRequest();

// Both retry even while no controller runs, because a UPS sends each event once. They return the
// last response.
Task<Result<ApiJson>> RunPowerRestore(ApiSession& session, PowerOrigin origin,
                                      PowerRestoreArguments arguments);
Task<Result<ApiJson>> RunPowerEmergency(ApiSession& session, PowerOrigin origin,
                                        double deadline_seconds);
// Renews the emergency that RunPowerEmergency began at `start_time`, until it has ended. Fails
// after 10 minutes without a leader.
Task<Result<>> RunEmergencyRenewals(ApiSession& session, PowerOrigin origin,
                                    double deadline_seconds, TimePoint start_time);

}  // namespace spindown
