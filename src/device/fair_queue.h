#pragma once

#include <algorithm>
#include <vector>

#include "device/io_operation.h"

namespace spindown {

// The queued operations of one priority: a FIFO queue for each volume, in round-robin order. It
// does not own them.
class FairQueue {
 public:
  bool empty() const { return volumes_.empty(); }
  size_t GetVolumeCount() const { return volumes_.size(); }
  // `volume_index` is a position in the round-robin order.
  IoOperation& GetFirst(size_t volume_index) { return volumes_[volume_index].operations.front(); }

  void Push(IoOperation& operation) {
    const VolumeId volume = operation.context().volume;
    const auto entry = std::ranges::find(volumes_, volume, &VolumeQueue::volume);
    (entry == volumes_.end() ? volumes_.emplace_back(volume) : *entry)
        .operations.push_back(operation);
  }

  // Call it after GetFirst(volume_index) has filled a command or was aborted. Removes it if it has
  // no next command. The volume becomes the last one after `quantum` calls.
  void Advance(size_t volume_index, uint32_t quantum) {
    const auto entry = volumes_.begin() + volume_index;
    if (!entry->operations.front().has_next_command()) entry->operations.pop_front();
    if (entry->operations.empty()) {
      volumes_.erase(entry);
    } else if (++entry->command_count % quantum == 0) {
      std::rotate(entry, entry + 1, volumes_.end());
    }
  }

  void Clear() { volumes_.clear(); }

 private:
  struct VolumeQueue {
    VolumeId volume = 0;
    uint32_t command_count = 0;
    boost::intrusive::list<IoOperation, boost::intrusive::constant_time_size<false>> operations;
  };

  std::vector<VolumeQueue> volumes_;
};

}  // namespace spindown
