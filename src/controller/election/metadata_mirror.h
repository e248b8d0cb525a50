#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "metadata/metadata_store.h"
#include "runtime/clock.h"
#include "runtime/future.h"

namespace spindown {

// A standby's copy of the records that each volume has, so that a new leader reads only their
// latest changes from the store. The copy saves time and never changes a result.
//
// `store` must be a HistoryGuard, and this object must not outlive its history.
class MetadataMirror {
 public:
  MetadataMirror(MetadataStore& store, Clock& clock) : store_(store), clock_(clock) {}

  // Updates the copy after each `interval`. It must be cancelled before the first call of List.
  Task<> FollowStore(Duration interval);
  // Starts the last update of all copies, concurrently. Requires that this controller leads.
  void CompleteCopies();
  // Like MetadataStore::ListModified. A complete list of a copied prefix consumes that copy, and
  // shows the store at a time after the first call of List or CompleteCopies.
  Task<Result<std::vector<KeyValue>>> List(std::string prefix, Revision min_revision);

 private:
  // It has each key of the store whose revision is at most `revision`, and can have deleted keys.
  // A rollback of the store below `revision` ends the history of the HistoryGuard.
  struct Copy {
    std::map<std::string, KeyValue> entries;
    Revision revision = 0;
    std::optional<Future<bool>> is_complete;  // Set by CompleteCopies.
  };

  Task<> CompleteCopy(std::string prefix, Copy& copy, Promise<bool> is_complete);
  Task<Result<>> UpdateCopy(std::string prefix, Copy& copy);

  MetadataStore& store_;
  Clock& clock_;
  std::map<std::string, Copy> copies_;  // By prefix.
  TaskScope completions_;
};

}  // namespace spindown
