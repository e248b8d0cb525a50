#pragma once

#include <absl/functional/function_ref.h>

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
  // A hash of the listening socket of its gateway, which one process holds at a time. 0 in entries
  // of the releases before it, whose processes have ended.
  uint64_t listener_id = 0;
  // Its export name has the identity token, so the client cannot reconnect to another volume.
  bool has_identity_token = false;
};

// Keyed by volume ID. Gateways write it by compare-and-swap, and it is deleted with its volume.
//
// A gateway completes a handshake only while it has an entry, so a transaction that compares the
// revision of a list without connections and orphans proves that no client is connected. The
// entries of a failed gateway stay until it restarts; see GatewayRestartRecord.
//
// An entry vanishes without a trace only if its client has closed the connection. Any other client
// may still be connected or reconnect, until a connection with a higher number has written.
struct ConnectionListRecord {
  static constexpr std::string_view kKeyPrefix = "connections/";
  // Beyond this count, each gateway lists only its newest connection.
  static constexpr size_t kMaxDetailedCount = 256;
  static constexpr size_t kMaxCount = 2048;
  static constexpr size_t kMaxOrphanCount = 64;

  std::vector<ClientConnection> connections;
  // For each replaced gateway instance that may still run: its newest entry. Sorted by number.
  std::vector<ClientConnection> orphans;
  // The highest number of a connection that has ended although its client did not close it, or
  // has become an orphan.
  uint64_t interrupted_number = 0;
  // Some client has opened the volume without the identity token. A gateway stores this before it
  // completes such a handshake.
  bool was_opened_by_name = false;

  // Unlists the connections that satisfy `is_replaced`. A gateway that holds the socket
  // `listener_id` knows that the earlier processes on that socket have ended.
  void UnlistReplaced(uint64_t listener_id,
                      absl::FunctionRef<bool(const ClientConnection&)> is_replaced);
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
