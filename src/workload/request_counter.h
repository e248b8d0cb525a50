#pragma once

#include <cstdint>
#include <span>

#include "base/result.h"
#include "base/units.h"

namespace spindown {

// The requests of one volume in one interval, by their locality.
struct RequestCounts {
  uint32_t working_set_read_count = 0;
  uint32_t sequential_read_count = 0;
  uint32_t cold_read_count = 0;
  uint32_t working_set_write_count = 0;
  uint32_t sequential_write_count = 0;
  uint32_t journal_write_count = 0;
  uint64_t written_size = 0;

  uint32_t GetReadCount() const {
    return working_set_read_count + sequential_read_count + cold_read_count;
  }
  uint32_t GetWriteCount() const {
    return working_set_write_count + sequential_write_count + journal_write_count;
  }
};

// A workload as counts of requests, for a model that does not need the requests themselves.
class RequestCounter {
 public:
  virtual ~RequestCounter() = default;

  // Sets `counts`, by volume index, for the time from the previous `end_time`, or from 0. No such
  // interval may span two minutes of the run.
  virtual Result<> CountRequests(Duration end_time, std::span<RequestCounts> counts) = 0;
};

}  // namespace spindown
