#pragma once

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

#include "device/block_device.h"
#include "metadata/home_records.h"
#include "runtime/semaphore.h"

namespace spindown {

// Marks an element of HomeEntry::fragments that takes no space and reads as zeros.
inline constexpr uint64_t kUnmappedOffset = 1;

constexpr bool IsMapped(ByteRange fragment) { return fragment.offset != kUnmappedOffset; }

// A home in memory. Its space is not reused while a reference to it exists.
struct LocalHome : boost::intrusive_ref_counter<LocalHome, boost::thread_unsafe_counter> {
  enum class Stage : uint8_t {
    kReserved,  // In memory only. It reads as zeros, but its fragments may hold old data.
    kZeroed,
    kStored,  // In the stored table.
  };

  // Calls `visit(device_range)` for the consecutive parts of `range`, which is within the run. An
  // unmapped part of a thin home has kUnmappedOffset.
  template <typename Visitor>
  void VisitParts(ByteRange range, Visitor visit) const {
    uint64_t offset = range.offset - entry.run.offset;
    for (auto fragment = entry.fragments.begin(); range.length > 0; ++fragment) {
      if (offset >= fragment->length) {
        offset -= fragment->length;
        continue;
      }
      const uint64_t length = std::min(range.length, fragment->length - offset);
      visit(ByteRange{IsMapped(*fragment) ? fragment->offset + offset : kUnmappedOffset, length});
      offset = 0;
      range.length -= length;
    }
  }
  // Like VisitParts, for the mapped parts.
  template <typename Visitor>
  void MapRange(ByteRange range, Visitor visit) const {
    VisitParts(range, [&](ByteRange part) {
      if (IsMapped(part)) visit(part);
    });
  }
  // Returns the device ranges of `range`, or none while the home is reserved.
  ByteRanges MapStoredRange(ByteRange range) const;
  // Returns the volume ranges of the parts of `device_ranges` that are in this home, in offset
  // order.
  std::vector<ByteRange> MapToVolume(std::span<const ByteRange> device_ranges) const;

  HomeEntry entry;
  Version durable_watermark;
  Stage stage = Stage::kReserved;
  bool is_dropped = false;
  uint64_t unmap_count = 0;  // Increases before a fragment of a thin home is freed.

  std::pair<Epoch, uint64_t> last_accepted_write;  // Its epoch and sequence.
  uint64_t first_awaited_sequence = 0;  // In that epoch. The manager has given up the earlier ones.
  Semaphore write_lock{1};
  // The device writes in progress: their epoch, and a volume range that contains them.
  uint32_t active_write_count = 0;
  Epoch active_write_epoch = 0;
  ByteRange active_write_range;
  WaitQueue active_write_completed;
};

using LocalHomePtr = boost::intrusive_ptr<LocalHome>;

}  // namespace spindown
