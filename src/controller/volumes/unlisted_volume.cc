#include "controller/volumes/unlisted_volume.h"

#include <algorithm>
#include <map>

#include "base/result_macros.h"

namespace spindown {
namespace {

// The disks of a new run are in separate racks, so one of them is separate from `home`.
Result<DiskId> PlaceSecondHome(VolumeId volume, const UnlistedVolume::Part& home,
                               const RunPlacer& place_runs, const FailureDomainMap& domains) {
  SPINDOWN_ASSIGN_OR_RETURN(const auto runs,
                            place_runs({.id = volume, .size = home.data.run.length}));
  const std::vector<DiskId>& disks = runs.front().disks;
  return disks[domains.AreSeparate(home.node, disks[1].node) ? 1 : 0];
}

}  // namespace

std::vector<UnlistedVolume::Part> UnlistedVolume::SelectNewestHomes() const {
  std::map<uint64_t, Part> homes_by_offset;
  for (const Part& part : parts) {
    if (!part.data.is_home() || part.data.run.offset >= kSnapshotStoreOffset) continue;
    Part& newest = homes_by_offset.emplace(part.data.run.offset, part).first->second;
    if (part.data.watermark > newest.data.watermark) newest = part;
  }
  std::vector<Part> homes;
  for (const auto& [offset, home] : homes_by_offset) {
    if (homes.empty() || homes.back().data.run.end() <= offset) homes.push_back(home);
  }
  return homes;
}

std::vector<UnlistedVolume::Part> UnlistedVolume::ListCandidateHomes(ByteRange run) const {
  std::vector<Part> homes;
  std::ranges::copy_if(parts, std::back_inserter(homes),
                       [&](const Part& part) { return part.data.run == run; });
  std::ranges::stable_sort(homes, std::greater<>(),
                           [](const Part& part) { return part.data.watermark; });
  const auto may_be_unfinished = [](const Part& part) { return part.data.watermark == Version(); };
  if (!std::ranges::all_of(homes, may_be_unfinished)) std::erase_if(homes, may_be_unfinished);
  return homes;
}

uint64_t UnlistedVolume::GetSize() const {
  const std::vector<Part> homes = SelectNewestHomes();
  return homes.empty() ? 0 : homes.back().data.run.end();
}

uint64_t UnlistedVolume::CountMissingBytes() const {
  uint64_t missing_bytes = GetSize();
  for (const Part& home : SelectNewestHomes()) missing_bytes -= home.data.run.length;
  return missing_bytes;
}

uint64_t UnlistedVolume::CountStoredBytes() const {
  uint64_t stored_bytes = 0;
  for (const Part& part : parts) stored_bytes += part.data.run.length;
  return stored_bytes;
}

std::string FormatUnlistedId(HomeKey key) {
  return fmt::format("{}-{:08x}", key.volume, key.volume_nonce);
}

// Two homes of a run can differ above their watermarks, so only one of them is adopted.
Result<VolumeState> PlanAdoption(const UnlistedVolume& source, const RunPlacer& place_runs,
                                 const FailureDomainMap& domains, VolumeRecord& record) {
  VolumeState state{.id = record.id, .decided_version = kAdoptedWatermark};
  record.size = 0;
  const auto add_run = [&](const RunPlacement& run) {
    record.runs.push_back(run);
    RunState& run_state = state.runs.emplace_back();
    for (const DiskId disk : run.disks) {
      run_state.homes.push_back({state.next_home_id++, disk});
    }
  };
  for (const auto& [node, home] : source.SelectNewestHomes()) {
    if (record.size < home.run.offset) {
      state.lost_ranges.push_back({record.size, home.run.offset - record.size});
      record.size = home.run.offset;
      SPINDOWN_ASSIGN_OR_RETURN(std::vector<RunPlacement> runs, place_runs(record));
      runs.back().range.length = record.size - runs.back().range.offset;
      for (const RunPlacement& run : runs) add_run(run);
    }
    const DiskId disk{node, home.disk_index};
    record.adopted_homes.push_back({disk, home.key, state.next_home_id, /*is_tentative=*/true});
    SPINDOWN_ASSIGN_OR_RETURN(const DiskId second_disk,
                              PlaceSecondHome(record.id, {node, home}, place_runs, domains));
    add_run({home.run, {disk, second_disk}});
    state.runs.back().homes[0].watermark = kAdoptedWatermark;
    state.runs.back().homes[1].is_readable = false;
    record.size = home.run.end();
  }
  record.adopted_unlisted_id = FormatUnlistedId(source.parts.front().data.key);
  record.adopted_size = record.size;
  state.allocated = {{0, record.size}};
  return state;
}

Result<> ReplaceAdoptedHome(size_t run_index, const UnlistedVolume::Part& replacement,
                            const RunPlacer& place_runs, const FailureDomainMap& domains,
                            VolumeRecord& record, VolumeState& state) {
  std::vector<HomeRecord>& homes = state.runs.at(run_index).homes;
  const auto adopted = std::ranges::find(record.adopted_homes, homes[0].id, &AdoptedHome::new_id);
  if (adopted == record.adopted_homes.end()) return {};  // The run is an accepted gap.
  record.adopted_runs.push_back({replacement.data.run, replacement.data.watermark});
  adopted->key = replacement.data.key;
  if (std::exchange(adopted->disk, replacement.GetDisk()) == replacement.GetDisk()) return {};
  homes[0].disk = adopted->disk;
  if (!domains.AreSeparate(replacement.node, homes[1].disk.node)) {
    SPINDOWN_ASSIGN_OR_RETURN(homes[1].disk,
                              PlaceSecondHome(record.id, replacement, place_runs, domains));
  }
  record.runs[run_index].disks = {homes[0].disk, homes[1].disk};
  return {};
}

}  // namespace spindown
