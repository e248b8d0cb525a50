#pragma once

#include <absl/container/inlined_vector.h>
#include <sys/uio.h>

#include <deque>
#include <string_view>

#include "base/payload.h"

namespace spindown {

// The unsent bytes of a stream. It coalesces short pieces and refers to long ones without a copy.
class SendQueue {
 public:
  using IoVectors = absl::InlinedVector<iovec, 256>;

  void Append(std::string_view bytes);
  void Append(const Payload& payload);

  // Describes a prefix of the queue. The result is valid until the next Consume.
  IoVectors GetPrefix() const;
  // Removes the first `length` bytes. Requires length <= size().
  void Consume(uint64_t length);

  uint64_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

 private:
  void AppendSegment(Segment segment);

  std::deque<Segment> segments_;
  uint64_t size_ = 0;
  BufferPtr copy_buffer_;
  uint64_t copy_position_ = 0;
};

}  // namespace spindown
