#pragma once

#include <absl/container/node_hash_map.h>

#include <functional>
#include <memory>
#include <span>

#include "controller/state/cluster_state.h"
#include "policy/power_policy.h"
#include "runtime/future.h"

namespace spindown {

// Calls `job`, possibly on another thread, and completes when it has returned. Jobs never overlap.
// After a cancellation the job may still run.
using JobRunner = std::function<Task<>(std::function<void()> job)>;

// A JobRunner that blocks the event loop. In virtual time the job takes no time.
Task<> RunJobInline(std::function<void()> job);
// Models another thread in virtual time: the result is `duration` old when it arrives.
Task<> RunJobWithDelay(Clock& clock, Duration duration, std::function<void()> job);

// Runs the calls of a PowerPolicy one after another, beside the event loop. They see a copy of the
// ClusterObservation, which costs only the volumes that have changed since the previous call.
class PolicyWorker {
 public:
  // What a job may access. It outlives a job whose PolicyWorker is destroyed.
  struct Context {
    std::unique_ptr<PowerPolicy> policy;
    // One consistent state, from a time after the call of StartJob.
    ClusterObservation observation;
    VolumeIdSet unplanned_ids;  // Those that have changed in `observation` since the last plan.
  };

  PolicyWorker(Clock& clock, Clock& model_clock, ClusterState& cluster, JobRunner run_job)
      : clock_(clock), model_clock_(model_clock), cluster_(cluster), run_job_(std::move(run_job)) {}

  // Queues `job(Context&)`, which must own everything else that it accesses.
  template <typename Job, typename T = std::invoke_result_t<Job&, Context&>>
  Future<T> StartJob(Job job) {
    const Promise<T> promise;
    tasks_.Spawn(RunJob(std::move(job), promise));
    return promise.GetFuture();
  }
  // Copies the changed volumes unless a job is queued. That frees their previous reports.
  void CopyChangesIfIdle();

 private:
  template <typename Job, typename T>
  Task<> RunJob(Job job, Promise<T> promise) {
    const Semaphore::Permit permit = co_await mutex_.Acquire();
    co_await UpdateObservation();
    const auto result = std::make_shared<std::optional<T>>();
    std::function<void()> call = [owned_job = std::move(job), context = context_, result] mutable {
      result->emplace(owned_job(*context));
    };
    co_await run_job_(std::move(call));
    promise.SetValue(std::move(**result));
  }
  // The revisions are those of the VolumeEntry from which `copy` was last updated.
  struct CopiedVolume {
    VolumeObservation* copy = nullptr;
    Revision record_revision = 0;
    uint64_t change_count = 0;
  };

  std::vector<VolumeId> TakeChanges();
  Task<> UpdateObservation();
  void CopyNode(const NodeEntry& node);
  void CopyVolumes(std::span<const VolumeId> ids);
  void CopyVolume(VolumeEntry& volume, CopiedVolume& copied);

  Clock& clock_;
  Clock& model_clock_;
  ClusterState& cluster_;
  JobRunner run_job_;
  VolumeIdSet& changes_ = cluster_.SubscribeToVolumes(VolumeChange::kActivity);
  std::shared_ptr<Context> context_ = std::make_shared<Context>();
  absl::node_hash_map<VolumeId, CopiedVolume> copied_volumes_;  // Never iterated.
  Semaphore mutex_{1};
  TaskScope tasks_;
};

}  // namespace spindown
