#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace spindown {

// The stored fields of a GatewayHeartbeatRequest.
struct GatewayIdentity {
  std::string nbd_address;
  uint32_t process_id = 0;
  bool requires_tls = false;
  std::string name;
  uint32_t feature_level = 1;
  bool operator==(const GatewayIdentity&) const = default;
};

// The gateways that have sent a heartbeat within the last day. Only the leader writes it.
struct GatewayListRecord {
  static constexpr std::string_view kKeyPrefix = "gateways";

  std::vector<GatewayIdentity> gateways;
};

}  // namespace spindown
