#include "metadata/memory/memory_metadata_store.h"

#include <utility>

#include "metadata/large_transaction.h"

namespace spindown {
namespace {

constexpr Duration kReadLatency = 500us;
constexpr Duration kCommitLatency = 5ms;
// The --max-request-bytes of `daemon etcd`.
constexpr uint64_t kMaxTransactionSize = 3 * kMiB;

void CheckTransactionLimits(std::span<const Transaction> transactions) {
  const size_t max_count = transactions.size() == 1 ? Transaction::kMaxOperationCount
                                                    : Transaction::kMaxBatchedOperationCount;
  SPINDOWN_CHECK(transactions.size() <= max_count);
  std::map<std::string_view, const Transaction*> modifiers;
  uint64_t request_size = 0;
  for (const Transaction& transaction : transactions) {
    const bool may_be_large =
        transactions.size() == 1 &&
        transaction.comparisons.size() <= Transaction::kMaxBatchedOperationCount;
    SPINDOWN_CHECK(transaction.puts.size() + transaction.deletes.size() <=
                   (may_be_large ? kMaxLargeTransactionKeyCount : max_count));
    SPINDOWN_CHECK(transaction.comparisons.size() <= max_count);
    for (const std::string& key : transaction.deletes) {
      SPINDOWN_CHECK(modifiers.emplace(key, &transaction).second);
    }
    for (const Transaction::Put& put : transaction.puts) {
      SPINDOWN_CHECK(modifiers.emplace(put.key, &transaction).second);
      request_size += put.key.size() + put.value.size();
    }
  }
  SPINDOWN_CHECK(request_size <= kMaxTransactionSize);
  for (const Transaction& transaction : transactions) {
    for (const Transaction::Comparison& comparison : transaction.comparisons) {
      const auto modifier = modifiers.find(comparison.key);
      SPINDOWN_CHECK(modifier == modifiers.end() || modifier->second == &transaction);
    }
  }
}

size_t CountTransactionKeys(const Transaction& transaction) {
  return transaction.comparisons.size() + transaction.puts.size() + transaction.deletes.size();
}

}  // namespace

MemoryMetadataServer::MemoryMetadataServer(VirtualWorld& world)
    : world_(world), host_(world.fabric().ResolveHost(kAddress)), random_(world.random()()) {}

KeyValue MemoryMetadataServer::Get(const std::string& key) const {
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? KeyValue{.key = key} : entry->second;
}

std::vector<KeyValue> MemoryMetadataServer::List(const std::string& prefix) const {
  std::vector<KeyValue> entries;
  for (auto entry = entries_.lower_bound(prefix);
       entry != entries_.end() && entry->first.starts_with(prefix); ++entry) {
    entries.push_back(entry->second);
  }
  return entries;
}

Result<> MemoryMetadataServer::CheckComparisons(const Transaction& transaction) const {
  for (const auto& [key, expected_revision, allows_higher_revision] : transaction.comparisons) {
    const auto entry = entries_.find(key);
    const Revision actual_revision = entry == entries_.end() ? 0 : entry->second.revision;
    if (actual_revision < expected_revision ||
        (actual_revision > expected_revision && !allows_higher_revision)) {
      return MakeError(ErrorCode::kConflict, "metadata key {} has revision {}, expected {}", key,
                       actual_revision, expected_revision);
    }
  }
  return {};
}

Result<Revision> MemoryMetadataServer::Commit(const Transaction& transaction) {
  return CommitBatch({&transaction, 1}).front();
}

CommitOutcomes MemoryMetadataServer::CommitBatch(std::span<const Transaction> transactions) {
  CheckTransactionLimits(transactions);
  CommitOutcomes outcomes;
  bool is_modified = false;
  for (const Transaction& transaction : transactions) {
    const Result<> checked = CheckComparisons(transaction);
    outcomes.push_back(checked ? Result<Revision>() : ForwardError(checked));
    if (!checked) continue;
    is_modified |= !transaction.puts.empty();
    for (const std::string& key : transaction.deletes) is_modified |= entries_.erase(key) > 0;
    for (const auto& [key, value] : transaction.puts) entries_[key] = {key, value, revision_ + 1};
  }
  if (is_modified) ++revision_;
  for (Result<Revision>& outcome : outcomes) {
    if (outcome) outcome = revision_;
  }
  return outcomes;
}

void MemoryMetadataServer::ReplaceContents(Contents contents) {
  requests_.CancelAll();
  entries_ = std::move(contents.entries);
  revision_ = contents.revision;
}

MemoryMetadataServer::Treatment MemoryMetadataServer::DrawTreatment(bool is_commit,
                                                                    size_t key_count) {
  Treatment treatment{.latency = (is_commit ? kCommitLatency : kReadLatency) +
                                 Duration(random_.DrawBelow(faults_.max_extra_latency.count()))};
  treatment.service_time =
      service_times_.request_time + (service_times_.key_time * static_cast<int64_t>(key_count));
  treatment.should_respond = !is_commit || !faults_.should_drop_commit_responses;
  if (!is_commit || !random_.DrawBernoulli(faults_.unknown_outcome_probability)) return treatment;

  world_.probes().RecordHit("metadata.unknown_outcome");
  treatment.should_respond = false;
  treatment.should_execute = random_.DrawBernoulli(0.75);
  if (random_.DrawBernoulli(0.5)) {
    treatment.latency +=
        Duration(random_.DrawBelow((2 * MemoryMetadataStore::kRequestTimeout).count()));
  }
  return treatment;
}

template <typename T, typename Operation>
Task<> MemoryMetadataServer::ServeRequest(PeerId client, Treatment treatment, Operation operation,
                                          Promise<Result<T>> response) {
  VirtualFabric& fabric = world_.fabric();
  const std::optional<TimePoint> request_time = fabric.Transmit(client, host_, 0);
  if (!request_time || !treatment.should_execute) co_return;
  co_await world_.clock().SleepUntil(*request_time + treatment.latency);
  ++request_count_;
  if (treatment.service_time > 0s) {
    busy_end_time_ = std::max(busy_end_time_, world_.clock().GetTime()) + treatment.service_time;
    co_await world_.clock().SleepUntil(busy_end_time_);
  }

  Result<T> result = faults_.is_unavailable
                         ? MakeError(ErrorCode::kUnavailable, "the metadata store has no quorum")
                         : Result<T>(operation(*this));

  const std::optional<TimePoint> response_time = fabric.Transmit(host_, client, 0);
  if (!response_time || !treatment.should_respond) co_return;
  VirtualClock client_clock(world_.scheduler(), fabric.GetHost(client).timer_group, {});
  co_await client_clock.SleepUntil(*response_time);
  response.SetValue(std::move(result));
}

template <typename T, typename Operation>
Task<Result<T>> MemoryMetadataStore::CallServer(bool is_commit, size_t key_count,
                                                Operation operation) {
  const Promise<Result<T>> promise;
  const Future<Result<T>> response = promise.GetFuture();
  server_.requests_.Spawn(server_.ServeRequest<T>(process_.network().host(),
                                                  server_.DrawTreatment(is_commit, key_count),
                                                  std::move(operation), promise));
  if (!co_await process_.clock().WaitFor(response.completed(), kRequestTimeout)) {
    co_return MakeError(ErrorCode::kTimeout, "the metadata store did not respond within {} s",
                        ToSeconds(kRequestTimeout));
  }
  co_return co_await response;
}

Task<Result<KeyValue>> MemoryMetadataStore::Get(std::string key) {
  return CallServer<KeyValue>(
      /*is_commit=*/false, 1, [key = std::move(key)](auto& server) { return server.Get(key); });
}

Task<Result<std::vector<KeyValue>>> MemoryMetadataStore::GetBatch(std::vector<std::string> keys) {
  const size_t key_count = keys.size();
  SPINDOWN_CHECK(key_count <= Transaction::kMaxOperationCount);
  return CallServer<std::vector<KeyValue>>(
      /*is_commit=*/false, key_count, [keys = std::move(keys)](auto& server) {
        std::vector<KeyValue> entries;
        entries.reserve(keys.size());
        for (const std::string& key : keys) entries.push_back(server.Get(key));
        return entries;
      });
}

Task<Result<std::vector<KeyValue>>> MemoryMetadataStore::List(std::string prefix) {
  return CallServer<std::vector<KeyValue>>(
      /*is_commit=*/false, 1,
      [prefix = std::move(prefix)](auto& server) { return server.List(prefix); });
}

Task<Result<Revision>> MemoryMetadataStore::Commit(Transaction transaction) {
  const size_t key_count = CountTransactionKeys(transaction);
  return CallServer<Revision>(
      /*is_commit=*/true, key_count,
      [transaction = std::move(transaction)](auto& server) { return server.Commit(transaction); });
}

Task<Result<CommitOutcomes>> MemoryMetadataStore::CommitBatch(
    std::vector<Transaction> transactions) {
  size_t key_count = 0;
  for (const Transaction& transaction : transactions) {
    key_count += CountTransactionKeys(transaction);
  }
  return CallServer<CommitOutcomes>(
      /*is_commit=*/true, key_count,
      [batch = std::move(transactions)](auto& server) { return server.CommitBatch(batch); });
}

}  // namespace spindown
