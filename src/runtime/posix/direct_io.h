#pragma once

#include <cstdint>

#include "base/payload.h"

namespace spindown {

// Sets O_DIRECT on a file, and returns true, if the kernel reports that it accepts single sectors.
bool TryEnableDirectIo(int descriptor);

// Returns a buffer of at least `size` bytes that direct I/O accepts.
BufferPtr AllocateAlignedBuffer(uint64_t size);

// Returns the same bytes in segments that direct I/O accepts, and copies only the unaligned ones.
// Requires whole sectors.
Payload AlignSegments(const Payload& data);

}  // namespace spindown
