#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "base/check.h"
#include "base/payload.h"

namespace spindown {

// Splits a Payload into consecutive parts in linear total time. The payload must outlive it.
class PayloadCursor {
 public:
  explicit PayloadCursor(const Payload& payload) : segments_(payload.segments()) {}

  // Each of these consumes `length` bytes, which must remain.
  Payload Take(uint64_t length) {
    Payload part;
    AppendTo(part, length);
    return part;
  }
  void AppendTo(Payload& output, uint64_t length) {
    while (length > 0) {
      SPINDOWN_CHECK(!segments_.empty());
      const uint64_t slice_length = std::min(length, segments_.front().length - position_);
      output.Append(segments_.front().Slice(position_, slice_length));
      Skip(slice_length);
      length -= slice_length;
    }
  }
  PayloadCursor& Skip(uint64_t length) {
    position_ += length;
    while (!segments_.empty() && position_ >= segments_.front().length) {
      position_ -= segments_.front().length;
      segments_ = segments_.subspan(1);
    }
    return *this;
  }

 private:
  std::span<const Segment> segments_;
  uint64_t position_ = 0;
};

}  // namespace spindown
