#include "controller/state/volume_locks.h"

#include <algorithm>
#include <utility>

namespace spindown {

VolumeLocks::Guard& VolumeLocks::Guard::operator=(Guard&& other) noexcept {
  std::swap(locks_, other.locks_);
  std::swap(ids_, other.ids_);
  permit_ = std::move(other.permit_);
  return *this;
}

VolumeLocks::Guard::~Guard() {
  if (locks_ == nullptr) return;
  for (const VolumeId id : ids_) locks_->locked_ids_.erase(id);
  locks_->unlocked_.NotifyAll();
}

Task<VolumeLocks::Guard> VolumeLocks::LockVolumes(std::vector<VolumeId> ids) {
  Guard guard;
  guard.permit_ = co_await guards_.Acquire();
  while (std::ranges::any_of(ids, [this](VolumeId id) { return locked_ids_.contains(id); })) {
    co_await unlocked_.Wait();
  }
  locked_ids_.insert(ids.begin(), ids.end());
  guard.locks_ = this;
  guard.ids_ = std::move(ids);
  co_return guard;
}

Task<VolumeLocks::Guard> VolumeLocks::LockAll() {
  Guard guard;
  guard.permit_ = co_await guards_.Acquire(kMaxGuardCount);
  co_return guard;
}

}  // namespace spindown
