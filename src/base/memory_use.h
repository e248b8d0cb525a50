#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace spindown {

// The parts of a node's memory; see docs/design/resources.md. Part of the wire format: append new
// values.
enum class MemoryUse : uint8_t {
  // Reserved in full.
  kProcess,  // Code, connections, small objects and the allocator's free blocks.
  kChecksums,
  // Each of these has a limit.
  kLogIndexes,
  kRedirectMaps,
  kRecoveries,
  kClientRequests,
  kLogAppends,
  kHomeWrites,
  kBackgroundReads,  // The batches of reclaim, repair and re-logging.
  // These get what the others leave.
  kWriteBuffers,
  kReadCache,
  kSnapshots,  // Their tables and batches, which take memory from the last two.
  // Likewise, but with a limit: the data of cache misses, until their responses are sent.
  kClientReads,
  kDiskReads,  // Likewise, for the reads that managers send to this node's homes and logs.
};

constexpr auto GetEnumNames(MemoryUse /*tag*/) {
  return std::to_array<std::string_view>({"process", "checksums", "log_indexes", "redirect_maps",
                                          "recoveries", "client_requests", "log_appends",
                                          "home_writes", "background_reads", "write_buffers",
                                          "read_cache", "snapshots", "client_reads", "disk_reads"});
}

inline constexpr size_t kMemoryUseCount = GetEnumNames(MemoryUse{}).size();

}  // namespace spindown
