#pragma once

#include <functional>
#include <vector>

#include "runtime/posix/event_loop.h"
#include "workload/history_checker.h"
#include "workload/load/nbd_uri.h"

namespace spindown {

struct RandomLoadOptions {
  // Endpoints with the same export name are the gateways of one volume.
  std::vector<NbdEndpoint> endpoints;
  // Each client has one request in flight. Every fourth one only reads, through its own connection
  // to a random gateway. The others share a connection, which moves to the next gateway when it
  // fails.
  uint32_t clients_per_volume = 0;
  double request_rate = 0;  // The upper bound per second, over all clients.
  Duration duration{};
  Duration request_timeout{};  // After it, the client abandons the request and reconnects.
  Duration move_interval{};    // Between moves to the next gateway without a failure. 0 for none.
  uint64_t region_size = 0;    // The requests go to 16 evenly spaced regions of this size.
  uint64_t seed = 0;
};

struct RandomLoadResult {
  std::vector<HistoryOperation> history;
  Result<> final_read;  // Whether every region was readable after the load.
};

// Zeroes the regions, calls `on_started`, runs skewed and overlapping reads, writes and zeroing
// writes, and reads the regions back. SIGINT, SIGTERM or a full history end the load early.
Task<Result<RandomLoadResult>> RunRandomLoad(EventLoop& loop, RandomLoadOptions options,
                                             std::function<void()> on_started);

}  // namespace spindown
