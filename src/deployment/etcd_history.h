#pragma once

// etcd derives the same cluster ID and member IDs at each bootstrap, and starts its Raft terms
// again. Only the stored keys show that a member's files are from before a `metadata restore`.

#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "metadata/history_records.h"

namespace spindown {

struct EtcdHistory {
  std::string key_prefix;
  uint64_t cluster_id = 0;
  RestoreRecord restore;

  // The full keys that the fields come from.
  std::vector<std::string> ListKeys() const;
  bool operator==(const EtcdHistory&) const = default;
};

// Finds the EtcdHistory in the contents of a member.
class EtcdHistoryScanner {
 public:
  void AddValue(std::string_view key, std::string_view stored_value);
  // `request` is the data of a Raft entry.
  void AddRaftRequest(std::string_view request);
  // Unset if the member lacks the ClusterRecord, which a restore writes last. Of several key
  // prefixes, the lowest counts.
  std::optional<EtcdHistory> GetHistory() const;

 private:
  // Both by key prefix.
  std::map<std::string, uint64_t> cluster_ids_;
  std::map<std::string, RestoreRecord> restores_;
};

// True if no member of `others` has the history `own`, and one has a later restore or two agree.
bool IsEtcdHistoryOutdated(const EtcdHistory& own, std::span<const EtcdHistory> others);

}  // namespace spindown
