#pragma once

// The detection of partial partitions. These messages are sent only while a peer does not answer,
// and affect availability, never safety.

#include <string>
#include <vector>

#include "base/identifiers.h"
#include "base/units.h"
#include "rpc/method.h"

namespace spindown {

struct SilentPeer {
  std::string address;  // Empty for the metadata store.
  Duration silence{};   // Unscaled time for which it has answered no probe.
};

struct ReportLinksResponse {
  std::vector<NodeId> unreachable_nodes;       // They run, so their links to the sender are broken.
  std::vector<std::string> stopped_addresses;  // No node runs there. The sender ends their probes.
  std::vector<std::string> probe_addresses;    // As in a ProbeLinksRequest.
};

// From a node or a gateway to the leader. It replaces the sender's last report.
struct ReportLinksRequest {
  static constexpr Method kMethod = Method::kReportLinks;
  using Response = ReportLinksResponse;

  NodeId node = 0;  // 0 for a gateway.
  std::string gateway_name;
  std::vector<VolumeId> open_volumes;  // Of a gateway.
  std::vector<SilentPeer> silent_peers;
};

// From the leader to a node: probe these nodes, and report those that do not answer.
struct ProbeLinksRequest {
  static constexpr Method kMethod = Method::kProbeLinks;
  using Response = EmptyResponse;

  std::vector<std::string> addresses;  // See SilentPeer::address.
};

}  // namespace spindown
