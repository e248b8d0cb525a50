#include "node/report_filter.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/protobuf.h"

namespace spindown {
namespace {

// Each volume is also in one of this many periodic reports. The leader then repeats what the last
// report could not complete, such as a read of the VolumeState.
constexpr uint64_t kRefreshPeriodCount = 12;
// Up to this many volumes, new activity accompanies any report.
constexpr size_t kMaxEventActivityCount = 16;

// Moves what changes with each request from `report` to the result. Neither has the ages.
VolumeReport ExtractActivity(VolumeReport& report) {
  VolumeReport activity;
  const auto move_fields = [](auto& source, auto& target, auto... members) {
    (std::swap(source.*members, target.*members), ...);
  };
  move_fields(report, activity, &VolumeReport::counters, &VolumeReport::offloaded_bytes,
              &VolumeReport::backlog_fraction, &VolumeReport::last_wake_reason,
              &VolumeReport::read_latency_counts, &VolumeReport::open_streams,
              &VolumeReport::run_read_counts, &VolumeReport::allocated_size);
  move_fields(report.snapshots, activity.snapshots, &SnapshotReport::used_size);
  for (HomeDiskReport& disk : report.home_disks) {
    move_fields(disk, activity.home_disks.emplace_back(), &HomeDiskReport::pending_bytes);
    disk.pending_age = {};
  }
  for (StreamCopies& stream : report.stream_copies) {
    move_fields(stream, activity.stream_copies.emplace_back(), &StreamCopies::record_count);
  }
  return activity;
}

// Each step is a bijection of `hash`, so a change of one number always changes the result.
template <typename T>
void AddToHash(const T& value, uint64_t& hash) {
  if constexpr (protobuf::Varint<T>) {
    hash = std::rotl((hash ^ protobuf::ToVarint(value)) * 0x9e3779b97f4a7c15, 29);
  } else if constexpr (std::same_as<T, double>) {
    AddToHash(std::bit_cast<uint64_t>(value), hash);
  } else if constexpr (OptionalField<T>) {
    AddToHash(value.has_value(), hash);
    if (value) AddToHash(*value, hash);
  } else if constexpr (std::ranges::range<T>) {
    AddToHash(value.size(), hash);
    for (const auto& element : value) AddToHash(element, hash);
  } else if constexpr (!kIsReserved<T>) {
    boost::pfr::for_each_field(value, [&](const auto& field) { AddToHash(field, hash); });
  }
}

uint64_t HashReport(const VolumeReport& report) {
  uint64_t hash = 1;
  AddToHash(report, hash);
  return hash;
}

bool HasPendingAge(const VolumeReport& report) {
  return std::ranges::any_of(report.home_disks,
                             [](const HomeDiskReport& disk) { return disk.pending_age > 0s; });
}

}  // namespace

bool ReportFilter::UpdatePart(size_t hash, bool is_due, ReportedPart& part) const {
  if (part.change_sequence == 0 || part.hash != hash || is_due) part = {hash, sequence_};
  return part.change_sequence > acknowledged_sequence_;
}

// Otherwise each event on a busy node would cost the leader the reports of all its volumes.
void ReportFilter::DeferActivity(NodeReport& report) {
  const size_t count = std::ranges::count_if(report.volumes, &VolumeReport::has_only_activity);
  if (count <= kMaxEventActivityCount) return;
  std::erase_if(report.volumes, [&](const VolumeReport& volume) {
    if (!volume.has_only_activity) return false;
    volumes_.at(volume.volume).activity = {};
    report.unchanged_volumes.push_back(volume.volume);
    return true;
  });
}

void ReportFilter::FilterReport(NodeReport& report, ReportScope scope) {
  const bool is_periodic = scope == ReportScope::kPeriodic;
  report.sequence = ++sequence_;
  report.base_sequence = acknowledged_sequence_;
  if (is_periodic) ++periodic_report_count_;
  std::map<VolumeId, ReportedVolume> previous = std::exchange(volumes_, {});
  for (VolumeReport& volume : std::exchange(report.volumes, {})) {
    ReportedVolume& reported = volumes_[volume.volume] = previous[volume.volume];
    const bool is_refresh_due = (volume.volume + periodic_report_count_) % kRefreshPeriodCount == 0;
    VolumeReport rest = volume;
    const bool has_new_activity = UpdatePart(
        HashReport(ExtractActivity(rest)), is_periodic && HasPendingAge(volume), reported.activity);
    if (UpdatePart(HashReport(rest), is_periodic && is_refresh_due, reported.rest)) {
      report.volumes.push_back(std::move(volume));
    } else if (has_new_activity) {
      volume.has_only_activity = true;
      volume.homes.clear();
      report.volumes.push_back(std::move(volume));
    } else {
      report.unchanged_volumes.push_back(volume.volume);
    }
  }
  if (scope == ReportScope::kEvents) DeferActivity(report);
}

}  // namespace spindown
