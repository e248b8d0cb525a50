#pragma once

#include <cstdint>
#include <vector>

#include "base/check.h"
#include "base/prefetch.h"
#include "runtime/clock.h"

namespace spindown {

// An intrusive binary heap of timers, for implementations of Clock. Timers with equal deadlines
// leave in the order of insertion.
class TimerQueue {
 public:
  bool empty() const { return entries_.empty(); }
  // Returns TimePoint::max() if the queue is empty.
  TimePoint GetNextDeadline() const { return empty() ? TimePoint::max() : entries_[0].deadline; }
  bool Contains(const Timer& timer) const {
    return timer.queue_index < entries_.size() && entries_[timer.queue_index].timer == &timer;
  }

  // Requires a disarmed `timer`.
  void Push(Timer& timer, TimePoint deadline) {
    SPINDOWN_CHECK(!timer.is_armed());
    entries_.emplace_back();
    SiftUp(entries_.size() - 1, {deadline, next_sequence_++, &timer});
  }

  // Disarms `timer`, which must be in this queue.
  void Remove(Timer& timer) {
    SPINDOWN_CHECK(Contains(timer));
    RemoveAt(timer.queue_index);
  }

  // Disarms and returns the earliest timer, without firing it. Requires a nonempty queue.
  Timer& Pop() {
    Timer& timer = RemoveAt(0);
    if (!empty()) PrefetchBytes(entries_[0].timer, kCacheLineSize);
    return timer;
  }

 private:
  struct Entry {
    TimePoint deadline;
    uint64_t sequence = 0;
    Timer* timer = nullptr;

    bool Precedes(const Entry& other) const { return GetSortKey() < other.GetSortKey(); }
    // One wide comparison has no branch to mispredict.
    __int128_t GetSortKey() const {
      return (static_cast<__int128_t>(deadline.time_since_epoch().count()) << 64U) | sequence;
    }
  };

  // Moves the hole at `index` down to a leaf, and fills it with the last entry.
  Timer& RemoveAt(size_t index) {
    Timer& timer = *entries_[index].timer;
    timer.queue_index = Timer::kDisarmed;
    const Entry last = entries_.back();
    entries_.pop_back();
    const size_t size = entries_.size();
    if (index == size) return timer;
    for (size_t child = (2 * index) + 1; child < size; child = (2 * index) + 1) {
      if (child + 1 < size) child += entries_[child + 1].Precedes(entries_[child]) ? 1 : 0;
      StoreEntry(index, entries_[child]);
      index = child;
    }
    SiftUp(index, last);
    return timer;
  }

  void SiftUp(size_t index, const Entry& entry) {
    while (index > 0 && entry.Precedes(entries_[(index - 1) / 2])) {
      StoreEntry(index, entries_[(index - 1) / 2]);
      index = (index - 1) / 2;
    }
    StoreEntry(index, entry);
  }

  void StoreEntry(size_t index, const Entry& entry) {
    entries_[index] = entry;
    entry.timer->queue_index = static_cast<uint32_t>(index);
  }

  std::vector<Entry> entries_;
  uint64_t next_sequence_ = 0;
};

}  // namespace spindown
