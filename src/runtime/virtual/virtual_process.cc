#include "runtime/virtual/virtual_process.h"

#include <utility>

namespace spindown {

VirtualProcess::VirtualProcess(VirtualWorld& world, std::string address, VirtualStorage* storage)
    : world_(world),
      network_(world.fabric(), std::move(address)),
      clock_(world.scheduler(), network_.GetTimerGroup(), world.clock().wall_time_origin()),
      random_(world.random()()),
      temporary_storage_(storage == nullptr ? std::make_unique<VirtualStorage>(world) : nullptr),
      storage_(storage == nullptr ? *temporary_storage_ : *storage),
      runtime_{.clock = clock_,
               .model_clock = clock_,
               .network = network_,
               .storage = storage_,
               .random = random_,
               .probes = world.probes(),
               .profile = world.GetProfile(network_.GetLocalAddress())} {
  storage_.AttachProcess(clock_);
}

VirtualProcess::~VirtualProcess() {
  storage_.DetachProcess();
  Resume();
}

void VirtualProcess::CutPower() {
  world_.fabric().SetPowered(network_.GetLocalAddress(), false);
  storage_.CutPower();
}

}  // namespace spindown
