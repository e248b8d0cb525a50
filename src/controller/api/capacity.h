#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "controller/state/cluster_state.h"

namespace spindown {

struct ClusterCapacity {
  // Space for homes, without the nodes and disks that have failed or are being drained.
  uint64_t total_bytes = 0;
  // Space that all replicas of all volumes reserve.
  uint64_t placed_bytes = 0;
  uint64_t unreserved_bytes = 0;  // What thin volumes can add to `placed_bytes`.
  uint64_t unlisted_bytes = 0;    // The part of `placed_bytes` in homes that no volume lists.
};

ClusterCapacity SumCapacity(const ClusterState& cluster);

// What the free space allows. The fields err on the safe side by up to one run for each disk.
struct SpaceHeadroom {
  uint64_t max_volume_bytes = 0;  // Of a new volume with two replicas.
  // The nodes whose homes could not all be rebuilt after the failure of that one node.
  std::vector<NodeId> unrepairable_nodes;
  std::vector<std::string> unrepairable_racks;  // Likewise, after the failure of all its nodes.
  uint64_t repair_reserve_bytes = 0;            // `max_volume_bytes` excludes it.
};

// The homes that the failure of each node would destroy.
struct RepairDemands {
  struct Node {
    uint64_t size = 0;
    uint64_t max_run_size = 0;
    std::map<uint64_t, uint32_t> run_size_counts;  // Of the largest run of each volume.
    // The part of `size` that cannot go to each node.
    absl::flat_hash_map<NodeId, uint64_t> partner_sizes;
  };

  // What one volume adds to a Node, or with a `partner`, to its `partner_sizes`.
  struct Share {
    NodeId node = 0;
    NodeId partner = 0;
    uint64_t size = 0;
    uint64_t max_run_size = 0;
  };
  using Shares = std::vector<Share>;

  static Shares ListShares(const VolumeRecord& volume);
  // `sign` is 1 or -1.
  void AddShares(const Shares& shares, int sign = 1);

  std::map<NodeId, Node> nodes;
};

SpaceHeadroom ComputeSpaceHeadroom(const ClusterState& cluster, const RepairDemands& demands,
                                   const Config& config);

}  // namespace spindown
