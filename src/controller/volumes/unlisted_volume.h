#pragma once

#include <string>
#include <vector>

#include "metadata/failure_domain.h"
#include "metadata/retention_records.h"
#include "policy/power_policy.h"

namespace spindown {

// The watermark of an adopted home. It precedes every write, but exposes a home that is missing.
inline constexpr Version kAdoptedWatermark = Version::Make(0, 1);

// The unlisted homes and log records, on all nodes, that one former volume has written.
struct UnlistedVolume {
  struct Part {
    NodeId node = 0;
    UnlistedData data;
  };

  // The newest home of each run, in offset order.
  std::vector<Part> SelectNewestHomes() const;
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

}  // namespace spindown
