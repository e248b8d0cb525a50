#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace spindown {

// The elected controller, under the key MakeKey<LeaderRecord>(""). Written once for each term.
// Every transaction of a leader compares its revision.
struct LeaderRecord {
  static constexpr std::string_view kKeyPrefix = "leader";

  uint64_t term = 0;
  std::string address;
  std::string api_url;
};

}  // namespace spindown
