#include "simulator/memory_account.h"

#include <nlohmann/json.hpp>

#include "base/text.h"

namespace spindown {

MemoryAccount::MemoryAccount(SimulatedCluster& cluster) : cluster_(cluster) {
  cluster.AddProcessEndObserver(
      [this](SimulatedServer& server, ProcessEndCause /*cause*/) { AddProcess(server); });
}

nlohmann::ordered_json MemoryAccount::BuildReport() {
  for (SimulatedServer& server : cluster_.servers()) {
    if (server.is_running()) AddProcess(server);
  }
  nlohmann::ordered_json report = {{"max_node_memory_bytes", peak_size_}};
  for (size_t index = 0; index < kMemoryUseCount; ++index) {
    const std::string use(FormatEnum(static_cast<MemoryUse>(index)));
    report["max_node_memory_by_use"][use] = peak_sizes_[index];
  }
  return report;
}

void MemoryAccount::AddProcess(SimulatedServer& server) {
  const MemoryBudget& memory = server.GetProcess().runtime().memory;
  peak_size_ = std::max(peak_size_, memory.peak_size());
  std::ranges::transform(peak_sizes_, memory.peak_sizes(), peak_sizes_.begin(), std::ranges::max);
}

}  // namespace spindown
