#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "policy/observation.h"
#include "simulator/flow/flow_cluster.h"
#include "simulator/flow/latency_sampler.h"
#include "simulator/monitored_load.h"
#include "simulator/scenario.h"

namespace spindown::flow {

// The clients of a flow model. It runs the steps of the cluster.
class FlowLoad final : public MonitoredLoad {
 public:
  // The references must outlive the load.
  FlowLoad(const Scenario& scenario, std::unique_ptr<RequestCounter> counter, FlowCluster& cluster,
           Clock& clock, LatencyRecorder& recorder)
      : scenario_(scenario),
        workload_(scenario.workload->description()),
        counter_(std::move(counter)),
        cluster_(cluster),
        clock_(clock),
        recorder_(recorder),
        sampler_(scenario.config, scenario.hourly_window_count, scenario.seed),
        counts_(workload_.volumes.size()) {}

  // Call it once the volumes of the workload exist.
  void FindVolumes(const ClusterObservation& observation);
  // Runs steps without requests, until it is cancelled.
  Task<> RunIdleSteps();
  // The run starts now. Completes at its end.
  Task<Result<>> RunWorkloadSteps();

  LatencySampler& sampler() { return sampler_; }
  uint64_t issued_count() const override { return issued_count_; }
  RequestStatistics TakeRecentStatistics() override {
    return std::exchange(recent_statistics_, {});
  }
  // Considers only the last step.
  std::vector<VolumeId> ListRecentlyReadVolumes(Duration period) const override;

 private:
  void RecordRequests(const WorkloadRequest& request, Duration latency, uint32_t count);

  const Scenario& scenario_;
  const WorkloadDescription& workload_;
  std::unique_ptr<RequestCounter> counter_;
  FlowCluster& cluster_;
  Clock& clock_;
  LatencyRecorder& recorder_;
  LatencySampler sampler_;
  std::vector<VolumeId> volume_ids_;      // By volume index.
  std::vector<uint32_t> volume_indexes_;  // By volume ID. Deleted volumes have no valid one.
  std::vector<RequestCounts> counts_;     // Of the last step, by volume index.
  uint64_t issued_count_ = 0;
  RequestStatistics recent_statistics_;
};

}  // namespace spindown::flow
