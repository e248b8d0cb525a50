#include "runtime/posix/resident_memory.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <numeric>

namespace spindown {
namespace {

constexpr Duration kIdleInterval = 500ms;
constexpr Duration kBusyInterval = 20ms;
// This part of the budget absorbs the growth within one interval.
constexpr uint64_t kMarginDivisor = 25;

// Returns 0 without /proc.
uint64_t ReadResidentSize() {
  uint64_t mapped_page_count = 0;
  uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> mapped_page_count >> resident_page_count;
  return resident_page_count * getpagesize();
}

}  // namespace

Task<Result<>> ChargeResidentMemory(Runtime& runtime) {
  MemoryBudget& memory = runtime.memory;
  MemoryCharge excess(memory, MemoryUse::kProcess);
  while (true) {
    const uint64_t resident_size = ReadResidentSize();
    const bool is_busy = resident_size > memory.total_size() / 4;
    const uint64_t size = is_busy ? resident_size + (memory.total_size() / kMarginDivisor) : 0;
    const uint64_t accounted_size =
        std::reduce(memory.sizes().begin(), memory.sizes().end()) - excess.size();
    excess.SetSize(size - std::min(accounted_size, size));
    co_await runtime.clock.SleepFor(is_busy ? kBusyInterval : kIdleInterval);
  }
}

}  // namespace spindown
