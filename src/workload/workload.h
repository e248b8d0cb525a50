#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/identifiers.h"
#include "base/result.h"
#include "base/units.h"
#include "workload/request_counter.h"

namespace spindown {

inline constexpr uint64_t kMaxWorkloadRequestSize = 32 * kMiB;
inline constexpr uint32_t kGuestQueueDepth = 16;

struct WorkloadVolume {
  std::string name;
  uint64_t size = 0;  // A multiple of 1 MiB.
  VolumeClass volume_class = VolumeClass::kStandard;
  bool is_noisy = false;  // It saturates itself on purpose, so the others are also measured alone.
  bool is_detached = false;  // It has no client, and no requests.
};

struct WorkloadRequest {
  Duration time{};            // Scheduled time, from the start of the run.
  uint32_t volume_index = 0;  // In WorkloadDescription::volumes.
  bool is_write = false;
  ByteRange range;  // Not empty, sector-aligned and within the volume.
  bool operator==(const WorkloadRequest&) const = default;
};

struct WorkloadDescription {
  std::vector<WorkloadVolume> volumes;
  Duration calendar_start{};  // From Monday 00:00 to the start of the run.
  Duration duration{};        // No request is scheduled later.
  // The start of the run on the clock of the trace and of its event file. 0 without a trace.
  int64_t origin_timestamp_us = 0;
  uint32_t volumes_per_server = 0;  // See SyntheticOptions.

  // Of the client of each volume.
  uint32_t GetMaxQueueDepth() const {
    return volumes_per_server > 0 ? kGuestQueueDepth : UINT32_MAX;
  }
};

// A deterministic, open-loop stream of requests.
class Workload {
 public:
  virtual ~Workload() = default;

  virtual const WorkloadDescription& description() const = 0;
  // Returns the next requests in time order, valid until the next call. Empty at the end.
  virtual Result<std::span<const WorkloadRequest>> ReadBatch() = 0;
  // An alternative to ReadBatch. Returns null if the locality of the requests is unknown.
  virtual std::unique_ptr<RequestCounter> MakeCounter() { return nullptr; }
};

}  // namespace spindown
