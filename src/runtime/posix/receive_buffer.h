#pragma once

#include <array>

#include "base/payload.h"
#include "base/units.h"

namespace spindown {

inline constexpr size_t kReceiveBufferSize = 256 * kKiB;

// Returns a buffer of kReceiveBufferSize, to which no Payload may refer. The streams of a thread
// reuse two of them, for plaintext and ciphertext, which keeps both in the processor's cache.
inline BufferPtr AcquireReceiveBuffer() {
  thread_local std::array<BufferPtr, 2> buffers;
  for (BufferPtr& buffer : buffers) {
    if (!buffer) buffer = Buffer::Allocate(kReceiveBufferSize);
    if (!buffer->is_shared()) return buffer;
  }
  // Streams that have stopped reading hold both.
  buffers = {Buffer::Allocate(kReceiveBufferSize), nullptr};
  return buffers[0];
}

}  // namespace spindown
