#pragma once

#include <cstdint>
#include <string>

#include "rpc/method.h"

namespace spindown {

struct GetLeaderTermResponse {
  uint64_t term = 0;        // The highest that the node knows.
  bool is_relayed = false;  // The node at GetLeaderTermRequest::relay_address has answered.
};

// From a leader that cannot confirm its term in the metadata store, to a node. A node below feature
// level 4 answers with an error.
struct GetLeaderTermRequest {
  static constexpr Method kMethod = Method::kGetLeaderTerm;
  using Response = GetLeaderTermResponse;

  // If set, the node forwards the request to this other node, which the leader cannot reach. An
  // earlier release ignores it.
  std::string relay_address;
};

}  // namespace spindown
