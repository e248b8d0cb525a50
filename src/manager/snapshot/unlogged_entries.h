#pragma once

#include <cstdint>
#include <set>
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
  // True if a later manager could find an entry for `slot_index`, also after a metadata restore.
  bool MayOverrideSlot(uint64_t slot_index) const;

  // Both change entries() before their first suspension, and complete when this change and all
  // earlier ones are stored, and journaled by two nodes.
  Task<> AddEntries(std::vector<UnloggedEntry> added_entries);
  // `removed_entries` is an earlier value of entries(), or a sorted part of one.
  Task<> RemoveEntries(std::vector<UnloggedEntry> removed_entries);

 private:
  Task<> CommitEntries(std::vector<UnloggedEntry> new_entries);

  StateCommitter& committer_;
  std::multiset<uint64_t> removing_slots_;  // Of the running calls of RemoveEntries.
};

}  // namespace spindown::manager
