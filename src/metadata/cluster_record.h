#pragma once

#include <cstdint>
#include <string_view>

namespace spindown {

// Under the key MakeKey<ClusterRecord>(""). The first node creates it, and it never changes.
struct ClusterRecord {
  static constexpr std::string_view kKeyPrefix = "cluster-id";

  uint64_t id = 0;  // Random and nonzero. Data directories and disks store it.
};

}  // namespace spindown
