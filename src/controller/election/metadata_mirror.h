#pragma once

#include <any>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "metadata/records.h"
#include "runtime/clock.h"
#include "runtime/future.h"

namespace spindown {

// A standby's decoded copy of the records that each volume has, so that a new leader reads and
// decodes only their latest changes. The copy saves time and never changes a result.
//
// `store` must be a HistoryGuard, and this object must not outlive its history.
class MetadataMirror {
 public:
  // By key. Each has a VolumeRecord, an EpochRecord, a HistoryRecord or an ObservedState.
  using Entries = std::map<std::string, Stored<std::any>>;
  // It has each key of the store whose revision is at most `revision`, and until its completion it
  // can have deleted keys. A rollback below `revision` ends the history of the HistoryGuard.
  struct Copy {
    Entries entries;
    Revision revision = 0;
    std::optional<Future<Result<>>> completion;
  };

  MetadataMirror(MetadataStore& store, Clock& clock) : store_(store), clock_(clock) {}

  // Updates the copy after each `interval`. It must be cancelled before CompleteCopies.
  Task<> FollowStore(Duration interval);
  // Starts the last update of all copies, concurrently. Requires that this controller leads.
  void CompleteCopies();
  // Returns the records with the key prefix `prefix`, as of a time after CompleteCopies. A further
  // call lists them again. It waits out an outage. Calls for one prefix must not overlap.
  Task<Result<Copy>> TakeRecords(std::string_view prefix);

  template <typename Value>
  static Stored<Value> TakeValue(Stored<std::any>& entry) {
    return {std::any_cast<Value>(std::exchange(entry.record, {})), entry.revision};
  }

 private:
  void StartCompletion(std::string_view prefix);
  Task<> CompleteCopy(std::string_view prefix, Copy& copy, Promise<Result<>> completion);
  Task<Result<>> UpdateCopy(std::string_view prefix, Copy& copy);
  Task<Result<std::vector<std::string>>> ListShardPrefixes(std::string_view prefix,
                                                           const Copy& copy);
  // Lists and decodes the modified keys of `shards`, which it removes from the back.
  Task<> ReadShards(std::string_view prefix, std::vector<std::string>& shards,
                    Revision min_revision, Result<Entries>& modified);

  MetadataStore& store_;
  Clock& clock_;
  std::map<std::string_view, Copy> copies_;  // By prefix.
  TaskScope completions_;
};

}  // namespace spindown
