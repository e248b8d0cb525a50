#pragma once

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "workload/workload.h"

namespace spindown {

struct OfficeShardOptions {
  uint32_t node_count = 0;
  uint64_t seed = 1;
  uint32_t volumes_per_server = 0;     // See SyntheticOptions.
  uint32_t size_divisor = 1;           // Of volume sizes, offsets and request lengths.
  std::vector<double> load_factors;    // One for each minute of the run.
  std::set<std::string> volume_names;  // The shard has only the requests to these volumes.
};

// Returns one client's part of `office-week` from Wednesday 10:00. Its description lists the
// volumes of all shards. A request is at least one sector long.
std::unique_ptr<Workload> MakeOfficeShard(const OfficeShardOptions& options);

}  // namespace spindown
