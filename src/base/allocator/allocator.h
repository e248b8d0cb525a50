#pragma once

// The global allocator of the `spindown` binary: mimalloc behind a small per-thread cache.

namespace spindown {

// Backs further allocations with transparent huge pages, and keeps freed memory in the process.
// That suits a simulation, which accesses gigabytes at random, but not an idle node.
void EnableHugePages();

}  // namespace spindown
