#pragma once

#include <cstddef>
#include <string_view>

#include "metadata/schema.h"

namespace spindown::fault_simulation {

// Compares two stored states of a run, sector by sector. Returns the invariant of "Homes hold
// ranges" in docs/design/protocol.md that the change violates, or an empty string. A sector may end
// with `min_holder_count` holders.
std::string_view FindHolderViolation(const RunState& previous, const RunState& current,
                                     size_t min_holder_count);

}  // namespace spindown::fault_simulation
