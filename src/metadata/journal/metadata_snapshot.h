#pragma once

// Copies of metadata outside the metadata store; see docs/formats/metadata-snapshot.md.

#include <map>
#include <string>
#include <string_view>

#include "base/identifiers.h"
#include "metadata/metadata_store.h"

namespace spindown {

// Under the key MakeKey<RestoreRecord>(""). Revisions start again in a restored store, so each
// restore increments `generation`. A store without this record has generation 0.
struct RestoreRecord {
  static constexpr std::string_view kKeyPrefix = "restore";

  uint64_t generation = 0;
};

Task<Result<uint64_t>> GetRestoreGeneration(MetadataStore& store);

struct SnapshotValue {
  uint64_t generation = 0;
  Revision revision = 0;
  // Empty only for the EpochRecord of a deleted volume, which supersedes every other value.
  std::string value;
};

// The newest known value of each key. Merging is commutative and idempotent.
class MetadataSnapshot {
 public:
  using Values = std::map<std::string, SnapshotValue>;

  const Values& values() const { return values_; }
  // True if the snapshot has `value` or a newer one.
  bool Covers(const std::string& key, const SnapshotValue& value) const;
  void Merge(const std::string& key, const SnapshotValue& value);
  void Merge(const MetadataSnapshot& other);
  void Erase(const std::string& key) { values_.erase(key); }
  // Keeps only the deletion marker of each deleted volume.
  void DropDeletedVolumes();

 private:
  Values values_;
};

struct SnapshotFrame {
  NodeId source_node = 0;  // The node whose journal was exported. Otherwise 0.
  MetadataSnapshot snapshot;
};

// The result is checksummed, and its size is a multiple of the sector size.
std::string EncodeSnapshotFrame(const MetadataSnapshot& snapshot, NodeId source_node = 0);
// Removes one frame from the start of `bytes`. Fails with kCorrupt or kUnsupportedVersion, and then
// leaves `bytes` unchanged.
Result<SnapshotFrame> ConsumeSnapshotFrame(std::string_view& bytes);

}  // namespace spindown
