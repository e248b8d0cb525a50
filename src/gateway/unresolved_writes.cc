#include "gateway/unresolved_writes.h"

#include <algorithm>

namespace spindown {

UnresolvedWrites::Entry::Entry(UnresolvedWrites& writes, ByteRange range)
    : writes_(writes), range_(range), sequence_(writes.next_sequence_++) {
  writes_.entries_.insert(*this);
  writes_.max_length_ = std::max(writes_.max_length_, range.length);
}

UnresolvedWrites::Entry::~Entry() {
  writes_.entries_.erase(writes_.entries_.iterator_to(*this));
  if (writes_.entries_.empty()) writes_.max_length_ = 0;
  resolved_.NotifyAll();
}

WaitQueue* UnresolvedWrites::FindConflict(ByteRange range, uint64_t sequence) {
  Entry* latest = nullptr;
  for (auto entry = entries_.lower_bound(range.offset - std::min(range.offset, max_length_));
       entry != entries_.end() && entry->range_.offset < range.end(); ++entry) {
    if (entry->sequence_ >= sequence || !entry->range_.Overlaps(range)) continue;
    if (latest == nullptr || entry->sequence_ > latest->sequence_) latest = &*entry;
  }
  return latest == nullptr ? nullptr : &latest->resolved_;
}

}  // namespace spindown
