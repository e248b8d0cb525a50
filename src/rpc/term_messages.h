#pragma once

#include <cstdint>

#include "rpc/method.h"

namespace spindown {

struct GetLeaderTermResponse {
  uint64_t term = 0;  // The highest that the node knows.
};

// From a leader that cannot confirm its term in the metadata store, to a node. A node below feature
// level 4 answers with an error.
struct GetLeaderTermRequest {
  static constexpr Method kMethod = Method::kGetLeaderTerm;
  using Response = GetLeaderTermResponse;
};

}  // namespace spindown
