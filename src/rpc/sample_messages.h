#pragma once

// The latency history of the volumes. A gateway sends its samples to the leader, which forwards
// them to the standbys. Each controller stores them by minute. Minutes count from 1970.

#include <string>
#include <vector>

#include "base/identifiers.h"
#include "base/units.h"
#include "rpc/method.h"

namespace spindown {

struct EncodedSample {
  VolumeId volume = 0;
  std::string bytes;  // See EncodeSample.
};

// Fails with kNotLeader on a standby, unless `is_forwarded`.
struct AddSamplesRequest {
  static constexpr Method kMethod = Method::kAddSamples;
  using Response = EmptyResponse;

  uint64_t source_id = 0;  // Random for each gateway process.
  uint64_t sequence = 0;   // Increases from 1. A repeated request has no effect.
  Duration age{};          // Unscaled time since the middle of the period of the samples.
  std::vector<EncodedSample> samples;
  bool is_forwarded = false;
};

struct SamplePoint {
  VolumeId volume = 0;
  int64_t start_minute = 0;
  std::string bytes;
};

struct QuerySamplesResponse {
  std::vector<SamplePoint> points;  // Periods without a request are omitted.
  int64_t oldest_minute = 0;        // Of the store, or 0 if that is empty.
};

// Sums the samples of each volume in consecutive periods from `start_minute`.
struct QuerySamplesRequest {
  static constexpr Method kMethod = Method::kQuerySamples;
  static constexpr size_t kMaxPointCount = 2048;
  using Response = QuerySamplesResponse;

  int64_t start_minute = 0;
  int64_t end_minute = 0;  // Exclusive.
  int64_t step_minutes = 1;
  std::vector<VolumeId> volumes;
  uint32_t slowest_count = 0;  // Adds this many volumes with the highest GetSlownessRank.
};

// From a standby to the leader, which then forwards samples and queries to it for a few seconds.
struct JoinSampleHistoryRequest {
  static constexpr Method kMethod = Method::kJoinSampleHistory;
  using Response = EmptyResponse;

  std::string address;
};

}  // namespace spindown
