#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "workload/workload.h"

namespace spindown {

struct TraceOptions {
  std::vector<std::string> trace_paths;    // MSR Cambridge or Alibaba CSV; plain, gzip or xz.
  std::string volumes_path;                // Empty: sizes are inferred from the requests.
  std::optional<Duration> calendar_start;  // Default: the first timestamp, taken as UTC.
  std::optional<Duration> duration;        // Default: until the last request.
};

// Merges the files by timestamp. The run starts at the earliest request. Streams each file twice:
// here, to validate every row and find the volumes, and again in ReadBatch. An error names the
// file, the line and the cause.
Result<std::unique_ptr<Workload>> OpenTraceWorkload(const TraceOptions& options);

}  // namespace spindown
