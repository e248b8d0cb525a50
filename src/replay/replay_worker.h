#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "runtime/semaphore.h"
#include "simulator/measurement/read_checker.h"
#include "workload/load/nbd_client.h"
#include "workload/workload.h"

namespace spindown {

struct ReplayedRequest {
  WorkloadRequest request;
  Duration send_delay{};  // From the scheduled time. It is part of the latency.
  Duration latency{};
  Duration service_time{};  // From the send, which also waits for a slot of the volume's queue.
  bool has_succeeded = false;
  bool is_stale = false;
};

// What the threads of one replay share.
struct ReplayContext {
  double time_scale = 1;                                      // Divides the scheduled times.
  uint64_t max_request_size = kMaxWorkloadRequestSize;        // Longer requests are truncated.
  std::function<void(const ReplayedRequest&)> on_completion;  // Called from each worker's thread.
  std::atomic<bool> should_stop;

  Duration ScaleTime(Duration time) const {
    return std::chrono::duration_cast<Duration>(time / time_scale);
  }
};

// Sends the requests of its connected volumes, open loop, and checks every read. It uses
// one connection for each volume, on which a gateway applies overlapping writes in order.
class ReplayWorker {
 public:
  ReplayWorker(EventLoop& loop, ReplayContext& context, size_t volume_count)
      : loop_(loop), context_(context), checker_(volume_count), connections_(volume_count) {}

  Task<Result<>> ConnectVolume(size_t volume_index, NbdEndpoint endpoint);
  // Sends one checked request now. Requires that its volume is connected.
  Task<ReplayedRequest> SendRequest(WorkloadRequest request);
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
  std::deque<Semaphore> queue_slots_;                    // By volume index.
  TimePoint start_time_;
  Semaphore bytes_in_flight_{kMaxBytesInFlight};
  TaskScope request_scope_;
};

}  // namespace spindown
