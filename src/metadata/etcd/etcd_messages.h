#pragma once

// The bodies of /v3/kv/range and /v3/kv/txn in the JSON mapping of etcd's gRPC API: bytes are
// base64, 64-bit integers are strings, and fields with default values are absent. Each stored
// value ends with a checksum, because etcd does not detect corruption of its database.

#include <string>
#include <string_view>
#include <vector>

#include "metadata/metadata_store.h"

namespace spindown {

inline constexpr const char* kEtcdRangePath = "/v3/kv/range";
inline constexpr const char* kEtcdTransactionPath = "/v3/kv/txn";
// A confirmed read deletes this key.
inline constexpr const char* kNeverWrittenKey = "never-written";
// Starts the body of each error that the proxy for gateways returns itself.
inline constexpr std::string_view kEtcdProxyErrorPrefix = "etcd-proxy: ";

struct EtcdRangeRequest {
  std::string key;
  std::string range_end;      // Exclusive. Empty selects only `key`.
  uint32_t limit = 0;         // 0 means no limit.
  Revision revision = 0;      // 0 means the latest.
  Revision min_revision = 0;  // Of the returned keys.
  bool is_count_only = false;
};

struct EtcdRangeResponse {
  Revision store_revision = 0;
  uint64_t raft_term = 0;
  std::vector<KeyValue> entries;
  bool has_more = false;
  uint64_t key_count = 0;  // In the range.
};

std::string AddEtcdChecksum(std::string_view key, std::string_view value);
std::string_view RemoveEtcdChecksum(std::string_view stored);
// False for a `stored` value without a checksum, which another program may have written.
bool HasWrongEtcdChecksum(std::string_view key, std::string_view stored);

// Returns the range end that selects all keys with `prefix`.
std::string GetPrefixRangeEnd(std::string prefix);

std::string EncodeEtcdRange(const EtcdRangeRequest& request);
// A transaction that only reads `keys`. etcd serves it like a range request, without a log entry.
std::string EncodeEtcdBatchRead(const std::vector<std::string>& keys,
                                const std::string& key_prefix);
std::string EncodeEtcdTransaction(const Transaction& transaction, const std::string& key_prefix);
// One nested transaction for each of `transactions`, which must not be empty. The outer one has the
// comparisons that all of them share.
std::string EncodeEtcdTransactionBatch(std::vector<Transaction> transactions,
                                       const std::string& key_prefix);

// All three fail with kUnavailable if `body` is malformed.
// Also decodes the response to a batch read. Fails with kCorrupt if a value has a wrong checksum.
Result<EtcdRangeResponse> DecodeEtcdRange(std::string_view body);
// Fails with kConflict if a comparison failed.
Result<Revision> DecodeEtcdTransaction(std::string_view body);
Result<CommitOutcomes> DecodeEtcdTransactionBatch(std::string_view body, size_t count);

}  // namespace spindown
