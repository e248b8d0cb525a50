#include "metadata/fenced_names.h"

#include <algorithm>

#include "base/checksum.h"

namespace spindown {

void FencedNames::InsertName(std::string_view name, uint64_t fence_token) {
  const uint32_t hash = ComputeCrc32c(name);
  std::erase(name_hashes, hash);
  if (name_hashes.size() >= kMaxCount) name_hashes.erase(name_hashes.begin());
  name_hashes.push_back(hash);
  max_token = std::max(max_token, fence_token);
}

bool FencedNames::ContainsName(std::string_view name) const {
  return std::ranges::count(name_hashes, ComputeCrc32c(name)) > 0;
}

}  // namespace spindown
