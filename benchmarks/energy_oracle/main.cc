// Prints the disk energy of an oracle on a week of a synthetic workload at the default settings.
// The oracle knows every read in advance and stalls none. It repacks the awake volumes onto the
// fewest disks and servers at no cost, and pays nothing for I/O or reclaim. It keeps the class
// rules and the shed reserve. See journal/power-policy.md.

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <vector>

#include "base/config/config.h"
#include "device/disk_profile.h"
#include "workload/catalog.h"

namespace spindown {
namespace {

constexpr double kJoulesPerKwh = 3.6e6;
constexpr double kLogMemberCount = 2;

class Oracle {
 public:
  explicit Oracle(const WorkloadDescription& workload)
      : workload_(workload),
        last_read_seconds_(workload.volumes.size()),
        awake_disk_counts_((workload.duration / 1s) + 1) {}

  void RecordRead(const WorkloadRequest& read) {
    const int64_t second = read.time / 1s;
    const int64_t gap = second - std::exchange(last_read_seconds_[read.volume_index], second);
    const double disk_count = CountDisks(workload_.volumes[read.volume_index]);
    const double cycle_joules =
        (profile_.spin_up_watts - profile_.standby_watts) * ToSeconds(profile_.spin_up_time);
    const bool has_slept = static_cast<double>(gap) * GetSpinningWatts() > cycle_joules;
    if (has_slept) spin_up_joules_ += disk_count * cycle_joules;
    for (int64_t age = 0; age < (has_slept ? 1 : gap); ++age) {
      awake_disk_counts_[second - age] += disk_count;
    }
  }

  double ComputeJoules() const {
    const double disks_per_node = config_.node.disk_count;
    double standard_disk_count = 0;
    for (const WorkloadVolume& volume : workload_.volumes) {
      if (volume.volume_class != VolumeClass::kArchive) standard_disk_count += CountDisks(volume);
    }
    double joules = spin_up_joules_;
    for (const double awake_count : awake_disk_counts_) {
      const double serving_count =
          std::max(kLogMemberCount, std::ceil(awake_count / disks_per_node));
      const double powered_count =
          std::ceil(std::max(standard_disk_count / disks_per_node,
                             100 * serving_count / (100 - config_.policy.shed_reserve_percent)));
      joules += (powered_count * disks_per_node * profile_.standby_watts) +
                (std::max(kLogMemberCount, std::ceil(awake_count)) * GetSpinningWatts());
    }
    return joules;
  }

 private:
  double GetSpinningWatts() const { return profile_.idle_watts - profile_.standby_watts; }
  double CountDisks(const WorkloadVolume& volume) const {
    return static_cast<double>(volume.size) /
           static_cast<double>(profile_.capacity - profile_.log_capacity);
  }

  const WorkloadDescription& workload_;
  Config config_;
  DiskProfile profile_ = ResolveDiskProfile(config_.disk);
  std::vector<int64_t> last_read_seconds_;  // Indexed by volume.
  std::vector<double> awake_disk_counts_;   // Indexed by second.
  double spin_up_joules_ = 0;
};

Result<double> ComputeOracleKwh(const std::vector<std::string>& arguments) {
  SyntheticOptions options;
  if (arguments.size() != 3 || !absl::SimpleAtoi(arguments[1], &options.node_count) ||
      !absl::SimpleAtoi(arguments[2], &options.seed)) {
    return MakeError(ErrorCode::kInvalidArgument, "usage: energy_oracle WORKLOAD NODES SEED");
  }
  const auto workload = MakeNamedWorkload(arguments[0], options);
  if (!workload) return ForwardError(workload);
  Oracle oracle((*workload)->description());
  while (true) {
    const auto batch = (*workload)->ReadBatch();
    if (!batch) return ForwardError(batch);
    if (batch->empty()) return oracle.ComputeJoules() / kJoulesPerKwh;
    for (const WorkloadRequest& request : *batch) {
      if (!request.is_write) oracle.RecordRead(request);
    }
  }
}

}  // namespace
}  // namespace spindown

int main(int argument_count, char** arguments) {
  const auto kwh = spindown::ComputeOracleKwh({arguments + 1, arguments + argument_count});
  if (!kwh) {
    fmt::print(stderr, "energy_oracle: {}\n", kwh.error().message);
    return 1;
  }
  fmt::print("{:.2f} kWh\n", *kwh);
  return 0;
}
