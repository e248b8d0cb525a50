#pragma once

#include <sys/uio.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/payload.h"
#include "base/units.h"

namespace spindown {

// Appends descriptions of the contents of `segment`, which must not be a tag, to `vectors`.
template <typename Container>
void AppendIoVectors(const Segment& segment, Container& vectors) {
  static std::array<char, 256 * kKiB> zeros;  // Never written; not const, so that it is in .bss.

  SPINDOWN_CHECK(segment.tag == 0);
  if (segment.buffer) {
    vectors.push_back(iovec{segment.buffer->bytes().data() + segment.position, segment.length});
    return;
  }
  for (uint64_t offset = 0; offset < segment.length; offset += zeros.size()) {
    vectors.push_back(iovec{zeros.data(), std::min(zeros.size(), segment.length - offset)});
  }
}

}  // namespace spindown
