#pragma once

#include <nlohmann/json_fwd.hpp>

namespace spindown {

// States in plain words what a run saved, and whether its target and its other gates held. Returns
// an array of objects with `label`, `value`, `detail` and `is_failure`.
nlohmann::ordered_json BuildVerdict(const nlohmann::ordered_json& report);

}  // namespace spindown
