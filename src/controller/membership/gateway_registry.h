#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "controller/election/leader_store.h"
#include "controller/state/leader_environment.h"
#include "controller/state/trigger.h"
#include "metadata/export_name.h"
#include "metadata/gateway_list_record.h"
#include "metadata/schema.h"
#include "rpc/control_messages.h"

namespace spindown {

// Tracks gateways by their heartbeats, for `status` and NBD URIs.
class GatewayRegistry {
 public:
  static constexpr size_t kMaxGatewayCount = 4096;

  struct Gateway {
    GatewayIdentity identity;
    TimePoint heartbeat_time;
  };

  GatewayRegistry(const LeaderEnvironment& environment, LeaderStore& store)
      : environment_(environment), store_(store) {}

  // Reads the gateways that earlier terms knew, and starts saving changes.
  Task<Result<>> Load();
  Result<EmptyResponse> HandleHeartbeat(GatewayHeartbeatRequest heartbeat);

  // By name. A gateway that has been silent for a day is dropped.
  const std::map<std::string, Gateway>& gateways() const { return gateways_; }
  bool IsRunning(const Gateway& gateway) const;
  bool IsRunning(const std::string& name) const;
  // Names the first running gateway, or else the first known one. A loopback address,
  // which only one host can use, comes last in each group.
  std::optional<std::string> MakeNbdUri(const ExportName& export_name) const;

 private:
  Task<> SaveChanges();

  const LeaderEnvironment& environment_;
  LeaderStore& store_;
  std::map<std::string, Gateway> gateways_;
  Trigger changed_;
  TaskScope tasks_;
};

}  // namespace spindown
