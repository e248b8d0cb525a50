#include "controller/membership/journal_distributor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "metadata/cluster_record.h"
#include "metadata/journal/metadata_snapshot.h"
#include "rpc/rpc.h"

namespace spindown {
namespace {

constexpr Duration kCallTimeout = 2s;
constexpr Duration kRetryDelay = 250ms;
constexpr Duration kTimeout = 10s;
constexpr size_t kRequiredCopyCount = 2;
constexpr size_t kMaxTargetCount = 4;

Task<> CountConfirmation(PendingCall<EmptyResponse> call, size_t& count, WaitQueue& completed) {
  if (co_await call && ++count == kRequiredCopyCount) completed.NotifyAll();
}

}  // namespace

Task<Result<>> JournalDistributor::DistributeKeys(std::vector<std::string> keys) {
  const TimePoint deadline = environment_.GetTime() + kTimeout;
  for (;; co_await environment_.clock().SleepFor(kRetryDelay)) {
    Result<ReplicateJournalRequest> request = co_await BuildRequest(keys);
    if (HasError(request, ErrorCode::kNotFound)) co_return {};
    Result<> sent = request ? Result<>() : ForwardError(request);
    if (request) sent = co_await SendRequest(*std::move(request));
    if (sent) co_return {};
    if (!IsTransportError(sent) || environment_.GetTime() >= deadline) {
      const std::string message =
          fmt::format("the change is in effect, but a `metadata restore` could undo it: {}",
                      sent.error().message);
      spdlog::warn("key {}: {}", keys.back(), message);
      co_return MakeError(ErrorCode::kTimeout, "{}; repeat the command", message);
    }
  }
}

Task<Result<>> JournalDistributor::RunAndDistribute(Task<Result<>> operation, std::string key) {
  const Result<> completed = co_await operation;
  if (completed) std::ignore = co_await DistributeKeys({key});
  co_return completed;
}

Task<Result<>> JournalDistributor::RunAndDistributeVolume(Task<Result<>> operation, VolumeId volume,
                                                          bool is_required) {
  if (Result<> completed = co_await operation; !completed) co_return completed;
  // A restore would take a VolumeRecord without its VolumeState for an unwritten volume. The record
  // is read last, so that it has every run of the state.
  const Result<> distributed = co_await DistributeKeys(
      {MakeKey<VolumeState>(volume), MakeKey<EpochRecord>(volume), MakeKey<VolumeRecord>(volume)});
  co_return is_required ? distributed : Result<>();
}

// Fails with kNotFound if the last key does not exist, or if no node has ever had a journal.
Task<Result<ReplicateJournalRequest>> JournalDistributor::BuildRequest(
    std::vector<std::string> keys) {
  const auto cluster = co_await GetRecord<ClusterRecord>(metadata_, std::string());
  if (!cluster) co_return ForwardError(cluster);
  MetadataSnapshot records;
  for (const std::string& key : keys) {
    const Result<KeyValue> entry = co_await metadata_.Get(key);
    if (!entry) co_return ForwardError(entry);
    if (entry->revision == 0) continue;
    records.Merge(key, {history_.restore_generation(), entry->revision, entry->value});
  }
  if (!records.values().contains(keys.back())) {
    co_return MakeError(ErrorCode::kNotFound, "no metadata key {}", keys.back());
  }
  co_return ReplicateJournalRequest{cluster->record.id, EncodeSnapshotFrame(records), keys.back()};
}

// Returns nodes of different failure domains, unless all running nodes are in one.
std::vector<const NodeEntry*> JournalDistributor::SelectTargets() const {
  std::vector<const NodeEntry*> nodes;
  for (const auto& [id, node] : cluster_.nodes()) {
    if (node.is_running() && !node.record().is_removed) nodes.push_back(&node);
  }
  std::ranges::shuffle(nodes, environment_.random());  // A retry uses other nodes.
  const FailureDomainMap& domains = cluster_.domains();
  const bool spans_two_domains = domains.SpansTwoDomains(nodes, &NodeEntry::id);
  std::set<FailureDomain> used_domains;
  std::vector<const NodeEntry*> targets;
  for (const NodeEntry* const node : nodes) {
    const bool is_separate = used_domains.insert(domains.GetDomain(node->id())).second;
    if (is_separate || !spans_two_domains) targets.push_back(node);
    if (targets.size() == kMaxTargetCount) break;
  }
  return targets;
}

Task<Result<>> JournalDistributor::SendRequest(ReplicateJournalRequest request) {
  const std::vector<const NodeEntry*> targets = SelectTargets();
  // The values of a rolled-back store must reach no journal.
  if (!history_.is_confirmed() || targets.size() < kRequiredCopyCount) {
    co_return MakeError(ErrorCode::kConflict, "too few nodes are running");
  }
  size_t confirmed_count = 0;
  WaitQueue completed;
  TaskScope calls;
  for (const NodeEntry* const node : targets) {
    calls.Spawn(
        CountConfirmation(CallPeer(environment_.network(), node->peer, request, kCallTimeout),
                          confirmed_count, completed));
  }
  if (confirmed_count < kRequiredCopyCount) {
    co_await environment_.clock().WaitFor(completed, kCallTimeout);
  }
  if (confirmed_count >= kRequiredCopyCount) co_return {};
  co_return MakeError(ErrorCode::kUnavailable, "{} of {} nodes have journaled it", confirmed_count,
                      kRequiredCopyCount);
}

}  // namespace spindown
