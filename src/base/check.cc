#include "base/check.h"

#include <fmt/core.h>

#include <cstdio>
#include <cstdlib>

namespace spindown {

void FailCheck(const char* condition, std::source_location location) {
  fmt::print(stderr, "{}:{}: check failed: {}\n", location.file_name(), location.line(), condition);
  std::abort();
}

}  // namespace spindown
