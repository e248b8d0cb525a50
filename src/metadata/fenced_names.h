#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace spindown {

// The names of the deleted volumes that had a fence token. A fenced client can still retry its
// export name, so a later volume of such a name starts with a token above `max_token`.
struct FencedNames {
  static constexpr size_t kMaxCount = 16384;

  std::vector<uint32_t> name_hashes;  // CRC32C, oldest first. A collision only adds a token.
  uint64_t max_token = 0;

  // Drops the oldest name beyond kMaxCount.
  void InsertName(std::string_view name, uint64_t fence_token);
  bool ContainsName(std::string_view name) const;
};

}  // namespace spindown
