#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "runtime/semaphore.h"
#include "simulator/measurement/latency_recorder.h"
#include "simulator/measurement/read_checker.h"
#include "workload/load/nbd_client.h"

namespace spindown {

// What the threads of one replay share.
struct ReplayContext {
  std::vector<NbdEndpoint> endpoints;  // By volume index.
  double time_scale = 1;               // Divides the scheduled times.
  uint64_t max_request_size = 0;       // Longer requests are truncated.

  std::atomic<bool> should_stop;
  std::mutex mutex;  // Guards the fields below.
  LatencyRecorder latencies;
  LatencyHistogram send_delays;  // From the scheduled time. They are part of the latencies.
  uint64_t stale_read_count = 0;

  Duration ScaleTime(Duration time) const {
    return std::chrono::duration_cast<Duration>(time / time_scale);
  }
};

// Sends the requests of every `worker_count`th volume, open loop, and checks every read. It uses
// one connection for each volume, on which a gateway applies overlapping writes in order.
class ReplayWorker {
 public:
  ReplayWorker(EventLoop& loop, ReplayContext& context)
      : loop_(loop),
        context_(context),
        checker_(context.endpoints.size()),
        connections_(context.endpoints.size()) {}

  Task<Result<>> ConnectVolumes(size_t worker_index, size_t worker_count);
  // Completes when the workload's duration has passed and every request has its reply.
  Task<Result<>> SendRequests(Workload& workload, TimePoint start_time);

 private:
  static constexpr uint64_t kMaxBytesInFlight = kGiB;

  // Returns false if the replay was stopped first.
  Task<bool> WaitUntil(Duration time);
  Task<> RunRequest(WorkloadRequest request, Semaphore::Permit permit);
  Duration GetElapsedTime() const { return loop_.clock().GetTime() - start_time_; }

  EventLoop& loop_;
  ReplayContext& context_;
  ReadChecker checker_;
  std::vector<std::unique_ptr<NbdClient>> connections_;  // Null for another worker's volume.
  TimePoint start_time_;
  Semaphore bytes_in_flight_{kMaxBytesInFlight};
  TaskScope request_scope_;
};

}  // namespace spindown
