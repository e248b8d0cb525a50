#include "policy/parameters.h"

namespace spindown {

// This file defines nothing else, so that benchmarks/policy_experiment can replace it.
constinit const PolicyParameters kParameters;

}  // namespace spindown
