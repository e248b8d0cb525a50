#pragma once

#include "base/prefetch.h"

namespace spindown {

// Requires contiguous elements.
template <typename Range>
void PrefetchElements(const Range& range) {
  if (!range.empty()) PrefetchBytes(&*range.begin(), range.size() * sizeof(*range.begin()));
}

}  // namespace spindown
