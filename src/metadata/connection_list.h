#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/units.h"

namespace spindown {

struct ClientConnection {
  uint64_t number = 0;       // See OpenVolumeResponse.
  uint64_t fence_token = 0;  // The connection is unusable unless the VolumeRecord has this token.
  std::string gateway_name;
  std::string client_address;
  std::string client_name;  // The common name of its TLS certificate, or empty.
  WallTime open_time;
  uint64_t gateway_instance_id = 0;  // Random, for each gateway process.
  // Another running gateway has `gateway_name`, so no restart proves that this entry is stale.
  bool is_gateway_name_shared = false;
  // If set, this entry also represents the unlisted connections of its gateway, of any client,
  // whose numbers lie between this value and `number`.
  std::optional<uint64_t> min_omitted_number;
};

// Keyed by volume ID. Gateways write it by compare-and-swap, and it is deleted with its volume.
//
// A gateway completes a handshake only while it has an entry, so a transaction that compares the
// revision of an empty list proves that no client is connected. The entries of a failed gateway
// stay until it restarts; see GatewayRestartRecord.
struct ConnectionListRecord {
  static constexpr std::string_view kKeyPrefix = "connections/";
  // Beyond this count, each gateway lists only its newest connection.
  static constexpr size_t kMaxDetailedCount = 256;
  static constexpr size_t kMaxCount = 2048;

  std::vector<ClientConnection> connections;
};

// Keyed by gateway name. A starting gateway stores the instances that have entries under its name,
// and removes those entries after kRemovalDelay. An instance that is still running finds its ID
// here, and sets ClientConnection::is_gateway_name_shared.
struct GatewayRestartRecord {
  static constexpr std::string_view kKeyPrefix = "gateway-restarts/";
  static constexpr Duration kPollInterval = 4s;
  static constexpr Duration kRemovalDelay = 3 * kPollInterval;

  std::vector<uint64_t> replaced_instance_ids;

  bool ReplacesInstance(uint64_t instance_id) const {
    return std::ranges::count(replaced_instance_ids, instance_id) > 0;
  }
  bool RemovesEntry(const ClientConnection& entry) const {
    return !entry.is_gateway_name_shared && ReplacesInstance(entry.gateway_instance_id);
  }
};

}  // namespace spindown
