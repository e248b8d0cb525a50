#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "base/check.h"
#include "base/payload.h"

namespace spindown::manager {

// Splits a Payload into consecutive parts in linear total time. The payload must outlive it.
class PayloadCursor {
 public:
  explicit PayloadCursor(const Payload& payload) : segments_(payload.segments()) {}

  // Requires that `length` bytes remain.
  Payload Take(uint64_t length) {
    Payload part;
    while (part.size() < length) {
      SPINDOWN_CHECK(!segments_.empty());
      const Segment& segment = segments_.front();
      const uint64_t slice_length = std::min(length - part.size(), segment.length - position_);
      part.Append(segment.Slice(position_, slice_length));
      position_ += slice_length;
      if (position_ == segment.length) {
        segments_ = segments_.subspan(1);
        position_ = 0;
      }
    }
    return part;
  }

 private:
  std::span<const Segment> segments_;
  uint64_t position_ = 0;
};

}  // namespace spindown::manager
