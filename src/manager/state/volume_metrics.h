#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/config/config.h"
#include "rpc/control_messages.h"
#include "rpc/volume_messages.h"

namespace spindown::manager {

// Counts the requests of one volume in one epoch, for its report.
class VolumeMetrics {
 public:
  explicit VolumeMetrics(const PolicyConfig& policy) : policy_(policy) {}

  uint64_t written_bytes() const { return counters_.written_bytes; }

  // Why a request has last waited before it was served. It stands for every such wait.
  DelayCause queue_cause() const { return queue_cause_; }
  void set_queue_cause(DelayCause cause) { queue_cause_ = cause; }

  void CountWrittenBytes(uint64_t size) { counters_.written_bytes += size; }
  void CountLimitedRequest() {
    ++counters_.limited_request_count;
    queue_cause_ = DelayCause::kRateLimit;
  }
  void CountWrite() { ++counters_.write_count; }
  void CountHomeRead() { ++counters_.home_read_count; }
  void CountRunRead(size_t run_index) {
    if (run_index >= run_read_counts_.size()) run_read_counts_.resize(run_index + 1);
    ++run_read_counts_[run_index];
  }
  // `has_stalled`: the read has waited for a spin-up or a boot. `is_saturated`: see MissSlots.
  void CountRead(Duration latency, bool has_stalled, bool is_saturated) {
    ++counters_.read_count;
    if (latency > policy_.target_latency) {
      ++counters_.slow_read_count;
      if (has_stalled) ++counters_.stalled_read_count;
      if (!has_stalled && is_saturated) ++counters_.self_queued_read_count;
    }
    const auto* const bound = std::ranges::lower_bound(kReadLatencyBounds, latency);
    ++read_latency_counts_[bound - kReadLatencyBounds.begin()];
  }

  void AddToReport(VolumeReport& report) const {
    report.counters = counters_;
    report.read_latency_counts = read_latency_counts_;
    report.run_read_counts = run_read_counts_;
  }

 private:
  const PolicyConfig& policy_;
  VolumeCounters counters_;
  DelayCause queue_cause_ = DelayCause::kFailover;
  decltype(VolumeReport::read_latency_counts) read_latency_counts_{};
  std::vector<uint32_t> run_read_counts_;
};

}  // namespace spindown::manager
