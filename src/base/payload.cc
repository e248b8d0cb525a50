#include "base/payload.h"

#include <algorithm>
#include <cstring>

#include "base/block_pool.h"

namespace spindown {

BufferPtr Buffer::Allocate(size_t size) {
  if (size < kMinAlignedSize) return ::new (::operator new(sizeof(Buffer) + size)) Buffer(size);
  // A header or padding would move a power of two to the allocator's next size, which is 25% more.
  auto* const buffer = ::new (::operator new(sizeof(Buffer))) Buffer(size);
  void* block = ::operator new(size);
  if (reinterpret_cast<uintptr_t>(block) % kAlignment != 0) {
    ::operator delete(block);
    block = ::operator new(size + kAlignment);
  }
  buffer->padding_size_ = -reinterpret_cast<uintptr_t>(block) % kAlignment;
  buffer->bytes_ = static_cast<char*>(block) + buffer->padding_size_;
  return buffer;
}

BufferPtr Buffer::AllocatePooled(size_t size) {
  auto* const buffer = ::new (::operator new(sizeof(Buffer))) Buffer(size);
  buffer->is_pooled_ = true;
  buffer->bytes_ = AllocatePooledBlock(size);
  return buffer;
}

void Buffer::Free(Buffer* buffer) {
  if (buffer->is_pooled_) {
    FreePooledBlock(buffer->bytes_, buffer->size_);
  } else if (buffer->size_ >= kMinAlignedSize) {
    ::operator delete(buffer->bytes_ - buffer->padding_size_);
  }
  ::operator delete(buffer);
}

Payload Payload::FromBytes(std::string_view bytes) {
  BufferPtr buffer = Buffer::Allocate(bytes.size());
  std::ranges::copy(bytes, buffer->bytes().data());
  return FromBuffer(std::move(buffer), 0, bytes.size());
}

void Payload::AppendToNonempty(Segment&& segment) {
  const uint64_t new_size = size() + segment.length;
  if (Segment& last = parts_.empty() ? whole_ : parts_.back(); last.IsContinuedBy(segment)) {
    last.length += segment.length;
  } else {
    if (parts_.empty()) {
      parts_.reserve(4);
      parts_.push_back(std::exchange(whole_, {}));
    }
    parts_.push_back(std::move(segment));
  }
  whole_.length = new_size;
}

bool Payload::IsAllZeros() const {
  return std::ranges::all_of(segments(), [](const Segment& segment) {
    if (!segment.buffer) return segment.is_zero();
    const std::string_view bytes = segment.bytes();
    return bytes.front() == 0 && bytes.starts_with(bytes.substr(1));
  });
}

Payload Payload::SliceParts(uint64_t offset, uint64_t length) const {
  Payload slice;
  for (const Segment& segment : segments()) {
    if (length == 0) break;
    if (offset >= segment.length) {
      offset -= segment.length;
      continue;
    }
    const uint64_t part_length = std::min(length, segment.length - offset);
    slice.Append(segment.Slice(offset, part_length));
    offset = 0;
    length -= part_length;
  }
  return slice;
}

void Payload::CopyTo(std::span<char> destination) const {
  SPINDOWN_CHECK(destination.size() == size());
  char* output = destination.data();
  for (const Segment& segment : segments()) {
    SPINDOWN_CHECK(segment.tag == 0);
    if (segment.buffer) {
      segment.bytes().copy(output, segment.length);
    } else {
      std::memset(output, 0, segment.length);
    }
    output += segment.length;
  }
}

std::string Payload::ToString() const {
  std::string bytes(size(), '\0');
  CopyTo(bytes);
  return bytes;
}

}  // namespace spindown
