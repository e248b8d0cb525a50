#pragma once

#include <cstdint>

namespace spindown {

// Returns the physical memory of this host, or the limit of its container if that is lower.
uint64_t GetHostMemorySize();

// Returns the default node.cache_size for `node_count` nodes that share `memory_size` bytes.
uint64_t SelectSharedCacheSize(uint64_t memory_size, uint32_t node_count);

}  // namespace spindown
