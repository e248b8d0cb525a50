#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/task.h"

namespace spindown {

// The store-wide revision that last modified a key. 0 means that the key does not exist.
using Revision = int64_t;

struct KeyValue {
  std::string key;
  std::string value;
  Revision revision = 0;
};

// Atomically applies `puts` and `deletes` if every comparison holds. Each list has at most
// kMaxOperationCount entries, `puts` and `deletes` together too, and they modify a key once.
struct Transaction {
  static constexpr size_t kMaxOperationCount = 128;
  // Limits a CommitBatch, and the lists of its transactions. etcd limits the sum of the two.
  static constexpr size_t kMaxBatchedOperationCount = kMaxOperationCount / 2;

  struct Comparison {
    std::string key;
    Revision expected_revision = 0;
    bool allows_higher_revision = false;
    bool operator==(const Comparison&) const = default;
  };
  struct Put {
    std::string key;
    std::string value;
  };

  std::vector<Comparison> comparisons;
  std::vector<Put> puts;
  std::vector<std::string> deletes;
};

// The result of each transaction of a batch.
using CommitOutcomes = std::vector<Result<Revision>>;

// One process's client of the linearizable key-value store. Each operation completes within a few
// seconds. A Commit that fails with kUnavailable or kTimeout, or that is cancelled, may have been
// applied or may be applied later.
class MetadataStore {
 public:
  virtual ~MetadataStore() = default;

  // A missing key yields revision 0. The result is never older than an earlier result of this
  // client, but after a pause of an etcd member it can lack the latest commits of other clients.
  virtual Task<Result<KeyValue>> Get(std::string key) = 0;
  // Like Get, but includes every commit that completed before the call. It can cost a Commit.
  virtual Task<Result<KeyValue>> GetConfirmed(std::string key) { return Get(std::move(key)); }
  // Like Get for each of `keys`, in order. The client of a server reads them in one request, of at
  // most Transaction::kMaxOperationCount keys, and fails with kCorrupt if a value is unreadable.
  virtual Task<Result<std::vector<KeyValue>>> GetBatch(std::vector<std::string> keys);
  // Returns a snapshot of the keys that start with `prefix`, in key order.
  virtual Task<Result<std::vector<KeyValue>>> List(std::string prefix) = 0;
  // Like List, without the keys whose revision is below `min_revision`. The client of a server does
  // not transfer those.
  virtual Task<Result<std::vector<KeyValue>>> ListModified(std::string prefix,
                                                           Revision min_revision);
  // Returns the size of List. The client of a server transfers no key.
  virtual Task<Result<uint64_t>> CountKeys(std::string prefix);
  // Returns the revision of the modified keys, or kConflict if a comparison failed.
  virtual Task<Result<Revision>> Commit(Transaction transaction) = 0;
  // Like Commit for each of `transactions`, none of which modifies a key that another one uses. The
  // client of a server sends them in one request. After an error, each may have been applied.
  virtual Task<Result<CommitOutcomes>> CommitBatch(std::vector<Transaction> transactions);
  // A client that has seen the store's revision decrease fails every operation until this call,
  // which then returns true. Results after it can be older than those before it.
  virtual bool ClearRevisionDecrease() { return false; }
};

}  // namespace spindown
