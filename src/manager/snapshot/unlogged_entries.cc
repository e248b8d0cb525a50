#include "manager/snapshot/unlogged_entries.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace spindown::manager {

void UnloggedEntries::ApplyToGroup(const StoreLayout& layout, uint64_t first_slot_index,
                                   std::string& group) const {
  for (const auto& [slot_index, encoded_entry] : entries()) {
    if (AlignDown(slot_index, layout.slots_per_group()) != first_slot_index) continue;
    group.resize(layout.unit_size());
    encoded_entry.copy(&group[(slot_index - first_slot_index) * StoreLayout::kEntrySize],
                       StoreLayout::kEntrySize);
  }
}

bool UnloggedEntries::MayOverrideSlot(uint64_t slot_index) const {
  return removing_slots_.contains(slot_index) ||
         std::ranges::binary_search(entries(), slot_index, {}, &UnloggedEntry::slot_index);
}

Task<> UnloggedEntries::AddEntries(std::vector<UnloggedEntry> added_entries) {
  std::ranges::sort(added_entries);
  std::vector<UnloggedEntry> new_entries;
  std::ranges::set_union(added_entries, entries(), std::back_inserter(new_entries), {},
                         &UnloggedEntry::slot_index, &UnloggedEntry::slot_index);
  co_await CommitEntries(std::move(new_entries));
}

Task<> UnloggedEntries::RemoveEntries(std::vector<UnloggedEntry> removed_entries) {
  if (removed_entries.empty()) co_return;
  for (const UnloggedEntry& entry : removed_entries) removing_slots_.insert(entry.slot_index);
  std::vector<UnloggedEntry> new_entries;
  std::ranges::set_difference(entries(), removed_entries, std::back_inserter(new_entries));
  co_await CommitEntries(std::move(new_entries));
  for (const UnloggedEntry& entry : removed_entries) {
    removing_slots_.erase(removing_slots_.find(entry.slot_index));
  }
}

Task<> UnloggedEntries::CommitEntries(std::vector<UnloggedEntry> new_entries) {
  committer_.set_unlogged_entries(std::move(new_entries));
  co_await committer_.CommitAndReplicate();
}

}  // namespace spindown::manager
