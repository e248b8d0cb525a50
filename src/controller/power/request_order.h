#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <utility>

#include "controller/election/leader_store.h"
#include "metadata/power_order_record.h"

namespace spindown {

// Orders the requests for one power limit. A client retries each request by itself, so a restore
// can arrive before the request that it ends.
class RequestOrder {
 public:
  RequestOrder(LeaderStore& store, std::string limit_name)
      : store_(store), limit_name_(std::move(limit_name)) {}

  Task<Result<>> Load();
  // Fails with kConflict if a later request of the same source and host has been admitted.
  Result<> AdmitRequest(const PowerOrigin& origin);
  // Like AdmitRequest, but also fails if the limit of `origin` has ended since it was admitted.
  Result<> AdmitRenewal(const PowerOrigin& origin);
  // Of every source if `source` is unset.
  void EndLimit(const std::optional<std::string>& source);
  // Replaces the senders with those of `encoded_order`, a PowerOrderRecord with a later version.
  // An empty or invalid `encoded_order` changes nothing.
  void InheritSenders(const std::string& encoded_order);
  std::string EncodeOrder() const { return EncodeRecord(record_); }
  uint64_t version() const { return record_.version; }
  // The result also exceeds the versions that earlier terms have not stored.
  void IncrementVersion() { record_.version = std::max(record_.version, store_.term() << 32U) + 1; }

  // Stores the order and `limit` atomically. An unset `limit` is deleted. Calls must not overlap.
  template <typename Record>
  Task<Result<Revision>> SaveWithLimit(const std::optional<Record>& limit) {
    Transaction transaction{.puts = {MakePut(limit_name_, record_)}};
    if (limit) {
      transaction.puts.push_back(MakePut("", *limit));
    } else {
      transaction.deletes.push_back(MakeKey<Record>(""));
    }
    return store_.Write(std::move(transaction));
  }

 private:
  LeaderStore& store_;
  std::string limit_name_;
  PowerOrderRecord record_;
};

// Returns " for SOURCE", or nothing for an unnamed source.
std::string DescribeSource(const std::string& source);

}  // namespace spindown
