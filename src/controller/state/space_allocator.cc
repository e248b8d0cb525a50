#include "controller/state/space_allocator.h"

namespace spindown {

SpaceAllocator::Reservation::~Reservation() {
  for (const VolumeId id : ids_) {
    allocator_.reserved_ids_.erase(id);
    allocator_.changes_.insert(id);
  }
}

RunPlacer SpaceAllocator::Reservation::GetRunPlacer() {
  return [this](const VolumeRecord& volume) {
    ++allocator_.placement_count_;
    return GetPlacer(volume.id).PlaceRuns(volume);
  };
}

void SpaceAllocator::Reservation::ReserveRecord(const VolumeEntry& volume,
                                                const VolumeRecord& record) {
  GetPlacer(volume.id()).SetVolume(record, volume.observation.state);
}

uint64_t SpaceAllocator::Reservation::GetUsedSize(DiskId disk) {
  return GetPlacer(std::nullopt).GetUsedSize(disk);
}

Placer& SpaceAllocator::Reservation::GetPlacer(std::optional<VolumeId> id) {
  if (!std::exchange(is_placer_updated_, true) || !allocator_.changes_.empty()) {
    allocator_.UpdatePlacer();
  }
  if (id && ids_.insert(*id).second) SPINDOWN_CHECK(allocator_.reserved_ids_.insert(*id).second);
  return *allocator_.placer_;
}

void SpaceAllocator::RemovePlacer() {
  SPINDOWN_CHECK(reserved_ids_.empty());
  placer_.reset();
  changes_.clear();
  node_update_count_.reset();
}

void SpaceAllocator::UpdateVolumes() {
  node_update_count_.reset();
  if (placer_ != nullptr && !changes_.empty()) UpdatePlacer();
}

void SpaceAllocator::UpdatePlacer() {
  // It visits every disk, and one plan can start hundreds of reservations.
  const uint64_t change_count = cluster_.changed().set_count();
  if (std::exchange(node_update_count_, change_count) != change_count) {
    placer_->UpdateNodes(cluster_.observation(), plan_);
  }
  for (const VolumeId id : std::exchange(changes_, {})) {
    if (reserved_ids_.contains(id)) continue;
    if (const VolumeEntry* const volume = cluster_.FindVolume(id)) {
      placer_->SetVolume(volume->record(), volume->observation.state);
    } else {
      placer_->EraseVolume(id);
    }
  }
}

}  // namespace spindown
