#pragma once

// Reads the write-ahead log of a stopped etcd member. etcd has no command or API that reports the
// end of its log.

#include <cstdint>
#include <filesystem>

#include "base/result.h"
#include "deployment/etcd_history.h"

namespace spindown {

// Of a Raft entry. A log that ends at a higher position has every committed entry of the other.
struct EtcdLogPosition {
  uint64_t term = 0;
  uint64_t index = 0;
  auto operator<=>(const EtcdLogPosition&) const = default;
};

struct EtcdLogSummary {
  uint64_t member_id = 0;
  EtcdLogPosition end;
  uint64_t snapshot_index = 0;  // etcd replays only the entries after its last snapshot.
  EtcdHistoryScanner history;   // Has received every entry.
};

// True if `data_directory` holds the write-ahead log of a member.
bool HasEtcdData(const std::filesystem::path& data_directory);

// A file ends at its first torn record. A directory without a log yields zeros. Fails with kCorrupt
// for other damage, with which etcd would not start.
Result<EtcdLogSummary> ReadEtcdLog(const std::filesystem::path& data_directory);

}  // namespace spindown
