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

Task<> UnloggedEntries::AddEntries(std::vector<UnloggedEntry> added_entries) {
  std::ranges::sort(added_entries);
  std::vector<UnloggedEntry> new_entries;
  std::ranges::set_union(added_entries, entries(), std::back_inserter(new_entries), {},
                         &UnloggedEntry::slot_index, &UnloggedEntry::slot_index);
  co_await CommitEntries(std::move(new_entries));
}

Task<> UnloggedEntries::RemoveEntries(std::vector<UnloggedEntry> removed_entries) {
  if (removed_entries.empty() && running_commit_count_ == 0) co_return;
  std::vector<UnloggedEntry> new_entries;
  std::ranges::set_difference(entries(), removed_entries, std::back_inserter(new_entries));
  co_await CommitEntries(std::move(new_entries));
}

Task<> UnloggedEntries::CommitEntries(std::vector<UnloggedEntry> new_entries) {
  const ScopedCount count = IncrementScoped(running_commit_count_);
  committer_.set_unlogged_entries(std::move(new_entries));
  co_await committer_.CommitAndReplicate();
}

}  // namespace spindown::manager
