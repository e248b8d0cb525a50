#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string_view>

#include "base/random.h"
#include "runtime/clock.h"
#include "runtime/memory_budget.h"
#include "runtime/network.h"
#include "runtime/storage.h"

namespace spindown {

struct RequestProfile;

// Counts executions of rare branches, so that the fault simulation can prove that it reached them.
class Probes {
 public:
  // `name` is a string literal of the form "component.event".
  void RecordHit(std::string_view name) { ++hit_counts_[name]; }
  const std::map<std::string_view, uint64_t>& hit_counts() const { return hit_counts_; }

 private:
  std::map<std::string_view, uint64_t> hit_counts_;
};

// The environment of one process. Protocol and policy code reaches the operating system only
// through it. Nothing here is thread-safe: a component runs on one event loop.
struct Runtime {
  // Unscaled time, for heartbeats, retries and failure detection.
  Clock& clock;
  // Runs cluster.time_scale times faster than `clock`, for hardware delays, meters and policies.
  Clock& model_clock;
  Network& network;
  Storage& storage;
  Random& random;
  Probes& probes;
  RequestProfile& profile;
  std::shared_ptr<MemoryBudget> shared_memory_budget = std::make_shared<MemoryBudget>();
  MemoryBudget& memory = *shared_memory_budget;

  // The result shares everything else with this runtime.
  Runtime WithNetwork(Network& other) const {
    return {clock, model_clock, other, storage, random, probes, profile, shared_memory_budget};
  }
};

}  // namespace spindown
