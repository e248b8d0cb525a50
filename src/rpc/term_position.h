#pragma once

#include <cstdint>

namespace spindown {

// A point in the history of the metadata store. A store that was rolled back to an earlier point
// can reach the same term and revision again, but never with the same `term_id`.
struct TermPosition {
  uint64_t term = 0;
  uint64_t term_id = 0;  // Random.
  int64_t renewal_revision = 0;
  bool operator==(const TermPosition&) const = default;
};

}  // namespace spindown
