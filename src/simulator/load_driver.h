#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "runtime/semaphore.h"
#include "simulator/cluster/simulated_cluster.h"
#include "simulator/measurement/latency_recorder.h"
#include "simulator/measurement/read_checker.h"
#include "simulator/monitored_load.h"
#include "workload/workload.h"

namespace spindown {

enum class ReadOutcome : uint8_t { kCorrect, kStale, kFailed };

// The clients of a simulation: gateways on their own hosts, with one connection to each attached
// volume.
class LoadDriver final : public MonitoredLoad {
 public:
  // The arguments must outlive the driver.
  LoadDriver(SimulatedCluster& cluster, ReadChecker& checker, LatencyRecorder& recorder)
      : cluster_(cluster),
        clock_(cluster.world().clock()),
        checker_(checker),
        recorder_(recorder) {}

  // Connects to `volumes`, which get the next volume indexes, and disconnects the detached ones.
  // With `has_own_gateway`, each gets a new host. Calls must not overlap.
  Task<Result<>> OpenVolumes(const std::vector<WorkloadVolume>& volumes,
                             bool has_own_gateway = false);
  bool IsAttached(uint32_t volume_index) const { return connections_[volume_index] != nullptr; }
  // Requires IsAttached(`volume_index`).
  VolumeConnection& GetConnection(uint32_t volume_index) { return *connections_[volume_index]; }
  const std::vector<VolumeId>& volume_ids() const { return volume_ids_; }  // By volume index.
  uint32_t volume_count() const { return connections_.size(); }

  // Starts each request at its scheduled time from now, or once its volume has fewer than
  // `max_queue_depth` in flight, and measures it from its scheduled time.
  // Completes after the last start. Fails with kLimitExceeded if the backlog grows without bound.
  Task<Result<>> IssueRequests(Workload& workload, uint32_t max_queue_depth = UINT32_MAX);
  // Fails with kTimeout if the outstanding requests stop completing.
  Task<Result<>> WaitForReplies();
  // Both are checked and not measured.
  Task<Result<>> WriteRange(uint32_t volume_index, ByteRange range);
  Task<ReadOutcome> ReadRange(uint32_t volume_index, ByteRange range);

  // Excludes the volume from RequestStatistics::max_unaffected_latency.
  void MarkAffected(VolumeId volume) { affected_volumes_.insert(volume); }

  uint64_t issued_count() const override { return issued_count_; }
  uint64_t outstanding_count() const { return outstanding_count_; }
  uint64_t stale_read_count() const { return stale_read_count_; }
  // By volume index. Volumes without a failed read are absent.
  const std::map<uint32_t, uint64_t>& failed_read_counts() const { return failed_read_counts_; }
  RequestStatistics TakeRecentStatistics() override {
    return std::exchange(recent_statistics_, {});
  }
  std::vector<VolumeId> ListRecentlyReadVolumes(Duration period) const override;

 private:
  void PrefetchCheckerState(std::span<const WorkloadRequest> upcoming_requests) const;
  Task<> MeasureRequest(WorkloadRequest request);
  void ReportStaleRead(const WorkloadRequest& request);

  SimulatedCluster& cluster_;
  VirtualClock& clock_;
  ReadChecker& checker_;
  LatencyRecorder& recorder_;
  std::deque<SimulatedGateway> gateways_;
  std::vector<std::unique_ptr<VolumeConnection>> connections_;
  std::vector<VolumeId> volume_ids_;
  std::deque<Semaphore> queue_slots_;  // By volume index.
  std::vector<TimePoint> last_read_times_;
  TimePoint start_time_;
  uint64_t issued_count_ = 0;
  uint64_t outstanding_count_ = 0;
  uint64_t stale_read_count_ = 0;
  std::map<uint32_t, uint64_t> failed_read_counts_;
  std::set<VolumeId> affected_volumes_;
  RequestStatistics recent_statistics_;
  TaskScope requests_;
};

}  // namespace spindown
