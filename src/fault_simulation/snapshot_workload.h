#pragma once

#include <deque>
#include <string>
#include <vector>

#include "fault_simulation/client_workload.h"
#include "fault_simulation/retrying_client.h"

namespace spindown::fault_simulation {

// Takes, reads and deletes snapshots of the volumes of the ClientWorkload. A snapshot must never
// change, its changed blocks must omit nothing, and all snapshots of a cut must show one instant
// during their command.
class SnapshotWorkload {
 public:
  SnapshotWorkload(SimulationContext& context, ClientWorkload& workload)
      : context_(context), workload_(workload), client_(context, workload.gateways()) {}

  // Never completes, and may be cancelled.
  Task<> RunLoop();
  Task<> VerifySnapshots();
  // Returns the history of the clients, with the reads that the snapshots stand for.
  std::vector<HistoryOperation> BuildHistory() const;

 private:
  struct Member {
    VolumeId volume = 0;
    SectorValues contents;  // Empty before the first read.
  };
  struct Cut {
    std::string name;
    std::vector<Member> members;
    Duration start_time{};
    Duration end_time{};
    bool must_exist = false;  // Its creation has succeeded, and no deletion has started.
    uint32_t reader_count = 0;
  };

  ExportName GetExportName(const Cut& cut, const Member& member) const;
  Task<> CreateCut();
  // Delays the leader's messages to the manager of `volume` while the clients write, so that
  // consecutive writes fit between the cuts of two volumes.
  Task<> DelayCut(VolumeId volume);
  // Deletes one snapshot of each volume that has many.
  Task<> DeleteSnapshots();
  Task<> VerifyCut(Cut& cut);

  SimulationContext& context_;
  ClientWorkload& workload_;
  RetryingClient client_;
  std::deque<Cut> cuts_;
};

}  // namespace spindown::fault_simulation
