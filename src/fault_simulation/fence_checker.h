#pragma once

#include <map>
#include <vector>

#include "fault_simulation/simulation_context.h"
#include "workload/history_checker.h"

namespace spindown::fault_simulation {

// Checks that no write with an earlier token takes effect after `volume fence` has returned.
class FenceChecker {
 public:
  explicit FenceChecker(SimulationContext& context) : context_(context) {}

  // A fence has returned that started when the volume had `old_token`.
  void RecordFence(VolumeId volume, uint64_t old_token);
  void RecordWriteStart(const HistoryOperation& write, uint64_t fence_token);
  void CheckAcknowledgement(const HistoryOperation& write, uint64_t fence_token);
  // A fenced write that `read` observed must have taken effect before its fence returned. Returns
  // reads that state this to the history checker.
  std::vector<HistoryOperation> ListImpliedReads(const HistoryOperation& read) const;

 private:
  struct Fence {
    VolumeId volume = 0;
    uint64_t old_token = 0;
    Duration end_time{};
  };
  struct Write {
    uint64_t fence_token = 0;
    Duration start_time{};
  };

  // Returns the first fence that has invalidated `fence_token`, or null.
  const Fence* FindFence(VolumeId volume, uint64_t fence_token) const;

  SimulationContext& context_;
  std::vector<Fence> fences_;
  std::map<WriteValue, Write> writes_;
};

}  // namespace spindown::fault_simulation
