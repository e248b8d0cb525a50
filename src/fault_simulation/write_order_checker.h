#pragma once

#include <map>
#include <memory>
#include <vector>

#include "fault_simulation/gateway_host.h"
#include "fault_simulation/simulation_context.h"
#include "workload/history_checker.h"

namespace spindown::fault_simulation {

// Checks that the overlapping writes of a connection take effect in their order of arrival. The
// history checker accepts any order of concurrent writes.
class WriteOrderChecker {
 public:
  explicit WriteOrderChecker(SimulationContext& context) : context_(context) {}

  // `write_id` identifies the write until RecordWriteEnd.
  void RecordWriteStart(size_t write_id, std::shared_ptr<const Session> session,
                        const SessionRequest& request);
  void RecordWriteEnd(size_t write_id, bool has_succeeded);
  void CheckRead(const HistoryOperation& read);

 private:
  struct UnresolvedWrite {
    std::shared_ptr<const Session> session;
    ByteRange range;
    WriteValue value = kZeroValue;
    std::vector<WriteValue> predecessors;  // The unresolved writes that it overlapped at its start.
  };
  struct Replacement {
    ByteRange range;
    Duration end_time{};
  };

  SimulationContext& context_;
  std::map<size_t, UnresolvedWrite> unresolved_writes_;
  std::multimap<WriteValue, Replacement> replacements_;  // By the replaced value.
};

}  // namespace spindown::fault_simulation
