#include "simulator/scrub_account.h"

#include <nlohmann/json.hpp>

#include <algorithm>

#include "device/disk_profile.h"
#include "simulator/energy_account.h"
#include "simulator/volume_footprint.h"

namespace spindown {

void AccountForScrub(SimulatedCluster& cluster, Duration duration, uint64_t scrubbed_bytes,
                     nlohmann::ordered_json& report) {
  uint64_t stored_bytes = 0;
  for (const VolumeRecord& volume : ReadRecords<VolumeRecord>(cluster.metadata())) {
    stored_bytes += volume.size * volume.replica_count;
  }
  const auto required_bytes = static_cast<uint64_t>(static_cast<double>(stored_bytes) *
                                                    ToSeconds(duration) / ToSeconds(30 * 24h));
  const auto missing_bytes =
      static_cast<double>(required_bytes - std::min(scrubbed_bytes, required_bytes));
  const DiskProfile profile = ResolveDiskProfile(cluster.config().disk);
  const double rate = profile.transfer_bytes_per_second;
  const double kwh =
      rate > 0 ? missing_bytes / rate * profile.active_watts / kJoulesPerKilowattHour : 0;
  report["scrubbed_bytes"] = scrubbed_bytes;
  report["required_scrub_bytes"] = required_bytes;
  report["disk_energy"]["scrub_shortfall_kwh"] = kwh;
  for (const char* pointer : {"/disk_kwh", "/cluster_kwh", "/disk_kwh_by_cause/scrub"}) {
    nlohmann::ordered_json& field = report.at(nlohmann::ordered_json::json_pointer(pointer));
    field = field.get<double>() + kwh;
  }
}

}  // namespace spindown
