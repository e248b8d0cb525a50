#pragma once

#include "node/node.h"

namespace spindown {

// Divides node.memory_size. Call it before the components of the node are created.
void ConfigureMemory(const NodeOptions& options);

}  // namespace spindown
