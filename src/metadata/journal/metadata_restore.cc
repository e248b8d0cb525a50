#include "metadata/journal/metadata_restore.h"

#include <algorithm>

#include "base/result_macros.h"
#include "metadata/cluster_record.h"
#include "metadata/connection_list.h"
#include "metadata/feature_level.h"
#include "metadata/history_records.h"
#include "metadata/journal/boot_intent.h"
#include "metadata/journal/discarded_volumes.h"
#include "metadata/journal/known_nodes.h"
#include "metadata/journal/restored_nodes.h"
#include "metadata/journal/restored_volumes.h"
#include "metadata/journal/rollback_check.h"

namespace spindown {
namespace {

// etcd accepts requests of up to 1.5 MiB.
constexpr uint64_t kMaxTransactionSize = 256 * kKiB;

Result<> CheckSameCluster(std::span<const SnapshotFrame> sources) {
  std::set<uint64_t> cluster_ids;
  for (const SnapshotFrame& source : sources) {
    const auto cluster = source.snapshot.FindRecord<ClusterRecord>("");
    if (cluster) cluster_ids.insert(cluster->id);
  }
  if (cluster_ids.size() == 1) return {};
  return MakeError(ErrorCode::kConflict, "the backups and journals belong to {} clusters, not to 1",
                   cluster_ids.size());
}

MergeOptions AddKnownNodes(MergeOptions options, std::span<const SnapshotFrame> sources) {
  for (const SnapshotFrame& source : sources) {
    const auto known = source.snapshot.FindRecord<KnownNodesRecord>("");
    if (!known) continue;
    for (const auto [first, last] : known->ids.ranges) {
      for (uint64_t node = first; node <= last; ++node) {
        options.expected_nodes.insert(static_cast<NodeId>(node));
      }
    }
  }
  return options;
}

// True if `backup` is of a store that was restored from an outdated copy of one of the journals,
// or without any knowledge of its node.
bool IsOutdatedRestore(const SnapshotFrame& backup, std::span<const SnapshotFrame> sources) {
  if (backup.source_node != 0) return false;
  const uint64_t generation = backup.snapshot.GetMaxGeneration();
  // Such a store has never served, so its generation says nothing about the age of its values.
  const bool is_unconfirmed = backup.snapshot.FindRecord<WitnessRecord>("")
                                  .value_or(WitnessRecord())
                                  .is_restore_unconfirmed;
  return std::ranges::any_of(sources, [&](const SnapshotFrame& journal) {
    const auto node = backup.snapshot.FindRecord<NodeRecord>(journal.source_node);
    if (!node) return is_unconfirmed && journal.source_node != 0 && journal.snapshot.HasVolumeKey();
    return backup.snapshot.GetRevision(MakeKey<NodeRecord>(node->id), generation) != 0 &&
           HasLaterBoot(journal.snapshot, *node) &&
           (is_unconfirmed || journal.snapshot.GetMaxGeneration() < generation);
  });
}

// These keys describe processes and the history of the lost store.
bool IsTransientKey(const std::string& key, const SnapshotValue& /*value*/) {
  return key == MakeKey<CheckpointRecord>("") || key == MakeKey<RollbackRecord>("") ||
         key == MakeKey<WitnessRecord>("") || key.starts_with(ConnectionListRecord::kKeyPrefix) ||
         key.starts_with(BootIntentRecord::kKeyPrefix) || key == MakeKey<KnownNodesRecord>("");
}

Result<> RecordWitnesses(MetadataSnapshot& merged, const std::set<NodeId>& exempted_nodes) {
  SPINDOWN_ASSIGN_OR_RETURN(const auto nodes, merged.ListRecords<NodeRecord>());
  WitnessRecord witnesses{.is_restore_unconfirmed = true};
  for (const NodeRecord& node : nodes) {
    witnesses.nodes.Insert({node.id, node.id});
    if (node.is_removed || exempted_nodes.contains(node.id)) continue;
    witnesses.restored_boots.push_back({node.id, node.boot_id});
  }
  merged.ReplaceRecord("", witnesses);
  return {};
}

}  // namespace

Task<Result<MetadataSnapshot>> ReadBackup(MetadataStore& store) {
  const Result<uint64_t> generation = co_await GetRestoreGeneration(store);
  if (!generation) co_return ForwardError(generation);
  const auto entries = co_await store.List("");
  if (!entries) co_return ForwardError(entries);
  MetadataSnapshot snapshot;
  for (const KeyValue& entry : *entries) {
    snapshot.Merge(entry.key, {*generation, entry.revision, entry.value});
  }
  co_return snapshot;
}

Result<RestoredMetadata> MergeForRestore(std::span<const SnapshotFrame> sources,
                                         const MergeOptions& options) {
  SPINDOWN_RETURN_IF_ERROR(CheckSameCluster(sources));
  RestoredMetadata restored;
  MetadataSnapshot& merged = restored.snapshot;
  uint64_t generation = 0;
  for (const SnapshotFrame& source : sources) {
    generation = std::max(generation, source.snapshot.GetMaxGeneration());
    // Despite their higher generation, such values must supersede no other value.
    const bool is_outdated = IsOutdatedRestore(source, sources);
    for (const auto& [key, value] : source.snapshot.values()) {
      merged.Merge(key, is_outdated ? SnapshotValue{.revision = 1, .value = value.value} : value);
    }
  }
  // Rewriting the records of a later release would drop their new fields.
  const auto feature_level =
      merged.FindRecord<FeatureLevelRecord>("").value_or(FeatureLevelRecord());
  SPINDOWN_RETURN_IF_ERROR(CheckFeatureLevel(feature_level.level, kSupportedFeatureLevel));
  merged.ReplaceRecord("", RestoreRecord{generation + 1, options.history_id});
  SPINDOWN_ASSIGN_OR_RETURN(const auto exempted_nodes,
                            ReconcileNodes(merged, sources, AddKnownNodes(options, sources)));
  SPINDOWN_RETURN_IF_ERROR(OmitDiscardedVolumes(restored));
  SPINDOWN_RETURN_IF_ERROR(ReconcileVolumes(restored, exempted_nodes));
  RecordRestoredVolumes(merged, generation + 1);
  merged.EraseIf(IsTransientKey);
  SPINDOWN_RETURN_IF_ERROR(RecordWitnesses(merged, exempted_nodes));
  return restored;
}

Task<Result<>> WriteRestoredMetadata(MetadataStore& store, MetadataSnapshot snapshot) {
  const auto existing = co_await store.List("");
  if (!existing) co_return ForwardError(existing);
  if (!existing->empty()) {
    co_return MakeError(ErrorCode::kAlreadyExists,
                        "a restore requires an empty metadata store, but it has {} keys",
                        existing->size());
  }

  const std::string cluster_key = MakeKey<ClusterRecord>("");
  std::vector<Transaction> transactions;
  uint64_t transaction_size = 0;
  for (const auto& [key, value] : snapshot.values()) {
    if (key == cluster_key) continue;
    transaction_size += value.value.size();
    if (transactions.empty() || transaction_size > kMaxTransactionSize ||
        transactions.back().puts.size() == Transaction::kMaxOperationCount) {
      transactions.emplace_back();
      transaction_size = value.value.size();
    }
    transactions.back().puts.push_back({key, value.value});
  }
  transactions.push_back({.puts = {{cluster_key, snapshot.values().at(cluster_key).value}}});
  for (Transaction& transaction : transactions) {
    const Result<Revision> committed = co_await store.Commit(std::move(transaction));
    if (!committed) co_return ForwardError(committed);
  }
  co_return Result<>();
}

}  // namespace spindown
