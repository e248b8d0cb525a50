#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <variant>
#include <vector>

#include "base/units.h"
#include "runtime/future.h"

namespace spindown {

// Maps each range of one volume to its latest write whose outcome is not yet known. A write must
// wait for its own conflicts before it resolves, so it stands for every earlier write of its range.
// The cost of a lookup is therefore independent of how many writes queue on one range.
class UnresolvedWrites {
 public:
  using Resolution = Future<std::monostate>;

  // Registers a write for the lifetime of this object.
  class Entry {
   public:
    Entry(UnresolvedWrites& writes, ByteRange range);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

    // The result of ListConflicts before this write was registered.
    const std::vector<Resolution>& conflicts() const { return conflicts_; }

   private:
    friend class UnresolvedWrites;

    UnresolvedWrites& writes_;
    ByteRange range_;
    std::vector<Resolution> conflicts_;
    Promise<std::monostate> resolved_;
  };

  // Once all of the results are ready, so is every registered write that overlaps `range`.
  std::vector<Resolution> ListConflicts(ByteRange range) const;

 private:
  struct Part {
    uint64_t offset = 0;
    const Entry* write = nullptr;
  };

  void EraseRange(ByteRange range);

  absl::btree_map<uint64_t, Part> parts_;  // Disjoint, and keyed by their exclusive end.
};

}  // namespace spindown
