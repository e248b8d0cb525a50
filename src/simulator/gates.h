#pragma once

#include <nlohmann/json_fwd.hpp>

#include <string>
#include <vector>

#include "base/config/config.h"

namespace spindown {

// A saving counts only if every gate holds; see "Gates" in docs/evaluation/simulator.md. Returns
// the name of each field of `report` that fails its gate. The flow model is checked for the fields
// that it has.
std::vector<std::string> ListFailedGates(const nlohmann::ordered_json& report,
                                         const Config& config);

// Updates `failed_gates` of `report` for the gate whose limit depends on `baseline`, the report of
// `always-on` on the same requests.
void ApplyBaselineToGates(const nlohmann::ordered_json& baseline, nlohmann::ordered_json& report);

}  // namespace spindown
