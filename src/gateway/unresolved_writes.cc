#include "gateway/unresolved_writes.h"

#include <utility>

namespace spindown {

UnresolvedWrites::Entry::Entry(UnresolvedWrites& writes, ByteRange range, Access access)
    : writes_(writes), range_(range), access_(access) {
  writes_.entries_.push_back(*this);
  writes_.RegisterEntry(*this);
}

UnresolvedWrites::Entry::~Entry() {
  auto& parts = writes_.parts_;
  for (auto part = parts.upper_bound(range_.offset);
       part != parts.end() && part->first <= range_.end();) {
    part = part->second.write == this ? parts.erase(part) : std::next(part);
  }
  resolved_.SetValue({});
  changed_.NotifyAll();
}

bool UnresolvedWrites::Entry::HasConflict() {
  while (!conflicts_.empty() && conflicts_.back().is_ready()) conflicts_.pop_back();
  return !conflicts_.empty();
}

std::vector<UnresolvedWrites::Resolution> UnresolvedWrites::ListConflicts(ByteRange range) const {
  std::vector<Resolution> conflicts;
  for (auto part = parts_.upper_bound(range.offset);
       part != parts_.end() && part->second.offset < range.end(); ++part) {
    conflicts.push_back({part->second.write->resolved_.GetFuture(), part->second.write});
  }
  return conflicts;
}

void UnresolvedWrites::RemoveDroppedWrites() {
  if (!std::exchange(has_dropped_writes_, false)) return;
  parts_.clear();
  for (Entry& entry : entries_) {
    if (entry.waiter_.is_linked()) MakeReady(entry.waiter_);
    entry.conflicts_.clear();
    if (!entry.is_dropped_) RegisterEntry(entry);
  }
}

void UnresolvedWrites::RegisterEntry(Entry& entry) {
  entry.conflicts_ = ListConflicts(entry.range_);
  if (entry.access_ == Access::kRead) return;
  if (!entry.conflicts_.empty()) EraseRange(entry.range_);
  parts_.emplace(entry.range_.end(), Part{entry.range_.offset, &entry});
}

// Requires a part that overlaps `range`.
void UnresolvedWrites::EraseRange(ByteRange range) {
  auto part = parts_.upper_bound(range.offset);
  const Part first = part->second;
  part = parts_.erase(part, parts_.upper_bound(range.end()));
  if (part != parts_.end() && part->second.offset < range.end()) part->second.offset = range.end();
  if (first.offset < range.offset) parts_.emplace(range.offset, first);
}

}  // namespace spindown
