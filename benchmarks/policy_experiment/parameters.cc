// `policy_experiment` is `spindown` with the PolicyParameters that the environment overrides:
//
//   POLICY_PARAMETERS="schedule.lead_time=300 core.min_core_count=4" policy_experiment simulate ...
//
// Durations are in seconds. This file replaces src/policy/parameters.cc at link time.

#include "policy/parameters.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <cstdlib>
#include <string>

namespace spindown {
namespace {

// Returns false if no parameter has the name `name`.
bool SetParameter(const std::string& name, double value, PolicyParameters& parameters) {
  bool is_found = false;
  const auto visit = [&]<typename Value>(const char* field_name, Value& field) {
    if (name != field_name) return;
    is_found = true;
    if constexpr (std::is_same_v<Value, Duration>) {
      field = std::chrono::round<Duration>(std::chrono::duration<double>(value));
    } else {
      field = static_cast<Value>(value);
    }
  };
#include "parameter_list.inc"
  return is_found;
}

PolicyParameters ReadParameters() noexcept {
  PolicyParameters parameters;
  const char* const overrides = std::getenv("POLICY_PARAMETERS");
  if (overrides == nullptr) return parameters;
  for (const auto assignment : absl::StrSplit(overrides, ' ', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(assignment, '=');
    double value = 0;
    if (!absl::SimpleAtod(parts.second, &value) || !SetParameter(parts.first, value, parameters)) {
      fmt::print(stderr, "POLICY_PARAMETERS: '{}' does not assign a number to a parameter\n",
                 std::string(assignment));
      std::_Exit(2);
    }
  }
  return parameters;
}

}  // namespace

const PolicyParameters kParameters = ReadParameters();

}  // namespace spindown
