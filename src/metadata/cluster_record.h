#pragma once

#include <cstdint>
#include <string_view>

namespace spindown {

// Of the nodes that are not removed. One leader and one etcd cluster serve this many.
inline constexpr uint32_t kMaxNodeCount = 1000;

// Under the key MakeKey<ClusterRecord>(""). The first node creates it, and it never changes.
struct ClusterRecord {
  static constexpr std::string_view kKeyPrefix = "cluster-id";

  uint64_t id = 0;  // Random and nonzero. Data directories and disks store it.
};

}  // namespace spindown
