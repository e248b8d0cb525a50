#include "node/journaled_node.h"

#include "metadata/batching_store.h"
#include "metadata/cluster_record.h"
#include "metadata/history_guard.h"
#include "metadata/journal/journaled_store.h"
#include "metadata/journal/rollback_check.h"
#include "node/directory_identity.h"
#include "node/metadata_retry.h"

namespace spindown {
namespace {

Task<> ForwardOutcome(Task<Result<>> task, Promise<Result<>> outcome) {
  outcome.SetValue(co_await task);
}

class JournaledNode final : public Node {
 public:
  explicit JournaledNode(NodeOptions options) : options_(std::move(options)) {}

  Task<Result<>> Run() override {
    const auto identity = co_await ReadDirectoryIdentity(options_.runtime.storage);
    if (!identity) co_return ForwardError(identity);
    node_ = *identity ? (*identity)->node : options_.id;
    BatchingStore batches(options_.metadata, options_.runtime);
    HistoryGuard guard(batches, options_.runtime.clock, node_);
    options_.metadata = guard;
    const Promise<Result<>> outcome;
    TaskScope tasks;
    tasks.Spawn(ForwardOutcome(guard.WaitForHistoryEnd(), outcome));
    tasks.Spawn(ForwardOutcome(RunInHistory(*identity), outcome));
    co_return co_await outcome.GetFuture();
  }

 private:
  Task<Result<>> RunInHistory(std::optional<DirectoryIdentity> identity) {
    Runtime& runtime = options_.runtime;
    const auto cluster = co_await RetryTransientErrors(runtime, [&] {
      return GetRecordOrDefault<ClusterRecord>(options_.metadata, std::string());
    });
    if (!cluster) co_return ForwardError(cluster);
    // The registration refuses a store of another cluster, which must not reach the journal.
    if (identity && identity->cluster_id != cluster->record.id) {
      co_return co_await MakeNode(options_)->Run();
    }

    Result<MetadataJournal> journal = co_await MetadataJournal::Open(runtime.storage);
    if (!journal) co_return ForwardError(journal);
    const auto owner = journal->snapshot().FindRecord<ClusterRecord>("");
    if (owner ? owner->id != cluster->record.id : !identity) {
      if (!identity && owner) {
        co_return MakeError(ErrorCode::kPermissionDenied,
                            "the metadata journal in data_directory={} belongs to cluster {:016x}",
                            options_.data_directory, owner->id);
      }
      if (const Result<> cleared = co_await journal->Clear(); !cleared) co_return cleared;
    }
    const auto found = co_await RetryTransientErrors(
        runtime, [&] { return FindRollback(options_.metadata, journal->snapshot(), node_); });
    if (!found) co_return ForwardError(found);
    if (*found) co_return co_await ReportRollback(MakeReadyFuture((*found)->evidence));
    co_return co_await RunWithJournal(*std::move(journal));
  }

  Task<Result<>> ReportRollback(Future<std::string> evidence) {
    const RollbackRecord rollback{node_, co_await evidence};
    options_.runtime.probes.RecordHit("node.rollback_found");
    // If another process has stored a record, the HistoryGuard ends the node.
    const Result<Revision> committed = co_await RetryTransientErrors(options_.runtime, [&] {
      return SwapRecord(options_.metadata, "", Stored<RollbackRecord>{rollback});
    });
    if (!committed) co_return ForwardError(committed);
    co_return MakeError(ErrorCode::kPermissionDenied, "{}", rollback.FormatRefusal());
  }

  Task<Result<>> RunWithJournal(MetadataJournal journal) {
    JournaledStore store(options_.metadata, std::move(journal));
    const std::unique_ptr<Node> node = MakeNode(options_, &store);
    const Promise<Result<>> outcome;
    TaskScope tasks;
    tasks.Spawn(ForwardOutcome(store.Run(), outcome));
    tasks.Spawn(ForwardOutcome(ReportRollback(store.GetRollbackEvidence()), outcome));
    tasks.Spawn(ForwardOutcome(node->Run(), outcome));
    co_return co_await outcome.GetFuture();
  }

  NodeOptions options_;
  NodeId node_ = 0;  // 0 in the process that allocates the ID.
};

}  // namespace

std::unique_ptr<Node> MakeJournaledNode(NodeOptions options) {
  return std::make_unique<JournaledNode>(std::move(options));
}

Task<Result<SnapshotFrame>> ReadNodeJournal(Storage& storage) {
  const auto identity = co_await ReadDirectoryIdentity(storage);
  if (!identity) co_return ForwardError(identity);
  const Result<MetadataJournal> journal = co_await MetadataJournal::Open(storage);
  if (!journal) co_return ForwardError(journal);
  co_return SnapshotFrame{*identity && !journal->is_damaged() ? (*identity)->node : 0,
                          journal->snapshot()};
}

}  // namespace spindown
