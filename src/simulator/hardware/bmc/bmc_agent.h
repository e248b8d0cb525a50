#pragma once

#include <memory>

#include "runtime/posix/event_loop.h"
#include "simulator/hardware/simulated_disks.h"

namespace spindown {

// The part of the BMC simulator inside a node process. If a simulator started the process, it
// publishes the disk meters. On SIGPWR it tears the writes in progress and kills the process.
class BmcAgent {
 public:
  // Returns the slots that the previous process of this server left off.
  static OffSlots ReadOffSlots();
  // `disks` must outlive the agent.
  static std::unique_ptr<BmcAgent> Start(EventLoop& loop, SimulatedDisks& disks);
  virtual ~BmcAgent() = default;

  // Call it before a deliberate exit, to power the server off. Any other exit counts as a crash.
  virtual void ReportShutdown() = 0;
};

}  // namespace spindown
