#pragma once

#include <cstdint>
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
};

// Keyed by volume ID. Gateways write it by compare-and-swap, and it is deleted with its volume.
//
// A gateway completes a handshake only while it has an entry, so a transaction that compares the
// revision of an empty list proves that no client is connected. The entries of a failed gateway
// stay until it restarts.
struct ConnectionListRecord {
  static constexpr std::string_view kKeyPrefix = "connections/";
  // Beyond this count, each gateway lists only its newest connection.
  static constexpr size_t kMaxDetailedCount = 256;
  static constexpr size_t kMaxCount = 2048;

  std::vector<ClientConnection> connections;
};

}  // namespace spindown
