#pragma once

#include <memory>
#include <string>

#include "runtime/runtime.h"
#include "runtime/virtual/virtual_network.h"
#include "runtime/virtual/virtual_storage.h"
#include "runtime/virtual/virtual_world.h"

namespace spindown {

// The Runtime of one simulated process. To kill the process, destroy the components that use the
// Runtime and then this object. Its peers see their connections reset and then refused.
class VirtualProcess {
 public:
  // `storage` must outlive the process. Without one, the process gets an empty temporary storage.
  VirtualProcess(VirtualWorld& world, std::string address, VirtualStorage* storage = nullptr);
  ~VirtualProcess();

  // Its `model_clock` is its `clock`.
  Runtime& runtime() { return runtime_; }
  VirtualWorld& world() { return world_; }
  VirtualClock& clock() { return clock_; }
  VirtualNetwork& network() { return network_; }
  VirtualStorage& storage() { return storage_; }

  // As SIGSTOP and SIGCONT: timers, messages and I/O completions wait until Resume.
  void Pause() { world_.scheduler().PauseGroup(network_.GetTimerGroup()); }
  void Resume() { world_.scheduler().ResumeGroup(network_.GetTimerGroup()); }

  // Tears the writes in flight, and silences the host until it runs a new process. Kill this
  // process before the next event.
  void CutPower();

 private:
  VirtualWorld& world_;
  VirtualNetwork network_;
  VirtualClock clock_;
  Random random_;
  std::unique_ptr<VirtualStorage> temporary_storage_;
  VirtualStorage& storage_;
  Runtime runtime_;
};

}  // namespace spindown
