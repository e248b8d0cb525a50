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

// Hashes each field of `value` into `activity_hash` if it is one of `activity_fields`, and
// otherwise calls hash_rest(field).
template <typename T, typename Visitor, typename... Fields>
void SplitFields(const T& value, uint64_t& activity_hash, Visitor hash_rest,
                 const Fields&... activity_fields) {
  boost::pfr::for_each_field(value, [&](const auto& field) {
    if (((static_cast<const void*>(&field) == &activity_fields) || ...)) {
      AddToHash(field, activity_hash);
    } else {
      hash_rest(field);
    }
  });
}

// The activity is what changes with each request. Neither hash has the ages.
struct ReportHashes {
  uint64_t activity = 1;
  uint64_t rest = 1;

  explicit ReportHashes(const VolumeReport& report) {
    SplitFields(
        report, activity, [&](const auto& field) { Add(field); }, report.counters,
        report.offloaded_bytes, report.backlog_fraction, report.last_wake_reason,
        report.read_latency_counts, report.open_streams, report.run_read_counts,
        report.run_entry_counts, report.allocated_size);
  }

  template <typename T>
  void Add(const T& field) {
    const auto add_to_rest = [&](const auto& part) { AddToHash(part, rest); };
    if constexpr (std::same_as<T, SnapshotReport>) {
      SplitFields(field, activity, add_to_rest, field.used_size);
    } else if constexpr (std::same_as<T, std::vector<HomeDiskReport>>) {
      add_to_rest(field.size());
      for (HomeDiskReport disk : field) {
        disk.pending_age = {};
        SplitFields(disk, activity, add_to_rest, disk.pending_bytes);
      }
    } else if constexpr (std::same_as<T, std::vector<StreamCopies>>) {
      add_to_rest(field.size());
      for (const StreamCopies& stream : field) {
        SplitFields(stream, activity, add_to_rest, stream.record_count);
      }
    } else {
      add_to_rest(field);
    }
  }
};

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
  size_t count = 0;
  for (VolumeReport& volume : report.volumes) {
    ReportedVolume& reported = volumes_[volume.volume];
    reported.last_sequence = sequence_;
    const bool is_refresh_due = (volume.volume + periodic_report_count_) % kRefreshPeriodCount == 0;
    const ReportHashes hashes(volume);
    const bool has_new_activity =
        UpdatePart(hashes.activity, is_periodic && HasPendingAge(volume), reported.activity);
    if (!UpdatePart(hashes.rest, is_periodic && is_refresh_due, reported.rest)) {
      if (!has_new_activity) {
        report.unchanged_volumes.push_back(volume.volume);
        continue;
      }
      volume.has_only_activity = true;
      volume.homes.clear();
    }
    if (VolumeReport& target = report.volumes[count++]; &target != &volume) {
      target = std::move(volume);
    }
  }
  report.volumes.resize(count);
  std::erase_if(volumes_,
                [&](const auto& entry) { return entry.second.last_sequence != sequence_; });
  if (scope == ReportScope::kEvents) DeferActivity(report);
}

}  // namespace spindown
