#pragma once

// Memory for long-lived blocks that are freed in any order, such as those of a cache. In the heap
// they would leave holes that stay resident and that no other size can use. A surplus of free
// blocks is returned to the operating system instead. Each thread has its own pool.

#include <cstddef>

namespace spindown {

// `size` is a power of two, from 4 KiB to 1 MiB. The block is aligned to 4 KiB.
char* AllocatePooledBlock(size_t size);
void FreePooledBlock(char* block, size_t size);

}  // namespace spindown
