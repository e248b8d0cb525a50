#include "policy/placement/volume_layout.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <span>

namespace spindown {
namespace {

// While a home moves, the home that it replaces keeps its position in the gear order.
HomeGroup BuildHomeGroup(const RunPlacement& run, std::span<const HomeRecord> homes) {
  if (homes.empty()) return {.readable_disks = {run.disks.begin(), run.disks.end()}};
  std::vector<DiskId> departing_disks;
  for (const HomeRecord& home : homes) {
    if (home.is_readable && !absl::c_linear_search(run.disks, home.disk)) {
      departing_disks.push_back(home.disk);
    }
  }
  HomeGroup group;
  auto departing = departing_disks.begin();
  for (const DiskId disk : run.disks) {
    if (std::ranges::any_of(
            homes, [&](const HomeRecord& home) { return home.disk == disk && home.is_readable; })) {
      group.readable_disks.push_back(disk);
      continue;
    }
    group.copy_targets.push_back(disk);
    if (departing != departing_disks.end()) group.readable_disks.push_back(*departing++);
  }
  group.readable_disks.insert(group.readable_disks.end(), departing, departing_disks.end());
  // The repair of a damaged home needs the other homes as its sources.
  if (std::ranges::any_of(homes, &HomeRecord::is_damaged)) group.copy_targets = run.disks;
  for (const HomeRecord& home : homes) {
    if (home.is_readable && home.is_damaged) group.damaged_disks.push_back(home.disk);
  }
  // A home is dropped only after the others are verified.
  if (std::ranges::any_of(homes, &HomeRecord::is_leaving)) {
    group.is_copy_complete =
        group.copy_targets.empty() && std::ranges::none_of(homes, &HomeRecord::IsPartial);
    group.copy_targets = run.disks;
  }
  // A partial home is the source of some ranges, or regains the others after its return.
  for (const HomeRecord& home : homes) {
    if (home.IsPartial() && !absl::c_linear_search(group.copy_targets, home.disk)) {
      group.copy_targets.push_back(home.disk);
    }
  }
  return group;
}

void AddFootprints(const RunPlacement& run, std::span<const HomeRecord> homes,
                   VolumeLayout& layout) {
  for (const DiskId disk : run.disks) {
    DiskFootprint& footprint = layout.footprints[disk];
    (disk == run.disks.front() ? footprint.first_gear_bytes : footprint.other_gear_bytes) +=
        run.range.length;
    ++footprint.home_count;
    footprint.unreserved_bytes += run.unreserved_size;
  }
  for (const HomeRecord& home : homes) {
    if (!absl::c_linear_search(run.disks, home.disk)) {
      layout.footprints[home.disk].departing_bytes += run.range.length;
      ++layout.footprints[home.disk].home_count;
      layout.footprints[home.disk].unreserved_bytes += run.unreserved_size;
    }
  }
}

}  // namespace

VolumeLayout BuildVolumeLayout(const VolumeRecord& record, const ObservedState& state,
                               std::vector<double> run_read_shares) {
  const std::vector<RunPlacement>& runs = record.runs;
  const std::vector<RunState> run_states = state.runs.Unpack();
  VolumeLayout layout = {.run_read_shares = std::move(run_read_shares)};
  for (size_t index = 0; index < runs.size(); ++index) {
    std::span<const HomeRecord> homes;
    if (index < run_states.size()) homes = run_states[index].homes;
    AddFootprints(runs[index], homes, layout);

    HomeGroup group = BuildHomeGroup(runs[index], homes);
    auto merged = std::ranges::find_if(layout.groups, [&](const HomeGroup& other) {
      return other.readable_disks == group.readable_disks &&
             other.copy_targets == group.copy_targets &&
             other.damaged_disks == group.damaged_disks &&
             other.is_copy_complete == group.is_copy_complete;
    });
    if (merged == layout.groups.end()) merged = layout.groups.insert(merged, std::move(group));
    merged->read_share += layout.run_read_shares[index];
    if (runs[index].is_internal()) continue;
    merged->share +=
        static_cast<double>(runs[index].range.length) / static_cast<double>(record.GetPlacedSize());
  }
  layout.groups.shrink_to_fit();
  layout.footprints.shrink_to_fit();
  return layout;
}

}  // namespace spindown
