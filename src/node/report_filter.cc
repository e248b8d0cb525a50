#include "node/report_filter.h"

#include <algorithm>
#include <functional>
#include <string>

#include "base/protobuf.h"

namespace spindown {
namespace {

// Each volume is also in one of this many periodic reports. The leader then repeats what the last
// report could not complete, such as a read of the VolumeState.
constexpr uint64_t kRefreshPeriodCount = 12;

size_t HashWithoutAges(VolumeReport report) {
  for (HomeDiskReport& disk : report.home_disks) disk.pending_age = {};
  return std::hash<std::string>()(EncodeProtobuf(report));
}

bool HasPendingAge(const VolumeReport& report) {
  return std::ranges::any_of(report.home_disks,
                             [](const HomeDiskReport& disk) { return disk.pending_age > 0s; });
}

}  // namespace

void ReportFilter::FilterReport(NodeReport& report, bool is_periodic) {
  report.sequence = ++sequence_;
  report.base_sequence = acknowledged_sequence_;
  if (is_periodic) ++periodic_report_count_;
  std::map<VolumeId, ReportedVolume> previous = std::exchange(volumes_, {});
  for (VolumeReport& volume : std::exchange(report.volumes, {})) {
    ReportedVolume& reported = volumes_[volume.volume] = previous[volume.volume];
    const size_t hash = HashWithoutAges(volume);
    const bool is_refresh_due = (volume.volume + periodic_report_count_) % kRefreshPeriodCount == 0;
    if (reported.change_sequence == 0 || reported.hash != hash ||
        (is_periodic && (is_refresh_due || HasPendingAge(volume)))) {
      reported = {hash, sequence_};
    }
    if (reported.change_sequence > acknowledged_sequence_) {
      report.volumes.push_back(std::move(volume));
    } else {
      report.unchanged_volumes.push_back(volume.volume);
    }
  }
}

}  // namespace spindown
