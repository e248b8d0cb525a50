#pragma once

// Where client requests spend their time; see "Request phases" in docs/reference/metrics.md. Each
// value is a duration in model time, and none is the difference between two hosts' clocks.

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <string_view>
#include <utility>
#include <vector>

#include "base/units.h"

namespace spindown {

// Part of the wire format: append new values. A hop is the duration of a call at its sender, minus
// the `handling_time` in its response.
enum class RequestPhase : uint8_t {
  kReadTotal,
  kReadGatewayQueue,
  kReadManagerHop,
  kReadManagerQueue,
  kReadStorageHop,
  kReadDiskQueue,
  kReadDiskService,
  kReadBarrier,
  kWriteTotal,
  kWriteGatewayQueue,
  kWriteManagerHop,
  kWriteManagerQueue,
  kWriteStorageHop,
  kWriteGroupCommit,
  kWriteDiskQueue,
  kWriteDiskService,
};

struct RequestPhaseName {
  std::string_view operation;
  std::string_view phase;
};

// Indexed by RequestPhase.
inline constexpr auto kRequestPhaseNames = std::to_array<RequestPhaseName>({
    {"read", "total"},
    {"read", "gateway_queue"},
    {"read", "manager_hop"},
    {"read", "manager_queue"},
    {"read", "storage_hop"},
    {"read", "disk_queue"},
    {"read", "disk_service"},
    {"read", "barrier"},
    {"write", "total"},
    {"write", "gateway_queue"},
    {"write", "manager_hop"},
    {"write", "manager_queue"},
    {"write", "storage_hop"},
    {"write", "group_commit"},
    {"write", "disk_queue"},
    {"write", "disk_service"},
});

// Part of the wire format: append new values. A read with several sources counts for the highest.
enum class ReadSource : uint8_t {
  kMemory,     // The cache, the write buffer or an unallocated range.
  kOtherRead,  // It waited for the cache fill of another read, or for a prefetch.
  kHome,
  kHomeWithAppends,  // The log on the same disk has taken an append in the last second.
  kLog,
  kStoppedDisk,  // It waited for a spin-up or a boot.
};

constexpr auto GetEnumNames(ReadSource /*tag*/) {
  return std::to_array<std::string_view>(
      {"memory", "other_read", "home", "home_with_appends", "log", "stopped_disk"});
}

// A log-linear histogram that is small enough for a heartbeat. A bucket is 7.8 microseconds or at
// most 12.5% wide, and 1 ms times a power of two is a bound.
struct PhaseHistogram {
  static constexpr size_t kMaxBucketCount = 176;  // The last one has all samples above 123 s.

  std::vector<uint64_t> bucket_counts;  // Trailing zeros are omitted.
  uint64_t sum_microseconds = 0;

  // A negative `duration`, which unequal clock rates can cause in a hop, counts as zero.
  void Record(Duration duration, uint64_t sample_count) {
    const auto nanoseconds = static_cast<uint64_t>(std::clamp<Duration>(duration, 0s, 24h).count());
    const size_t index = GetBucketIndex(nanoseconds);
    if (index >= bucket_counts.size()) bucket_counts.resize(index + 1);
    bucket_counts[index] += sample_count;
    sum_microseconds += sample_count * ((nanoseconds + 500) / 1000);
  }

  uint64_t CountSamples() const;
  // Exact if `bound` is the bound of a bucket.
  uint64_t CountSamplesBelow(Duration bound) const;
  // Both return zero without samples. The `percentile` (0 to 100) is interpolated in its bucket.
  Duration GetMean() const;
  Duration GetPercentile(double percentile) const;

  static constexpr unsigned kPrecisionBits = 3;
  static constexpr uint64_t kUnitsPerMillisecond = 128;

  static size_t GetBucketIndex(uint64_t nanoseconds) {
    const uint64_t units = nanoseconds * kUnitsPerMillisecond / 1'000'000;
    const uint64_t shift = std::bit_width(units >> (kPrecisionBits + 1));
    return std::min((shift << kPrecisionBits) + (units >> shift), kMaxBucketCount - 1);
  }
};

struct ReadSourceCounts {
  uint64_t read_count = 0;
  uint64_t slow_read_count = 0;  // Over policy.target_latency_ms, at the manager.
};

// The samples of one process, or a sum of those. Its size is independent of the number of volumes.
struct RequestProfile {
  std::vector<PhaseHistogram> phases;          // Indexed by RequestPhase. It can be shorter.
  std::vector<ReadSourceCounts> read_sources;  // Indexed by ReadSource. Likewise.

  void RecordPhase(RequestPhase phase, Duration duration, uint64_t sample_count = 1) {
    if (std::to_underlying(phase) >= phases.size()) phases.resize(kRequestPhaseNames.size());
    phases[std::to_underlying(phase)].Record(duration, sample_count);
  }
  void CountRead(ReadSource source, bool is_slow);

  // Both return an empty value for an index without samples.
  PhaseHistogram GetPhase(size_t phase_index) const;
  ReadSourceCounts GetReadSource(size_t source_index) const;

  // Ignores the phases, buckets and sources that only a later release knows.
  void Add(const RequestProfile& other);
  // Requires that `earlier` is an earlier state of this profile.
  RequestProfile GetSamplesSince(const RequestProfile& earlier) const;
};

// Returns the samples that a profile has gained from one call to the next.
class ProfileCursor {
 public:
  explicit ProfileCursor(const RequestProfile& profile) : profile_(profile), previous_(profile) {}

  RequestProfile TakeNewSamples();

 private:
  const RequestProfile& profile_;
  RequestProfile previous_;
};

}  // namespace spindown
