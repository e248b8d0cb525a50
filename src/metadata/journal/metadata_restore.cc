#include "metadata/journal/metadata_restore.h"

#include <algorithm>

#include "base/result_macros.h"
#include "base/text.h"
#include "metadata/cluster_record.h"
#include "metadata/records.h"
#include "metadata/schema.h"

namespace spindown {
namespace {

// etcd accepts requests of up to 1.5 MiB.
constexpr uint64_t kMaxTransactionSize = 256 * kKiB;

template <typename Record>
Result<Record> FindRecord(const MetadataSnapshot& snapshot, const std::string& key) {
  const auto found = snapshot.values().find(key);
  const SnapshotValue value = found == snapshot.values().end() ? SnapshotValue() : found->second;
  SPINDOWN_ASSIGN_OR_RETURN(auto stored, DecodeRecord<Record>({key, value.value, value.revision}));
  return std::move(stored.record);
}

// Returns the records in ID order.
template <typename Record>
Result<std::vector<Record>> FindRecords(const MetadataSnapshot& snapshot) {
  std::vector<Record> records;
  for (const auto& [key, value] : snapshot.values()) {
    if (!key.starts_with(Record::kKeyPrefix)) continue;
    SPINDOWN_ASSIGN_OR_RETURN(records.emplace_back(), FindRecord<Record>(snapshot, key));
  }
  return records;
}

template <typename Record, typename Id>
void ReplaceRecord(MetadataSnapshot& snapshot, Id id, const Record& record) {
  snapshot.Erase(MakeKey<Record>(id));
  snapshot.Merge(MakeKey<Record>(id), {.revision = 1, .value = EncodeRecord(record)});
}

Result<> CheckSameCluster(std::span<const SnapshotFrame> sources) {
  std::set<uint64_t> cluster_ids;
  for (const SnapshotFrame& source : sources) {
    const auto cluster = FindRecord<ClusterRecord>(source.snapshot, MakeKey<ClusterRecord>(""));
    if (cluster) cluster_ids.insert(cluster->id);
  }
  if (cluster_ids.size() == 1) return {};
  return MakeError(ErrorCode::kConflict, "the backups and journals belong to {} clusters, not to 1",
                   cluster_ids.size());
}

// A journal that lacks the latest boot of its node was rolled back.
bool HasCurrentJournal(std::span<const SnapshotFrame> sources, const NodeRecord& node) {
  return std::ranges::any_of(sources, [&node](const SnapshotFrame& source) {
    if (source.source_node != node.id) return false;
    const auto own_record = FindRecord<NodeRecord>(source.snapshot, MakeKey<NodeRecord>(node.id));
    return own_record && own_record->boot_id == node.boot_id;
  });
}

Result<> ReconcileNodes(MetadataSnapshot& merged, std::span<const SnapshotFrame> sources,
                        const std::set<NodeId>& removed_nodes) {
  SPINDOWN_ASSIGN_OR_RETURN(auto nodes, FindRecords<NodeRecord>(merged));
  for (NodeRecord& node : nodes) {
    node.is_removed |= removed_nodes.contains(node.id);
    if (!node.is_removed && !HasCurrentJournal(sources, node)) {
      return MakeError(
          ErrorCode::kConflict,
          "the metadata journal of node {0} is missing, damaged or outdated; pass --removed-node "
          "{0} if it was removed, or had failed over, before etcd was lost",
          FormatNodeName(node.id));
    }
    ReplaceRecord(merged, node.id, node);
  }
  return {};
}

// Only controllers use the counter, and they have no journal. A reused ID would expose old data.
void RaiseVolumeCounter(MetadataSnapshot& merged) {
  auto counter = FindRecord<VolumeCounterRecord>(merged, MakeKey<VolumeCounterRecord>(""))
                     .value_or(VolumeCounterRecord());
  for (const auto& [key, value] : merged.values()) {
    if (!key.starts_with(EpochRecord::kKeyPrefix)) continue;
    const Result<uint64_t> volume = ParseUnsigned(key.substr(EpochRecord::kKeyPrefix.size()));
    counter.last_id = std::max<VolumeId>(counter.last_id, volume.value_or(0));
  }
  ReplaceRecord(merged, "", counter);
}

Result<> ReconcileVolumes(MetadataSnapshot& merged) {
  merged.DropDeletedVolumes();
  SPINDOWN_ASSIGN_OR_RETURN(const auto volumes, FindRecords<VolumeRecord>(merged));
  std::map<std::string, VolumeId> ids_by_name;
  for (const VolumeRecord& volume : volumes) {
    // A name is reused only after a deletion.
    const VolumeId deleted_id = std::exchange(ids_by_name[volume.name], volume.id);
    if (deleted_id != 0) merged.Merge(MakeKey<EpochRecord>(deleted_id), {});
  }
  merged.DropDeletedVolumes();
  for (const auto& [key, value] : MetadataSnapshot::Values(merged.values())) {
    if (value.value.empty() || key.starts_with(VolumeNameRecord::kKeyPrefix)) merged.Erase(key);
  }
  for (const auto& [name, id] : ids_by_name) {
    ReplaceRecord(merged, name, VolumeNameRecord{name, id});
  }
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

Result<MetadataSnapshot> MergeForRestore(std::span<const SnapshotFrame> sources,
                                         const std::set<NodeId>& removed_nodes) {
  SPINDOWN_RETURN_IF_ERROR(CheckSameCluster(sources));
  MetadataSnapshot merged;
  for (const SnapshotFrame& source : sources) merged.Merge(source.snapshot);
  RestoreRecord restore;
  for (const auto& [key, value] : merged.values()) {
    restore.generation = std::max(restore.generation, value.generation + 1);
  }
  ReplaceRecord(merged, "", restore);
  RaiseVolumeCounter(merged);
  SPINDOWN_RETURN_IF_ERROR(ReconcileNodes(merged, sources, removed_nodes));
  SPINDOWN_RETURN_IF_ERROR(ReconcileVolumes(merged));
  return merged;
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
