#pragma once

#include <string_view>

#include "base/identifiers.h"

namespace spindown {

// Only in a node's own journal, keyed by its ID, and durable before the node commits that boot. A
// journal is therefore known to be current even if the node stopped right after that commit.
struct BootIntentRecord {
  static constexpr std::string_view kKeyPrefix = "boot-intents/";

  BootId boot_id = 0;
};

}  // namespace spindown
