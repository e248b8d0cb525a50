#pragma once

#include <absl/container/inlined_vector.h>
#include <boost/container/vector.hpp>
#include <boost/smart_ptr/intrusive_ptr.hpp>

#include <bit>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "base/check.h"

namespace spindown {

// Reference-counted memory. All references must stay on one thread.
class alignas(16) Buffer {
 public:
  // The bytes of a buffer of at least kMinAlignedSize are aligned for direct I/O.
  static constexpr size_t kAlignment = 512;
  static constexpr size_t kMinAlignedSize = 4096;

  // The contents are uninitialized. Do not modify a range after a Payload refers to it.
  static boost::intrusive_ptr<Buffer> Allocate(size_t size);
  // Likewise, from base/block_pool.h.
  static boost::intrusive_ptr<Buffer> AllocatePooled(size_t size);
  // The memory that Allocate takes, with an allocator that rounds to three significant bits.
  static constexpr uint64_t GetMemorySize(uint64_t size) {
    const uint64_t mask = (std::bit_floor(size | 64U) / 4) - 1;
    return size == 0 ? 0 : sizeof(Buffer) + ((size + mask) & ~mask);
  }

  std::span<char> bytes() { return {bytes_, size_}; }
  bool is_shared() const { return reference_count_ > 1; }
  // The CRC32C of all bytes. It may be set once a Payload refers to all of them.
  std::optional<uint32_t>& cached_crc32c() { return cached_crc32c_; }

 private:
  explicit Buffer(size_t size) : bytes_(reinterpret_cast<char*>(this + 1)), size_(size) {}

  static void Free(Buffer* buffer);

  // NOLINTBEGIN(readability-identifier-naming): boost::intrusive_ptr requires these names.
  friend void intrusive_ptr_add_ref(Buffer* buffer) { ++buffer->reference_count_; }
  friend void intrusive_ptr_release(Buffer* buffer) {
    if (--buffer->reference_count_ == 0) Free(buffer);
  }
  // NOLINTEND(readability-identifier-naming)

  uint32_t reference_count_ = 0;
  bool is_pooled_ = false;
  uint16_t padding_size_ = 0;  // Before `bytes_`, in their allocation.
  char* bytes_;
  size_t size_;
  std::optional<uint32_t> cached_crc32c_;
};

using BufferPtr = boost::intrusive_ptr<Buffer>;

// A contiguous part of a Payload: bytes, zeros, or a tag that represents bytes in the simulator.
struct Segment {
  BufferPtr buffer;       // Null for zeros and tags.
  uint64_t tag = 0;       // Identifies one simulated write. 0 for bytes and zeros.
  uint64_t position = 0;  // Offset in `buffer`, or in the content that `tag` represents.
  uint64_t length = 0;

  bool is_zero() const { return !buffer && tag == 0; }
  // Requires `buffer`.
  std::string_view bytes() const { return {buffer->bytes().data() + position, length}; }

  Segment Slice(uint64_t offset, uint64_t slice_length) const {
    return {buffer, tag, is_zero() ? 0 : position + offset, slice_length};
  }
  bool IsContinuedBy(const Segment& next) const {
    return buffer == next.buffer && tag == next.tag &&
           (is_zero() || position + length == next.position);
  }
};

// An immutable byte sequence. Copying, slicing and appending copy no data. Protocol code treats
// volume data as opaque, which lets the simulator substitute tags for it.
class Payload {
 public:
  Payload() = default;
  explicit Payload(Segment segment) { Append(std::move(segment)); }
  Payload(const Payload&) = default;
  // Leaves `other` empty.
  Payload(Payload&& other) noexcept
      : whole_(std::exchange(other.whole_, {})), parts_(std::move(other.parts_)) {}
  Payload& operator=(Payload other) noexcept {
    whole_ = std::move(other.whole_);
    parts_.swap(other.parts_);
    return *this;
  }

  static Payload FromBytes(std::string_view bytes);
  static Payload FromBuffer(BufferPtr buffer, uint64_t offset, uint64_t length) {
    return Payload({.buffer = std::move(buffer), .position = offset, .length = length});
  }
  static Payload FromZeros(uint64_t length) { return Payload({.length = length}); }
  static Payload FromTag(uint64_t tag, uint64_t position, uint64_t length) {
    return Payload({.tag = tag, .position = position, .length = length});
  }

  uint64_t size() const { return whole_.length; }
  bool empty() const { return whole_.length == 0; }
  std::span<const Segment> segments() const {
    if (!parts_.empty()) return {parts_.data(), parts_.size()};
    return {&whole_, empty() ? 0U : 1U};
  }

  void Append(Segment segment) {
    if (segment.length == 0) return;
    if (empty()) {
      whole_ = std::move(segment);
    } else {
      AppendToNonempty(std::move(segment));
    }
  }
  void Append(const Payload& other) {
    for (const Segment& segment : other.segments()) Append(segment);
  }
  // Appends zeros up to the next multiple of `alignment`.
  void PadWithZeros(uint64_t alignment) {
    Append(Segment{.length = (alignment - (size() % alignment)) % alignment});
  }

  bool IsAllZeros() const;

  // Requires offset + length <= size(). Linear in the segment count.
  Payload Slice(uint64_t offset, uint64_t length) const {
    SPINDOWN_CHECK(offset + length <= size());
    return parts_.empty() ? Payload(whole_.Slice(offset, length)) : SliceParts(offset, length);
  }

  // Both require a payload without tags. CopyTo requires destination.size() == size().
  void CopyTo(std::span<char> destination) const;
  std::string ToString() const;

 private:
  using Segments = boost::container::vector<
      Segment, std::allocator<Segment>,
      boost::container::vector_options_t<
          boost::container::stored_size<uint32_t>,
          boost::container::growth_factor<boost::container::growth_factor_100>>>;

  void AppendToNonempty(Segment&& segment);
  Payload SliceParts(uint64_t offset, uint64_t length) const;

  // The only segment. With several segments, only its length is set, and `parts_` holds them.
  Segment whole_;
  Segments parts_;
};

}  // namespace spindown
