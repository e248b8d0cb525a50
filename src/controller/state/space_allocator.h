#pragma once

#include <memory>
#include <set>

#include "controller/state/cluster_state.h"
#include "policy/placement/placer.h"

namespace spindown {

// Keeps a Placer equal to the committed records plus those that operations are about to commit, so
// that concurrent operations never take the same space.
class SpaceAllocator {
 public:
  // Holds space from a placement until its record is applied or given up. Its owner must hold the
  // locks of the volumes for that long.
  class Reservation {
   public:
    explicit Reservation(SpaceAllocator& allocator) : allocator_(allocator) {}
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation();

    // It must not outlive this object.
    RunPlacer GetRunPlacer();
    // Holds the space of `record`, which is a modified copy of the record of `volume`.
    void ReserveRecord(const VolumeEntry& volume, const VolumeRecord& record);
    // Like ReserveRecord, and counts as a placement.
    void ReserveGrowth(const VolumeEntry& volume, const VolumeRecord& record) {
      ++allocator_.placement_count_;
      ReserveRecord(volume, record);
    }
    // See Placer.
    uint64_t GetUsedSize(DiskId disk);

   private:
    // Brings the placer up to date at the first call, and protects the space of `id`.
    Placer& GetPlacer(std::optional<VolumeId> id);

    SpaceAllocator& allocator_;
    bool is_placer_updated_ = false;
    std::set<VolumeId> ids_;
  };

  SpaceAllocator(ClusterState& cluster, const PowerPlan& plan) : cluster_(cluster), plan_(plan) {}

  // No Reservation may exist from this call until SetPlacer.
  void RemovePlacer();
  // `placer` must have the volumes as of a time after RemovePlacer. Precedes the first Reservation.
  void SetPlacer(std::shared_ptr<Placer> placer) { placer_ = std::move(placer); }
  // Follows each plan. Applies the changes of volumes now, so that the next Reservation has few
  // left.
  void UpdateVolumes();
  // Increases with each call of a RunPlacer.
  uint64_t placement_count() const { return placement_count_; }
  // True while a Reservation holds space that the committed records may lack.
  bool has_reservations() const { return !reserved_ids_.empty(); }

 private:
  void UpdatePlacer();

  ClusterState& cluster_;
  const PowerPlan& plan_;
  VolumeIdSet& changes_ = cluster_.SubscribeToVolumes(VolumeChange::kHomes);
  std::shared_ptr<Placer> placer_;
  std::set<VolumeId> reserved_ids_;
  uint64_t placement_count_ = 0;
  // Trigger::set_count of the cluster when the placer last got the nodes and the current plan.
  std::optional<uint64_t> node_update_count_;
};

}  // namespace spindown
