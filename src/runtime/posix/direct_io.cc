#include "runtime/posix/direct_io.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/units.h"

namespace spindown {
namespace {

bool IsAligned(const Segment& segment) {
  return segment.buffer && segment.length % kSectorSize == 0 &&
         reinterpret_cast<uintptr_t>(&segment.bytes().front()) % Buffer::kAlignment == 0;
}

}  // namespace

bool TryEnableDirectIo(int descriptor) {
  struct statx status{};
  return statx(descriptor, "", AT_EMPTY_PATH, STATX_DIOALIGN, &status) == 0 &&
         status.stx_dio_offset_align == kSectorSize &&
         status.stx_dio_mem_align <= Buffer::kAlignment &&
         fcntl(descriptor, F_SETFL, O_DIRECT) == 0;
}

BufferPtr AllocateAlignedBuffer(uint64_t size) {
  return Buffer::Allocate(std::max(size, Buffer::kMinAlignedSize));
}

Payload AlignSegments(const Payload& data) {
  Payload aligned;
  Payload unaligned;
  for (const Segment& segment : data.segments()) {
    if (unaligned.empty() && IsAligned(segment)) {
      aligned.Append(segment);
      continue;
    }
    unaligned.Append(segment);
    const uint64_t size = unaligned.size();
    if (size % kSectorSize != 0) continue;
    BufferPtr buffer = AllocateAlignedBuffer(size);
    std::exchange(unaligned, {}).CopyTo(buffer->bytes().first(size));
    aligned.Append({.buffer = std::move(buffer), .length = size});
  }
  SPINDOWN_CHECK(unaligned.empty());
  return aligned;
}

}  // namespace spindown
