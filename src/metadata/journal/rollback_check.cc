#include "metadata/journal/rollback_check.h"

#include <set>

#include "metadata/leader_record.h"
#include "metadata/retention_records.h"
#include "metadata/schema.h"

namespace spindown {
namespace {

// Each check below returns what the store lacks, or an empty string.
using Evidence = Result<std::string>;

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
  if (entry->revision >= journaled_revision) co_return "";
  if (const VolumeId volume = ParseVolumeKey(key); volume != 0 && entry->revision == 0) {
    // A store that has issued the ID has deleted the volume since.
    const auto counter = co_await GetRecordOrDefault<VolumeCounterRecord>(store, std::string());
    if (!counter) co_return ForwardError(counter);
    if (counter->record.last_id >= volume) co_return "";
  }
  co_return fmt::format("revision {} of the key {}", journaled_revision, key);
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
  const Result<uint64_t> generation = co_await GetRestoreGeneration(store);
  if (!generation) co_return ForwardError(generation);
  if (journal.GetMaxGeneration() > *generation) {
    co_return fmt::format("restore number {}", journal.GetMaxGeneration());
  }
  // Revisions from before the last restore are not comparable, and count as 0.
  const auto get_revision = [&](const std::string& key) -> Revision {
    const auto found = journal.values().find(key);
    const bool is_current =
        found != journal.values().end() && found->second.generation == *generation;
    return is_current ? found->second.revision : 0;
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
