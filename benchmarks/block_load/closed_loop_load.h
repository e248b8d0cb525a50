#pragma once

#include <list>
#include <memory>
#include <vector>

#include "base/histogram.h"
#include "block_load/block_target.h"
#include "runtime/clock.h"
#include "runtime/task.h"
#include "workload/distributions.h"
#include "workload/sector_contents.h"

namespace spindown {

struct LoadPhase {
  uint64_t request_size = 4 * kKiB;  // A power of two from 4 KiB to 1 MiB.
  uint32_t queue_depth = 1;          // For each volume.
  double write_share = 0;
  // Otherwise, offsets follow Zipf 0.99 over 1 MiB ranges and are uniform within a range.
  bool is_sequential = false;
  double seconds = 0;  // 0 transfers the size of each volume once.
};

struct PhaseResult {
  LatencyHistogram latencies;
  Duration elapsed{};
};

// Keeps a fixed number of requests in flight. Each write carries new, incompressible data, and each
// byte read must be that of the latest write. A write never overlaps another request in flight.
class ClosedLoopLoad {
 public:
  // Requires zero-filled targets whose sizes are multiples of 1 MiB.
  ClosedLoopLoad(Clock& clock, std::vector<std::unique_ptr<BlockTarget>> targets);

  // Fails with kInvalidArgument, with kCorrupt for a wrong read, or with the error of a request.
  Task<Result<PhaseResult>> RunPhase(LoadPhase phase);

 private:
  struct Request {
    ByteRange range;
    bool is_write = false;
  };

  struct Volume {
    explicit Volume(std::unique_ptr<BlockTarget> block_target);

    std::unique_ptr<BlockTarget> target;
    std::vector<WriteValue> block_values;
    std::vector<uint32_t> ranges_by_rank;
    ZipfDistribution ranks;
    std::list<Request> requests_in_flight;
    // A sequential phase continues the previous one, so that it does not repeat its warm-up.
    uint64_t position = 0;
    uint64_t phase_start_position = 0;
  };

  bool IsFinished(const Volume& volume) const;
  Request DrawRequest(Volume& volume);
  Task<> RunWorker(Volume& volume);
  Task<Result<>> ExecuteRequest(Volume& volume, Request request);
  static Result<> VerifyRead(const Volume& volume, uint64_t offset, const Payload& data);

  Clock& clock_;
  std::vector<Volume> volumes_;
  Random random_{1};
  WriteValue last_value_ = kZeroValue;

  LoadPhase phase_;
  TimePoint start_time_;
  LatencyHistogram latencies_;
  Result<> status_;
};

}  // namespace spindown
