#include "runtime/posix/send_queue.h"

#include "runtime/posix/io_vectors.h"

namespace spindown {
namespace {

// With its header, a copy buffer fits the allocator's per-thread cache.
constexpr uint64_t kCopyBufferSize = 1000;
constexpr size_t kMaxVectorCount = 256;

}  // namespace

void SendQueue::Append(std::string_view bytes) {
  if (bytes.empty()) return;
  if (!copy_buffer_ || copy_position_ + bytes.size() > copy_buffer_->bytes().size()) {
    copy_buffer_ = Buffer::Allocate(std::max(kCopyBufferSize, bytes.size()));
    copy_position_ = 0;
  }
  std::ranges::copy(bytes, copy_buffer_->bytes().data() + copy_position_);
  AppendSegment({.buffer = copy_buffer_, .position = copy_position_, .length = bytes.size()});
  copy_position_ += bytes.size();
}

void SendQueue::Append(const Payload& payload) {
  for (const Segment& segment : payload.segments()) AppendSegment(segment);
}

void SendQueue::AppendSegment(Segment segment) {
  size_ += segment.length;
  if (!segments_.empty() && segments_.back().IsContinuedBy(segment)) {
    segments_.back().length += segment.length;
  } else {
    segments_.push_back(std::move(segment));
  }
}

SendQueue::IoVectors SendQueue::GetPrefix() const {
  IoVectors vectors;
  for (const Segment& segment : segments_) {
    AppendIoVectors(segment, vectors);
    if (vectors.size() >= kMaxVectorCount) {
      vectors.resize(kMaxVectorCount);
      break;
    }
  }
  return vectors;
}

void SendQueue::Consume(uint64_t length) {
  size_ -= length;
  while (length > 0 && length >= segments_.front().length) {
    length -= segments_.front().length;
    segments_.pop_front();
  }
  if (length > 0) {
    Segment& first = segments_.front();
    first = first.Slice(length, first.length - length);
  }
}

}  // namespace spindown
