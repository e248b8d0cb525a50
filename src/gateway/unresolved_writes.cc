#include "gateway/unresolved_writes.h"

namespace spindown {

UnresolvedWrites::Entry::Entry(UnresolvedWrites& writes, ByteRange range)
    : writes_(writes), range_(range), conflicts_(writes.ListConflicts(range)) {
  if (!conflicts_.empty()) writes_.EraseRange(range);
  writes_.parts_.emplace(range.end(), Part{range.offset, this});
}

UnresolvedWrites::Entry::~Entry() {
  auto& parts = writes_.parts_;
  for (auto part = parts.upper_bound(range_.offset);
       part != parts.end() && part->first <= range_.end();) {
    part = part->second.write == this ? parts.erase(part) : std::next(part);
  }
  resolved_.SetValue({});
}

std::vector<UnresolvedWrites::Resolution> UnresolvedWrites::ListConflicts(ByteRange range) const {
  std::vector<Resolution> conflicts;
  for (auto part = parts_.upper_bound(range.offset);
       part != parts_.end() && part->second.offset < range.end(); ++part) {
    conflicts.push_back(part->second.write->resolved_.GetFuture());
  }
  return conflicts;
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
