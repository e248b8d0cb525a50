#pragma once

#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "simulator/load_driver.h"

namespace spindown {

struct PlannedImport {
  Duration start_time{};
  WorkloadVolume volume;
  uint64_t length = 0;  // The bytes to write, from offset 0.
  bool has_own_gateway = false;
};

// Returns imports of 1 TB at equal intervals, which add up to `bytes_per_second` over `duration`.
// The last one writes only a part of its volume.
std::vector<PlannedImport> PlanImports(double bytes_per_second, Duration duration);

// Appends `count` imports of 1 TB that start at once, each from its own host.
void PlanConcurrentImports(uint32_t count, std::vector<PlannedImport>& imports);

// Creates each volume at its start time, and fills it as fast as 16 sequential writes of 1 MiB in
// flight can. The writes are checked, and are not part of the latency statistics.
class VolumeImporter {
 public:
  // `cluster` and `driver` must outlive the importer.
  VolumeImporter(SimulatedCluster& cluster, LoadDriver& driver, std::vector<PlannedImport> imports)
      : cluster_(cluster), driver_(driver), imports_(std::move(imports)) {}

  // Starts no write after `duration` from now, and completes with the last one. Fails if a volume
  // cannot be created or opened.
  Task<Result<>> RunImports(Duration duration);
  nlohmann::ordered_json BuildReport() const;

 private:
  Task<> FillVolume(uint32_t volume_index, uint64_t length);
  Task<> WriteBlocks(uint32_t volume_index, uint64_t length, uint64_t& next_offset);

  SimulatedCluster& cluster_;
  Clock& clock_ = cluster_.world().clock();
  LoadDriver& driver_;
  std::vector<PlannedImport> imports_;
  TimePoint start_time_;
  TimePoint end_time_;
  std::vector<uint64_t> sizes_by_minute_;  // Of the acknowledgements.
  uint64_t imported_size_ = 0;             // Acknowledged by `end_time_`.
  uint64_t error_count_ = 0;
  Duration total_fill_time_{};
};

}  // namespace spindown
