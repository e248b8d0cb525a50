#pragma once

// The global allocator of the `spindown` binary: mimalloc behind a small per-thread cache.

#include <cstddef>

namespace spindown {

// Backs further allocations with transparent huge pages, and keeps freed memory in the process.
// That suits a simulation, which accesses gigabytes at random.
void EnableHugePages();

// Calls EnableHugePages, and has a HeapPrefaulter serve up to `size` bytes of the calling thread's
// heap. A process that stays within the allocator's first 32 MiB is unaffected. Call at most once.
void EnableHeapPrefaulting(size_t size);

}  // namespace spindown
