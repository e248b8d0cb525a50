#pragma once

#include <functional>

#include "base/config/config.h"
#include "metadata/metadata_store.h"
#include "runtime/clock.h"

namespace spindown {

// Copies the leader's online settings to `config` until it is cancelled, and calls `handle_change`
// after each update. Logs an error for another setting that must be equal and is not.
Task<> FollowClusterSettings(MetadataStore& metadata, Clock& clock, Config& config,
                             std::function<void()> handle_change = {});

}  // namespace spindown
