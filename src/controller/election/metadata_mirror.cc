#include "controller/election/metadata_mirror.h"

#include <absl/strings/numbers.h>

#include <array>
#include <utility>

#include "base/result_macros.h"
#include "controller/state/time_slicer.h"
#include "metadata/leader_record.h"
#include "metadata/power_records.h"
#include "metadata/retention_records.h"
#include "metadata/schema.h"
#include "policy/observation.h"

namespace spindown {
namespace {

// A key that a manager creates between the count and the list causes a second attempt.
constexpr int kMaxAttemptCount = 2;
constexpr Duration kRetryDelay = 200ms;
// For each page of a filtered list, etcd reads the whole rest of the range. A shard of this many
// IDs fits in one page, so all shards together cost one scan, which several cores share.
constexpr uint64_t kMinShardSize = 1000;
constexpr uint64_t kMaxShardCount = 256;
// With the other three lists, this leaves one of the eight connections to etcd for other requests.
constexpr size_t kConcurrentShardCount = 4;

template <typename Record>
Result<Stored<std::any>> DecodeValue(const KeyValue& entry) {
  SPINDOWN_ASSIGN_OR_RETURN(Stored<Record> stored, DecodeRecord<Record>(entry));
  if constexpr (std::same_as<Record, VolumeState>) {
    return Stored<std::any>{ObservedState::FromStored(std::move(stored.record)), stored.revision};
  } else {
    return Stored<std::any>{std::move(stored.record), stored.revision};
  }
}

struct RecordType {
  std::string_view prefix;  // It is followed by a volume ID.
  Result<Stored<std::any>> (*decode)(const KeyValue&) = nullptr;
};

template <typename... Records>
constexpr std::array kTypesOf = {RecordType{Records::kKeyPrefix, DecodeValue<Records>}...};
constexpr auto kCopiedTypes = kTypesOf<VolumeRecord, VolumeState, EpochRecord, HistoryRecord>;

// Returns 0 if no ID follows `prefix`.
VolumeId ParseVolumeId(std::string_view prefix, const std::string& key) {
  VolumeId id = 0;
  return absl::SimpleAtoi(key.substr(prefix.size()), &id) ? id : 0;
}

}  // namespace

Task<> MetadataMirror::FollowStore(Duration interval) {
  for (;;) {
    co_await clock_.SleepFor(interval);
    for (const RecordType& type : kCopiedTypes) {
      std::ignore = co_await UpdateCopy(type.prefix, copies_[type.prefix]);
    }
  }
}

void MetadataMirror::CompleteCopies() {
  for (const RecordType& type : kCopiedTypes) StartCompletion(type.prefix);
}

void MetadataMirror::StartCompletion(std::string_view prefix) {
  Copy& copy = copies_[prefix];
  if (copy.completion) return;
  const Promise<Result<>> completion;
  copy.completion = completion.GetFuture();
  completions_.Spawn(CompleteCopy(prefix, copy, completion));
}

// No key is deleted meanwhile, since only the leader deletes them. The copy has all keys that were
// counted, so an equal count proves that it has no other.
Task<> MetadataMirror::CompleteCopy(std::string_view prefix, Copy& copy,
                                    Promise<Result<>> completion) {
  for (int attempt = 0; copy.revision != 0 && attempt < kMaxAttemptCount; ++attempt) {
    const Result<uint64_t> key_count = co_await store_.CountKeys(std::string(prefix));
    if (!key_count || !co_await UpdateCopy(prefix, copy)) continue;
    if (copy.revision != 0 && copy.entries.size() == *key_count) co_return completion.SetValue({});
  }
  copy.entries.clear();
  copy.revision = 0;
  for (;; co_await clock_.SleepFor(kRetryDelay)) {
    Result<Entries> entries;
    std::vector shards{std::string(prefix)};
    co_await ReadShards(prefix, shards, /*min_revision=*/0, entries);
    if (IsTransportError(entries)) continue;
    if (!entries) co_return completion.SetValue(ForwardError(entries));
    copy.entries = *std::move(entries);
    // One list shows the store at one revision, unlike several shards.
    for (const auto& [key, entry] : copy.entries) {
      copy.revision = std::max(copy.revision, entry.revision);
    }
    co_return completion.SetValue({});
  }
}

Task<Result<MetadataMirror::Copy>> MetadataMirror::TakeRecords(std::string_view prefix) {
  StartCompletion(prefix);
  Copy& copy = copies_.at(prefix);
  const Future<Result<>> completion = *copy.completion;
  const Result<> completed = co_await completion;
  Copy taken = std::exchange(copy, {});
  if (!completed) co_return ForwardError(completed);
  co_return std::move(taken);
}

// It changes `copy` only after its last suspension.
Task<Result<>> MetadataMirror::UpdateCopy(std::string_view prefix, Copy& copy) {
  const Result<KeyValue> renewal = co_await store_.Get(kRenewalKey);
  if (!renewal) co_return ForwardError(renewal);
  Result<std::vector<std::string>> shards = co_await ListShardPrefixes(prefix, copy);
  if (!shards) co_return ForwardError(shards);
  Result<Entries> modified;
  TaskScope readers;
  for (size_t index = 0; index < kConcurrentShardCount; ++index) {
    readers.Spawn(ReadShards(prefix, *shards, copy.revision + 1, modified));
  }
  co_await readers.Join();
  if (!modified) co_return ForwardError(modified);
  const auto deleted = co_await GetRecordOrDefault<DeletedVolumesRecord>(store_, std::string());
  if (!deleted) co_return ForwardError(deleted);

  std::erase_if(copy.entries, [&](const auto& entry) {
    return deleted->record.ids.Contains(ParseVolumeId(prefix, entry.first));
  });
  // A commit after the previous renewal can have been rolled back unnoticed. Otherwise it is
  // listed.
  const auto was_rolled_back = [&](const auto& entry) {
    return entry.second.revision > copy.revision && !modified->contains(entry.first);
  };
  if (std::ranges::any_of(copy.entries, was_rolled_back)) {
    copy.entries.clear();
    copy.revision = 0;
    co_return {};
  }
  for (auto& [key, value] : *modified) copy.entries[key] = std::move(value);
  copy.revision = renewal->revision;
  co_return {};
}

// They cover every key that was committed before the call, because the transaction that creates a
// volume also writes the VolumeCounterRecord.
Task<Result<std::vector<std::string>>> MetadataMirror::ListShardPrefixes(std::string_view prefix,
                                                                         const Copy& copy) {
  // Each request has a fixed cost too, and only the states usually have several pages of changes.
  if (prefix != VolumeState::kKeyPrefix || copy.entries.size() <= kMinShardSize) {
    co_return std::vector{std::string(prefix)};
  }
  const auto counter = co_await GetRecordOrDefault<VolumeCounterRecord>(store_, std::string());
  if (!counter) co_return ForwardError(counter);
  const uint64_t last_id =
      std::max(counter->record.last_id, ParseVolumeId(prefix, copy.entries.rbegin()->first));
  uint64_t shard_size = kMinShardSize;
  while (last_id / shard_size >= kMaxShardCount) shard_size *= 10;
  const size_t digit_count = std::to_string(shard_size - 1).size();
  std::vector<std::string> shards;
  for (uint64_t first_id = 0; first_id <= last_id; first_id += shard_size) {
    std::string key = MakeKey<VolumeRecord>(static_cast<VolumeId>(first_id));
    key.replace(0, VolumeRecord::kKeyPrefix.size(), prefix);
    shards.push_back(key.substr(0, key.size() - digit_count));
  }
  co_return shards;
}

Task<> MetadataMirror::ReadShards(std::string_view prefix, std::vector<std::string>& shards,
                                  Revision min_revision, Result<Entries>& modified) {
  const auto decode = std::ranges::find(kCopiedTypes, prefix, &RecordType::prefix)->decode;
  TimeSlicer slicer(clock_);
  while (modified && !shards.empty()) {
    std::string shard = std::move(shards.back());
    shards.pop_back();
    auto entries = co_await store_.ListModified(std::move(shard), min_revision);
    if (!entries) modified = ForwardError(entries);
    for (size_t index = 0; modified && index < entries->size(); ++index) {
      KeyValue entry = std::move((*entries)[index]);
      if (Result<Stored<std::any>> value = decode(entry)) {
        modified->emplace(std::move(entry.key), *std::move(value));
      } else {
        modified = ForwardError(value);
      }
      if (slicer.ShouldYield()) co_await slicer.Yield();
    }
  }
}

}  // namespace spindown
