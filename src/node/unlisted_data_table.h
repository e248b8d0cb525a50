#pragma once

#include <functional>
#include <map>
#include <set>

#include "metadata/records.h"
#include "metadata/retention_records.h"

namespace spindown {

// A node's working copy of its UnlistedDataRecord. Calls must not overlap.
class UnlistedDataTable {
 public:
  // `metadata` must outlive the table.
  UnlistedDataTable(MetadataStore& metadata, NodeId node) : metadata_(metadata), node_(node) {}

  // Replaces the working copy. It reads nothing if the record is known to have no entries, because
  // the leader only marks existing ones.
  Task<Result<>> Load();
  // Writes the record if it has changed. The arguments are the result of a search, unless
  // `scanned_generation` is 0. Fails with kConflict if the leader has changed it since Load.
  Task<Result<>> Store(uint64_t scanned_generation, std::set<uint32_t> unsearched_disks);

  bool is_loaded() const { return is_loaded_; }
  Revision revision() const { return stored_.revision; }
  uint64_t scanned_generation() const { return stored_.record.scanned_generation; }
  const std::vector<uint32_t>& unsearched_disks() const { return stored_.record.unsearched_disks; }
  bool Contains(const UnlistedData& data) const { return entries_.contains(GetKey(data)); }
  std::set<VolumeId> ListVolumes() const;

  // Returns the existing entry for `data`, if there is one. The caller erases discarded data.
  UnlistedData Add(const UnlistedData& data);
  // Keeps the entries of data that was erased in this boot, because that may not be durable.
  void RemoveIf(uint32_t disk_index, VolumeId volume,
                const std::function<bool(const UnlistedData&)>& should_remove);

 private:
  using Key = std::pair<uint32_t, HomeKey>;

  static Key GetKey(const UnlistedData& data) { return {data.disk_index, data.key}; }

  MetadataStore& metadata_;
  NodeId node_;
  bool is_loaded_ = false;
  Stored<UnlistedDataRecord> stored_;
  std::map<Key, UnlistedData> entries_;
  std::set<Key> erased_keys_;
};

}  // namespace spindown
