#pragma once

// The global allocator of the `spindown` binary: mimalloc behind a small per-thread cache.

namespace spindown {

// Backs further allocations with transparent huge pages, and keeps freed memory in the process.
// That suits a simulation, which accesses gigabytes at random, and a server that transfers
// gigabytes a second. A process that stays within the allocator's first 32 MiB is unaffected.
void EnableHugePages();

}  // namespace spindown
