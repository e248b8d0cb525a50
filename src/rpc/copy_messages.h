#pragma once

// The copy of data to a home from another home or from logs, which does not pass through the
// manager.

#include <string>
#include <vector>

#include "rpc/home_messages.h"

namespace spindown {

struct CopyHomeResponse {
  uint64_t end_offset = 0;  // The requested ranges below it are written. That is at least a part.
};

// One member of a stream.
struct LogSource {
  std::string address;
  DiskId disk;
  BootId boot_id = 0;
  StreamId stream = 0;
};

struct SourceRecord {
  uint32_t source_index = 0;  // In CopyHomeRequest::log_sources.
  uint64_t index = 0;         // In the stream.
};

// From a manager to the target's extent store. Equivalent to ReadHomeRequests to the source, and a
// WriteHomeRequest with their data and without a watermark. It returns after about a second of
// copying. After a failure, any checksum unit of `ranges` may have been written, but none in part.
//
// Fails like a WriteHomeRequest, and with kUnavailable for any failure of the source.
struct CopyHomeRequest {
  static constexpr Method kMethod = Method::kCopyHome;
  using Response = CopyHomeResponse;

  ManagerHeader header;
  HomeReference home;
  uint64_t sequence = 0;  // See WriteHomeRequest.
  std::string source_address;
  NodeId source_node = 0;
  BootId source_boot_id = 0;
  HomeReference source;
  std::vector<ByteRange> ranges;  // Sorted, disjoint and not empty.
  IoPriority priority = IoPriority::kBackground;
  // If not empty, it has the log record of each range, and `source` is ignored. After a failure,
  // a part of a checksum unit may then have been written.
  std::vector<SourceRecord> records;
  std::vector<LogSource> log_sources;
  Version store_version;  // See WriteHomeRequest.
  IoPriority log_priority = IoPriority::kBackground;
};

}  // namespace spindown
