#pragma once

#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "metadata/metadata_store.h"
#include "runtime/virtual/virtual_process.h"

namespace spindown {

struct MetadataFaults {
  // No quorum: every operation fails with kUnavailable and has no effect.
  bool is_unavailable = false;
  // Of a commit that fails with kTimeout and is applied at once, after the timeout, or never.
  double unknown_outcome_probability = 0;
  // Each operation is delayed by a random time up to this.
  Duration max_extra_latency{};
  // Every commit is applied at once, and fails with kTimeout.
  bool should_drop_commit_responses = false;
};

// The server executes one request at a time, in the order of arrival, also if its client has
// stopped waiting.
struct MetadataServiceTimes {
  Duration request_time{};
  Duration key_time{};  // For each key that a request reads, compares or modifies.
};

// The simulator's counterpart of an etcd cluster. Its contents are durable. It is a host of the
// world's fabric, so partitions, message loss and delays apply to it.
class MemoryMetadataServer {
 public:
  static constexpr std::string_view kAddress = "metadata:2379";

  struct Contents {
    std::map<std::string, KeyValue> entries;
    Revision revision = 1;
  };

  explicit MemoryMetadataServer(VirtualWorld& world);

  void SetFaults(const MetadataFaults& faults) { faults_ = faults; }
  void SetServiceTimes(const MetadataServiceTimes& times) { service_times_ = times; }
  uint64_t request_count() const { return request_count_; }

  // Immediate access without faults, for tests and checkers. See MetadataStore.
  KeyValue Get(const std::string& key) const;
  std::vector<KeyValue> List(const std::string& prefix) const;
  // Aborts on a transaction that etcd would reject: one that is too large or modifies a key twice.
  Result<Revision> Commit(const Transaction& transaction);
  // Aborts if a transaction modifies a key that another one uses.
  CommitOutcomes CommitBatch(std::span<const Transaction> transactions);
  Revision revision() const { return revision_; }

  Contents CopyContents() const { return {entries_, revision_}; }
  // As a restart on other data directories. Requests in flight are lost.
  void ReplaceContents(Contents contents);

 private:
  friend class MemoryMetadataStore;

  // How the server treats one request.
  struct Treatment {
    Duration latency{};
    Duration service_time{};
    bool should_execute = true;
    bool should_respond = true;
  };

  Result<> CheckComparisons(const Transaction& transaction) const;
  Treatment DrawTreatment(bool is_commit, size_t key_count);
  // Carries a request from `client` and its response back. It survives the death of the client.
  template <typename T, typename Operation>
  Task<> ServeRequest(PeerId client, Treatment treatment, Operation operation,
                      Promise<Result<T>> response);

  VirtualWorld& world_;
  PeerId host_;
  Random random_;
  MetadataFaults faults_;
  MetadataServiceTimes service_times_;
  TimePoint busy_end_time_;
  uint64_t request_count_ = 0;
  std::map<std::string, KeyValue> entries_;
  Revision revision_ = 1;
  TaskScope requests_;
};

// The client of one virtual process. An operation without a response fails with kTimeout after
// kRequestTimeout. `server` and `process` must outlive it.
class MemoryMetadataStore final : public MetadataStore {
 public:
  static constexpr Duration kRequestTimeout = 2s;

  MemoryMetadataStore(MemoryMetadataServer& server, VirtualProcess& process)
      : server_(server), process_(process) {}

  Task<Result<KeyValue>> Get(std::string key) override;
  Task<Result<std::vector<KeyValue>>> GetBatch(std::vector<std::string> keys) override;
  Task<Result<std::vector<KeyValue>>> List(std::string prefix) override;
  Task<Result<Revision>> Commit(Transaction transaction) override;
  Task<Result<CommitOutcomes>> CommitBatch(std::vector<Transaction> transactions) override;

 private:
  template <typename T, typename Operation>
  Task<Result<T>> CallServer(bool is_commit, size_t key_count, Operation operation);

  MemoryMetadataServer& server_;
  VirtualProcess& process_;
};

}  // namespace spindown
