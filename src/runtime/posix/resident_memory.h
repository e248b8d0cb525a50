#pragma once

#include "runtime/runtime.h"
#include "runtime/task.h"

namespace spindown {

// Charges the resident memory of this process that Runtime::memory does not account for to
// MemoryUse::kProcess, so that the cache makes room for it. Never completes.
Task<Result<>> ChargeResidentMemory(Runtime& runtime);

}  // namespace spindown
