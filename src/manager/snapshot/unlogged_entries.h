#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "manager/snapshot/slot_table.h"
#include "manager/state/state_committer.h"

namespace spindown::manager {

// The entries of a snapshot store's table that the VolumeState holds, because no log could take
// them. Each overrides the entry of its slot in the table's sectors.
class UnloggedEntries {
 public:
  explicit UnloggedEntries(StateCommitter& committer) : committer_(committer) {}

  const std::vector<UnloggedEntry>& entries() const { return committer_.unlogged_entries(); }
  // `group` is the table unit that starts at `first_slot_index`, or empty if that is all zeros.
  void ApplyToGroup(const StoreLayout& layout, uint64_t first_slot_index, std::string& group) const;

  // Both complete when this change and all earlier ones are stored, and journaled by two nodes.
  Task<> AddEntries(std::vector<UnloggedEntry> added_entries);
  // `removed_entries` is an earlier value of entries(), or a sorted part of one.
  Task<> RemoveEntries(std::vector<UnloggedEntry> removed_entries);

 private:
  Task<> CommitEntries(std::vector<UnloggedEntry> new_entries);

  StateCommitter& committer_;
  uint32_t running_commit_count_ = 0;
};

}  // namespace spindown::manager
