#pragma once

// Copies of metadata outside the metadata store; see docs/design/formats/metadata-snapshot.md.

#include <array>
#include <map>
#include <string>
#include <string_view>

#include "base/identifiers.h"
#include "metadata/history_records.h"
#include "metadata/id_ranges.h"
#include "metadata/records.h"

namespace spindown {

Task<Result<uint64_t>> GetRestoreGeneration(MetadataStore& store);

// The keys of the VolumeRecord, the EpochRecord and the VolumeState of `volume`.
std::array<std::string, 3> ListVolumeKeys(VolumeId volume);
// The inverse of ListVolumeKeys. Returns 0 for any other key.
VolumeId ParseVolumeKey(std::string_view key);

struct SnapshotValue {
  uint64_t generation = 0;
  Revision revision = 0;
  // Release 0.1.0 marked a deleted volume by an empty EpochRecord, which supersedes other values.
  std::string value;
};

// The newest known value of each key. Merging is commutative and idempotent.
class MetadataSnapshot {
 public:
  using Values = std::map<std::string, SnapshotValue>;

  const Values& values() const { return values_; }
  uint64_t GetMaxGeneration() const;
  bool HasVolumeKey() const;
  // Returns 0 for a missing key, and for a value of another generation, which is not comparable.
  Revision GetRevision(const std::string& key, uint64_t generation) const;
  // True if the snapshot has `value` or a newer one.
  bool Covers(const std::string& key, const SnapshotValue& value) const;
  void Merge(const std::string& key, const SnapshotValue& value);
  void Merge(const MetadataSnapshot& other);
  // No effect if `other` lacks `key`.
  void MergeKey(const MetadataSnapshot& other, const std::string& key);
  void Erase(const std::string& key) { values_.erase(key); }
  // `predicate` is bool(const std::string& key, const SnapshotValue&).
  template <typename Predicate>
  void EraseIf(Predicate predicate) {
    std::erase_if(values_, [&](const auto& entry) { return predicate(entry.first, entry.second); });
  }
  // Keeps only the record of the deletion of each deleted volume. Returns their IDs.
  IdRanges DropDeletedVolumes();

  // Fails with kNotFound for a missing record.
  template <typename Record, typename Id>
  Result<Record> FindRecord(const Id& id) const {
    const auto found = values_.find(MakeKey<Record>(id));
    if (found == values_.end()) return std::unexpected(Error{ErrorCode::kNotFound});
    auto stored = DecodeRecord<Record>({found->first, found->second.value, found->second.revision});
    if (!stored) return ForwardError(stored);
    return std::move(stored->record);
  }

  // Returns the records in key order.
  template <typename Record>
  Result<std::vector<Record>> ListRecords() const {
    std::vector<Record> records;
    for (const auto& [key, value] : values_) {
      if (!key.starts_with(Record::kKeyPrefix) || value.value.empty()) continue;
      Result<Record> record = FindRecord<Record>(key.substr(Record::kKeyPrefix.size()));
      if (!record) return ForwardError(record);
      records.push_back(*std::move(record));
    }
    return records;
  }

  // For the result of a merge, whose revisions no longer matter.
  template <typename Record, typename Id>
  void ReplaceRecord(const Id& id, const Record& record) {
    values_[MakeKey<Record>(id)] = {.revision = 1, .value = EncodeRecord(record)};
  }

 private:
  Values values_;
};

struct SnapshotFrame {
  NodeId source_node = 0;  // The node whose journal was exported. Otherwise 0.
  MetadataSnapshot snapshot;
};

// The result is checksummed, and its size is a multiple of the sector size.
std::string EncodeSnapshotFrame(const MetadataSnapshot& snapshot, NodeId source_node = 0);
// Returns the frame of a backup or an exported journal.
std::string EncodeSnapshotFile(const MetadataSnapshot& snapshot, NodeId source_node = 0);
// Removes one frame from the start of `bytes`. Fails with kCorrupt or kUnsupportedVersion, and then
// leaves `bytes` unchanged.
Result<SnapshotFrame> ConsumeSnapshotFrame(std::string_view& bytes);

}  // namespace spindown
