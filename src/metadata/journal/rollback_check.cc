#include "metadata/journal/rollback_check.h"

#include <algorithm>
#include <array>
#include <set>

#include "metadata/leader_record.h"
#include "metadata/retention_records.h"
#include "metadata/schema.h"

namespace spindown {
namespace {

// Each check below returns what the store lacks, or an empty string.
using Evidence = Result<std::string>;

// True only for a `key` that no transaction deletes.
bool IsPermanentKey(std::string_view key) {
  return std::ranges::any_of(
      std::array{NodeRecord::kKeyPrefix, DiskGenerationRecord::kKeyPrefix,
                 UnlistedDataRecord::kKeyPrefix, DeletedVolumesRecord::kKeyPrefix},
      [&](std::string_view prefix) { return key.starts_with(prefix); });
}

// A store that has the newest commit has all earlier ones. Other nodes can have rewritten the
// newest key since a rollback, so there is one key for each type of record.
std::set<std::string> SelectNewestKeys(const MetadataSnapshot& journal, NodeId node) {
  std::set<std::string> keys = {MakeKey<NodeRecord>(node), MakeKey<DeletedVolumesRecord>("")};
  for (const std::string_view prefix :
       {VolumeRecord::kKeyPrefix, EpochRecord::kKeyPrefix, VolumeState::kKeyPrefix}) {
    std::tuple<uint64_t, Revision, std::string_view> newest;
    for (const auto& [key, value] : journal.values()) {
      if (key.starts_with(prefix)) {
        newest = std::max(newest, {value.generation, value.revision, key});
      }
    }
    keys.emplace(std::get<std::string_view>(newest));
  }
  return keys;
}

Task<Evidence> CheckKey(MetadataStore& store, std::string key, Revision journaled_revision) {
  const Result<KeyValue> entry = co_await store.Get(key);
  if (!entry) co_return ForwardError(entry);
  co_return co_await FindLostRevision(store, *entry, journaled_revision);
}

// A restore omits a node that no source mentions. Until that restore has served, it can be repeated
// with the volumes in the node's journal. Afterwards their data is kept as unlisted.
Task<Evidence> CheckOmittedNode(MetadataStore& store, const MetadataSnapshot& journal) {
  if (!journal.HasVolumeKey()) co_return "";
  const auto witnesses = co_await GetRecordOrDefault<WitnessRecord>(store, std::string());
  if (!witnesses) co_return ForwardError(witnesses);
  co_return witnesses->record.is_restore_unconfirmed ? "the registration of a node" : "";
}

Task<Evidence> CheckBoot(MetadataStore& store, const MetadataSnapshot& journal, NodeId node) {
  const auto stored = co_await GetRecordOrDefault<NodeRecord>(store, node);
  if (!stored) co_return ForwardError(stored);
  if (stored->revision == 0) co_return co_await CheckOmittedNode(store, journal);
  if (!HasLaterBoot(journal, stored->record)) co_return "";
  co_return fmt::format("the boots after boot_id={}", stored->record.boot_id);
}

Task<Evidence> CheckPosition(MetadataStore& store, TermPosition position) {
  const Result<KeyValue> renewal = co_await store.Get(kRenewalKey);
  if (!renewal) co_return ForwardError(renewal);
  const auto leader = co_await GetRecordOrDefault<LeaderRecord>(store, std::string());
  if (!leader) co_return ForwardError(leader);
  if (leader->record.HasReached(position, renewal->revision)) co_return "";
  co_return fmt::format("revision {} of term {}", position.renewal_revision, position.term);
}

Task<Evidence> CheckJournal(MetadataStore& store, const MetadataSnapshot& journal, NodeId node) {
  const auto restore = co_await GetRecordOrDefault<RestoreRecord>(store, std::string());
  if (!restore) co_return ForwardError(restore);
  const uint64_t generation = restore->record.generation;
  const auto journaled = journal.FindRecord<RestoreRecord>("").value_or(restore->record);
  if (journal.GetMaxGeneration() > generation ||
      (journaled.generation == generation && journaled != restore->record)) {
    co_return fmt::format("restore number {}", journal.GetMaxGeneration());
  }
  const Evidence lost_boot = co_await CheckBoot(store, journal, node);
  if (!lost_boot || !lost_boot->empty()) co_return lost_boot;
  const auto get_revision = [&](const std::string& key) {
    return journal.GetRevision(key, generation);
  };
  for (const std::string& key : SelectNewestKeys(journal, node)) {
    if (get_revision(key) == 0) continue;
    const Evidence evidence = co_await CheckKey(store, key, get_revision(key));
    if (!evidence || !evidence->empty()) co_return evidence;
  }
  if (get_revision(MakeKey<CheckpointRecord>("")) == 0) co_return "";
  const Result<CheckpointRecord> checkpoint = journal.FindRecord<CheckpointRecord>("");
  if (!checkpoint) co_return ForwardError(checkpoint);
  co_return co_await CheckPosition(store, checkpoint->position);
}

}  // namespace

Task<Evidence> FindLostRevision(MetadataStore& store, KeyValue entry, Revision journaled_revision) {
  if (entry.revision >= journaled_revision) co_return "";
  if (entry.revision == 0 && !IsPermanentKey(entry.key)) {
    const VolumeId volume = ParseVolumeKey(entry.key);
    if (volume == 0) co_return "";
    // A store that has issued the ID has deleted the volume since.
    const auto counter = co_await GetRecordOrDefault<VolumeCounterRecord>(store, std::string());
    if (!counter) co_return ForwardError(counter);
    if (counter->record.last_id >= volume) co_return "";
  }
  co_return fmt::format("revision {} of the key {}", journaled_revision, entry.key);
}

bool HasLaterBoot(const MetadataSnapshot& journal, const NodeRecord& stored) {
  const Result<NodeRecord> journaled = journal.FindRecord<NodeRecord>(stored.id);
  return journaled && journaled->boot_id > stored.boot_id && !stored.is_removed;
}

Task<Result<std::optional<RollbackRecord>>> FindRollback(MetadataStore& store,
                                                         const MetadataSnapshot& journal,
                                                         NodeId node) {
  Evidence evidence = co_await CheckJournal(store, journal, node);
  if (evidence && !evidence->empty()) {
    // The reads can have been stale. Those after a confirmed read cannot.
    const Result<KeyValue> confirmed = co_await store.GetConfirmed(kRenewalKey);
    if (!confirmed) co_return ForwardError(confirmed);
    evidence = co_await CheckJournal(store, journal, node);
  }
  if (!evidence) co_return ForwardError(evidence);
  if (evidence->empty()) co_return std::nullopt;
  co_return RollbackRecord{node, *std::move(evidence)};
}

}  // namespace spindown
