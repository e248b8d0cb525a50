#pragma once

// The client requests of one volume within a period, as gateways have measured them; see
// docs/guides/monitoring.md. Durations are in model time.

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "base/request_profile.h"
#include "rpc/volume_messages.h"

namespace spindown {

constexpr auto GetEnumNames(DelayCause /*tag*/) {
  return std::to_array<std::string_view>({"manager", "network", "failover", "overlapping_write",
                                          "rate_limit", "own_queue", "disk", "spin_up", "barrier",
                                          "log_write", "log_space", "snapshot", "reservation",
                                          "retry", "attach"});
}

struct OperationSample {
  PhaseHistogram latencies;  // Of the successful requests.
  uint64_t size = 0;
  uint64_t error_count = 0;
  uint64_t max_microseconds = 0;

  // `percentile` is from 0 to 100. The result is at most the maximum, and exact for 100.
  Duration GetPercentile(double percentile) const;
};

// The requests over policy.target_latency_ms that have one cause.
struct CauseSample {
  DelayCause cause = DelayCause::kManager;
  uint64_t request_count = 0;
  uint64_t delay_microseconds = 0;  // Beyond the target.
};

struct SlowestRequest {
  WallTime end_time;  // On the clock of the gateway.
  uint64_t microseconds = 0;
  bool is_write = false;
  DelayCause cause = DelayCause::kManager;
  DiskId disk;  // See ReadVolumeResponse.
};

struct VolumeSample {
  OperationSample reads;
  OperationSample writes;
  uint64_t disk_read_count = 0;
  uint64_t disk_microseconds = 0;   // The sum of ReadVolumeResponse::disk_time.
  std::vector<CauseSample> causes;  // One for each cause that has occurred.
  SlowestRequest slowest;

  void Add(const VolumeSample& other);
  void AddCause(const CauseSample& added);
  uint64_t CountRequests() const;
  uint64_t SumDelayMicroseconds() const;
};

// The encoding omits empty buckets. A typical sample takes about 150 bytes.
std::string EncodeSample(VolumeSample sample);
// Fails with kCorrupt.
Result<VolumeSample> DecodeSample(std::string_view bytes);

}  // namespace spindown
