#pragma once

#include <deque>
#include <string>

#include "controller/event.h"
#include "controller/operations.h"
#include "policy/power_policy.h"
#include "runtime/future.h"

namespace spindown {

// One term of the elected controller.
//
// An operation starts immediately, and any number can run concurrently. Its future may be dropped,
// and may outlive the Leader: it then fails with kNotLeader. After kNotLeader, kUnavailable or
// kTimeout, the operation may have taken effect.
class Leader {
 public:
  // Completes when the volume serves requests.
  Future<Result<VolumeId>> CreateVolume(VolumeSpecification specification);
  Future<Result<>> UpdateVolume(VolumeId volume, VolumeUpdate update);
  Future<Result<>> DeleteVolume(VolumeId volume);
  Future<Result<>> SetVolumeSleeping(VolumeId volume, bool should_sleep);

  Future<Result<NodeId>> AllocateNodeId();
  Future<Result<>> ApplyNodeAction(NodeId node, NodeAction action);
  Future<Result<>> SetDiskRetired(DiskId disk, bool is_retired);

  // Completes when the cap is met or cannot be approached further. The cap stays in both cases.
  Future<Result<CapOutcome>> SetCap(CapRequest request);
  // Clears the cap and ends an emergency. Does not wait for boots.
  Future<Result<>> RestorePower();
  // Completes when every server is off, or at `deadline` (model time from now).
  Future<Result<ShutdownOutcome>> StartEmergency(Duration deadline);
  // Stops writes and seals every stream. Writes resume after a minute or in the next term.
  Future<Result<ShutdownOutcome>> Quiesce();
  Future<Result<>> SetPolicy(std::string name);
  // Sets ClusterObservation::should_reclaim_all for the rest of this term.
  void SetReclaimAll(bool should_reclaim_all);

  // Collects new node reports and meter readings for at most 0.5 s. Wakes no disk.
  Future<Result<>> RefreshReports();
  const ClusterObservation& observation() const;
  const PowerPlan& plan() const;
  const std::deque<Event>& events() const;
};

}  // namespace spindown
