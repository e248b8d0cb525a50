#pragma once

#include <map>
#include <optional>
#include <string>

#include "fault_simulation/simulation_context.h"

namespace spindown::fault_simulation {

// Small volumes that are created, written once, deleted, and created again under the same names. It
// checks that each new volume reads as zeros, and that the others keep their data. Calls must not
// overlap, and any of them can be cancelled.
class TenantVolumes {
 public:
  struct Tenant {
    VolumeRecord record;
    std::string data;  // Of the first sector. Empty until its write is acknowledged.
  };

  explicit TenantVolumes(SimulationContext& context) : context_(context) {}

  // Deletes the volume with a random name, if there is one, and creates and writes a new one.
  // Returns nothing if a command has failed.
  Task<std::optional<Tenant>> RecreateVolume();
  // Waits until every home of `tenant` has its data, and stops tracking the volume.
  Task<> ReclaimAndRelease(Tenant tenant);
  // Requires that the homes of the released `tenant` become unlisted. Adopts and discards them.
  Task<> RecoverUnlisted(Tenant tenant);
  Task<> VerifyVolumes();

 private:
  // Reads the first sector, or writes it if `data` is not empty. Retries until that succeeds, and
  // returns nothing if the volume does not exist.
  Task<std::optional<std::string>> AccessSector(VolumeRecord record, std::string data);
  Task<> VerifyVolume(Tenant tenant);
  VolumeRecord FindVolume(const std::string& name);

  SimulationContext& context_;
  std::map<std::string, Tenant> tenants_;
  uint32_t write_count_ = 0;
};

}  // namespace spindown::fault_simulation
