#pragma once

#include <nlohmann/json_fwd.hpp>

#include "base/request_profile.h"

namespace spindown {

// Returns the fields `latency_by_phase` and `reads_by_source` of `simulate --json`.
nlohmann::ordered_json ConvertToJson(const RequestProfile& profile);

}  // namespace spindown
