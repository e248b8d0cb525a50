#include "policy/placement/placement.h"

#include <algorithm>

#include "base/text.h"
#include "metadata/thin_volume.h"
#include "policy/placement/partner_selection.h"

namespace spindown {
namespace {

// A volume can later be spread over as many disks as it has runs.
constexpr uint64_t kPreferredRunCount = 16;
constexpr uint64_t kMinRunSize = 256 * kMiB;
constexpr uint64_t kMinRunChunkCount = 16;  // Each thin run reserves a spare chunk.

// Places a run of at most `range.length` bytes. A shorter one fills its disks exactly.
std::optional<RunPlacement> PlaceRun(const ClusterModel& model, const VolumeRecord& volume,
                                     ByteRange range, bool needs_powered_home, SpaceMap& space) {
  const uint64_t extent_size = model.config.disk.extent_size;
  RunPlacement run = {.range = range};
  const auto build_request = [&](size_t gear) {
    return HomeRequest{.volume = volume.id,
                       .is_archive = volume.volume_class == VolumeClass::kArchive,
                       .is_first_gear = gear == 0,
                       .is_striped = gear > 0 && ShouldStripeLaterHomes(model, volume),
                       .volume_size = run.is_internal() ? volume.GetPlacedSize() : volume.size,
                       .min_size = std::min(range.length, AlignUp(range.length / 8, extent_size)),
                       .remaining_size = volume.size - range.offset,
                       .other_homes = std::span(run.disks).first(gear),
                       .is_internal = run.is_internal(),
                       .may_use_reserved_homes = run.is_internal(),
                       .unreserved_size = run.unreserved_size};
  };
  for (size_t gear = 0; gear < volume.replica_count; ++gear) {
    const HomeRequest request = build_request(gear);
    const std::optional<DiskId> disk = space.FindDisk(request, [&](NodeId node) {
      return gear > 0 || !needs_powered_home || model.IsPlannedOn(model.nodes[node]);
    });
    if (!disk) return std::nullopt;
    uint64_t free_size =
        run.is_internal() ? space.GetUnreservedSize(*disk) : space.GetFreeSize(*disk);
    if (free_size >= request.min_size + space.max_run_size()) free_size -= space.max_run_size();
    run.range.length = std::min(run.range.length, AlignDown(free_size, extent_size));
    run.disks.push_back(*disk);
  }
  if (!model.domains.SpansTwoDomains(run.disks, &DiskId::node)) return std::nullopt;
  run.unreserved_size = GetInitialUnreservedSize(volume, run.range);
  for (size_t gear = 0; gear < volume.replica_count; ++gear) {
    space.Reserve(build_request(gear), run.disks[gear], run.range.length);
  }
  return run;
}

}  // namespace

bool ShouldStripeLaterHomes(const ClusterModel& model, const VolumeRecord& volume) {
  // With one partner, its link bounds the repair of an archive server in any case.
  return model.kind == PolicyKind::kAdaptive &&
         (volume.volume_class != VolumeClass::kArchive || GetPartnerCount(model) > 1);
}

Result<std::vector<RunPlacement>> PlaceNewRuns(const ClusterModel& model,
                                               const VolumeRecord& volume, bool needs_powered_home,
                                               SpaceMap& space) {
  const uint64_t extent_size = model.config.disk.extent_size;
  const uint64_t end = AlignUp(volume.size, extent_size);
  const uint64_t run_size = std::min(
      space.max_run_size(), AlignUp(std::max({kMinRunSize, kMinRunChunkCount * volume.chunk_size,
                                              end / kPreferredRunCount}),
                                    extent_size));
  std::vector<RunPlacement> runs;
  for (uint64_t offset = volume.runs.empty() ? 0 : volume.runs.back().range.end(); offset < end;
       offset = runs.back().range.end()) {
    const ByteRange range = {offset, std::min(run_size, end - offset)};
    std::optional<RunPlacement> run = PlaceRun(model, volume, range, needs_powered_home, space);
    if (!run && needs_powered_home) {
      run = PlaceRun(model, volume, range, /*needs_powered_home=*/false, space);
    }
    if (!run) {
      return MakeError(
          ErrorCode::kNoSpace,
          "size={} exceeds the {} that fit with {} replicas on separate nodes{}{}",
          FormatSize(volume.size), FormatSize(offset), volume.replica_count,
          model.domains.has_racks() ? " in at least two racks" : "",
          space.HasFullHomeList() ? "; a disk has reached its maximum count of homes" : "");
    }
    runs.push_back(*std::move(run));
  }
  return runs;
}

}  // namespace spindown
