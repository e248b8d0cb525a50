#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "base/config/policy_config.h"
#include "metadata/metadata_store.h"
#include "rpc/sample_messages.h"
#include "rpc/volume_sample.h"
#include "runtime/runtime.h"

namespace spindown {

// Measures the requests of each volume, and sends the samples to the leader. A volume without
// requests takes no memory and causes no message. Without a leader, it keeps the newest samples up
// to a bound. The referenced objects must outlive it.
class VolumeSampler {
 public:
  // A successful request, or one part of a request above kMaxVolumeRequestSize.
  struct Measurement {
    bool is_write = false;
    uint64_t size = 0;
    Duration latency{};
    DelayCause cause = DelayCause::kManager;
    DiskId disk;
    Duration disk_time{};
  };

  VolumeSampler(Runtime& runtime, MetadataStore& metadata, const PolicyConfig& policy);

  void RecordRequest(VolumeId volume, const Measurement& request);
  void RecordError(VolumeId volume, bool is_write);

 private:
  struct Batch {
    TimePoint middle_time;
    uint64_t size = 0;
    AddSamplesRequest request;
  };

  VolumeSample& GetSample(VolumeId volume);
  Task<> ClosePeriod();
  Task<> SendBatches();
  void DropOldestBatch();

  Runtime& runtime_;
  MetadataStore& metadata_;
  const PolicyConfig& policy_;
  uint64_t source_id_;
  uint64_t last_sequence_ = 0;
  absl::flat_hash_map<VolumeId, VolumeSample> samples_;  // Of the current period.
  std::deque<Batch> batches_;                            // Unacknowledged, oldest first.
  uint64_t queued_size_ = 0;
  WaitQueue batch_added_;
  TaskScope tasks_;
};

}  // namespace spindown
