#pragma once

#include <string>
#include <vector>

#include "metadata/failure_domain.h"
#include "metadata/retention_records.h"
#include "policy/placement/placer.h"

namespace spindown {

// The watermark of an adopted home. It precedes every write, but exposes a home that is missing.
inline constexpr Version kAdoptedWatermark = Version::Make(0, 1);

// The unlisted homes and log records, on all nodes, that one former volume has written.
struct UnlistedVolume {
  struct Part {
    NodeId node = 0;
    UnlistedData data;

    DiskId GetDisk() const { return {node, data.disk_index}; }
  };

  // The newest home of each run, in offset order.
  std::vector<Part> SelectNewestHomes() const;
  // The homes of `run`, newest first. Omits a home that can be an unfinished copy, unless all can.
  std::vector<Part> ListCandidateHomes(ByteRange run) const;
  // The end of the last run that has a home.
  uint64_t GetSize() const;
  // The bytes below GetSize() that have no home.
  uint64_t CountMissingBytes() const;
  uint64_t CountStoredBytes() const;

  std::vector<Part> parts;
};

// The name of an UnlistedVolume in commands, such as "17-5f3a09c2".
std::string FormatUnlistedId(HomeKey key);

// Gives `record` the runs of `source`, each with its newest home and an unfilled one from
// `place_runs`, and returns the matching state. Missing runs get new homes, and are lost ranges.
Result<VolumeState> PlanAdoption(const UnlistedVolume& source, const RunPlacer& place_runs,
                                 const FailureDomainMap& domains, VolumeRecord& record);

// Makes `replacement` the adopted home of a run in a planned adoption. The run's second home moves
// if it shares a failure domain with `replacement`.
Result<> ReplaceAdoptedHome(size_t run_index, const UnlistedVolume::Part& replacement,
                            const RunPlacer& place_runs, const FailureDomainMap& domains,
                            VolumeRecord& record, VolumeState& state);

}  // namespace spindown
