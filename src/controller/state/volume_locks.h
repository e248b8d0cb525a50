#pragma once

#include <memory>
#include <set>
#include <vector>

#include "base/identifiers.h"
#include "runtime/semaphore.h"

namespace spindown {

// A volume's lock is held from deriving one of its records until that is committed and applied.
// It keeps the volume from being deleted. A task holds one Guard at a time, so none can deadlock.
class VolumeLocks {
 public:
  class [[nodiscard]] Guard {
   public:
    Guard() = default;
    Guard(Guard&& other) noexcept { *this = std::move(other); }
    Guard& operator=(Guard&& other) noexcept;
    ~Guard();

   private:
    friend class VolumeLocks;

    VolumeLocks* locks_ = nullptr;
    std::vector<VolumeId> ids_;
    Semaphore::Permit permit_;
  };

  // Acquires all of `ids` at once. They need not exist. Even an empty list excludes LockAll.
  Task<Guard> LockVolumes(std::vector<VolumeId> ids);
  Task<Guard> LockVolume(VolumeId id) { return LockVolumes({id}); }
  // Excludes every other Guard, and so every placement. Later callers wait for it.
  Task<Guard> LockAll();

 private:
  static constexpr uint64_t kMaxGuardCount = UINT32_MAX;

  Semaphore guards_{kMaxGuardCount};
  std::set<VolumeId> locked_ids_;
  WaitQueue unlocked_;
};

}  // namespace spindown
