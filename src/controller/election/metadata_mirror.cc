#include "controller/election/metadata_mirror.h"

#include <absl/strings/numbers.h>

#include <array>
#include <utility>

#include "metadata/leader_record.h"
#include "metadata/power_records.h"
#include "metadata/records.h"
#include "metadata/retention_records.h"
#include "metadata/schema.h"

namespace spindown {
namespace {

// Each is followed by a volume ID.
constexpr std::array kCopiedPrefixes = {VolumeRecord::kKeyPrefix, VolumeState::kKeyPrefix,
                                        EpochRecord::kKeyPrefix, HistoryRecord::kKeyPrefix};

// A key that a manager creates between the count and the list causes a second attempt.
constexpr int kMaxAttemptCount = 2;

bool IsOfDeletedVolume(std::string_view id_text, const DeletedVolumesRecord& deleted) {
  VolumeId id = 0;
  return absl::SimpleAtoi(std::string(id_text), &id) && deleted.ids.Contains(id);
}

}  // namespace

Task<> MetadataMirror::FollowStore(Duration interval) {
  for (;;) {
    co_await clock_.SleepFor(interval);
    for (const std::string_view prefix : kCopiedPrefixes) {
      std::ignore = co_await UpdateCopy(std::string(prefix), copies_[std::string(prefix)]);
    }
  }
}

void MetadataMirror::CompleteCopies() {
  for (auto& [prefix, copy] : copies_) {
    if (copy.is_complete) continue;
    const Promise<bool> is_complete;
    copy.is_complete = is_complete.GetFuture();
    completions_.Spawn(CompleteCopy(prefix, copy, is_complete));
  }
}

// No key is deleted meanwhile, since only the leader deletes them. The copy has all keys that were
// counted, so an equal count proves that it has no other.
Task<> MetadataMirror::CompleteCopy(std::string prefix, Copy& copy, Promise<bool> is_complete) {
  for (int attempt = 0; copy.revision != 0 && attempt < kMaxAttemptCount; ++attempt) {
    const Result<uint64_t> key_count = co_await store_.CountKeys(prefix);
    if (!key_count || !co_await UpdateCopy(prefix, copy)) continue;
    if (copy.revision != 0 && copy.entries.size() == *key_count) {
      co_return is_complete.SetValue(true);
    }
  }
  is_complete.SetValue(false);
}

Task<Result<std::vector<KeyValue>>> MetadataMirror::List(std::string prefix,
                                                         Revision min_revision) {
  if (min_revision == 0 && copies_.contains(prefix)) {
    CompleteCopies();
    const Future<bool> completion = *copies_.at(prefix).is_complete;
    const bool is_complete = co_await completion;
    if (auto copy = copies_.extract(prefix); copy && is_complete) {
      std::vector<KeyValue> entries;
      entries.reserve(copy.mapped().entries.size());
      for (auto& [key, entry] : copy.mapped().entries) entries.push_back(std::move(entry));
      co_return entries;
    }
  }
  co_return co_await store_.ListModified(std::move(prefix), min_revision);
}

// It changes `copy` only after its last suspension.
Task<Result<>> MetadataMirror::UpdateCopy(std::string prefix, Copy& copy) {
  const Result<KeyValue> renewal = co_await store_.Get(kRenewalKey);
  if (!renewal) co_return ForwardError(renewal);
  Result<std::vector<KeyValue>> modified = co_await store_.ListModified(prefix, copy.revision + 1);
  if (!modified) co_return ForwardError(modified);
  const auto deleted = co_await GetRecordOrDefault<DeletedVolumesRecord>(store_, std::string());
  if (!deleted) co_return ForwardError(deleted);

  std::erase_if(copy.entries, [&](const auto& entry) {
    return IsOfDeletedVolume(std::string_view(entry.first).substr(prefix.size()), deleted->record);
  });
  // A commit after the previous renewal can have been rolled back unnoticed. Otherwise it is
  // listed.
  const auto was_rolled_back = [&](const auto& entry) {
    return entry.second.revision > copy.revision &&
           !std::ranges::binary_search(*modified, entry.first, {}, &KeyValue::key);
  };
  if (std::ranges::any_of(copy.entries, was_rolled_back)) {
    copy.entries.clear();
    copy.revision = 0;
    co_return {};
  }
  for (KeyValue& entry : *modified) {
    KeyValue& copied = copy.entries[entry.key];
    copied = std::move(entry);
  }
  copy.revision = renewal->revision;
  co_return {};
}

}  // namespace spindown
