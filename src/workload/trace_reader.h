#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "workload/trace_parser.h"

namespace spindown {

// Streams the rows of trace files, merged by timestamp and widened to whole sectors.
class TraceReader {
 public:
  // Fails if a file has no request.
  static Result<TraceReader> Open(std::span<const std::string> paths);

  // Returns null after the last row. The row is valid until the next call. Timestamps never
  // decrease: a row that is slightly out of order gets the timestamp of its predecessor.
  Result<const TraceRow*> ReadRow();
  // Names the file and line of the last row.
  std::unexpected<Error> MakeRowError(std::string_view cause) const {
    return current_->parser->MakeRowError(cause);
  }

 private:
  struct TraceFile {
    std::unique_ptr<TraceParser> parser;
    size_t index = 0;
    TraceRow row;
  };
  using TraceFilePtr = std::unique_ptr<TraceFile>;

  static bool IsLater(const TraceFilePtr& left, const TraceFilePtr& right);
  // Reads the next row of `file`, and adds the file to the heap unless it has ended.
  Result<> EnqueueFile(TraceFilePtr file);

  std::vector<TraceFilePtr> heap_;
  TraceFilePtr current_;
};

}  // namespace spindown
