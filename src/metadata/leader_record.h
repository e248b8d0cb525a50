#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "rpc/term_position.h"

namespace spindown {

// Only the leader writes this key, and only its revision matters.
inline constexpr const char* kRenewalKey = "renewal";

// The elected controller, under the key MakeKey<LeaderRecord>(""). Written once for each term.
// Every transaction of a leader compares its revision.
struct LeaderRecord {
  static constexpr std::string_view kKeyPrefix = "leader";
  static constexpr size_t kMaxPastTermCount = 32;

  uint64_t term = 0;
  std::string address;
  std::string api_url;
  uint64_t term_id = 0;
  std::vector<TermPosition> past_terms;  // Where each of the latest terms ended, oldest first.

  // False if the store has lost `position`. `renewal_revision` is that of kRenewalKey.
  bool HasReached(const TermPosition& position, int64_t renewal_revision) const {
    TermPosition end{term, term_id, renewal_revision};
    for (const TermPosition& past : past_terms) {
      if (past.term == position.term) end = past;
    }
    if (position.term != end.term) return position.term < term;
    return position.term_id == end.term_id && position.renewal_revision <= end.renewal_revision;
  }
};

}  // namespace spindown
