#pragma once

#include <boost/intrusive/set.hpp>

#include <cstdint>

#include "base/units.h"
#include "runtime/wait_queue.h"

namespace spindown {

// The writes of one volume whose outcome is not yet known, indexed by offset.
class UnresolvedWrites {
 public:
  // Registers a write for the lifetime of this object.
  class Entry : public boost::intrusive::set_base_hook<> {
   public:
    Entry(UnresolvedWrites& writes, ByteRange range);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

    uint64_t sequence() const { return sequence_; }

   private:
    friend class UnresolvedWrites;

    UnresolvedWrites& writes_;
    ByteRange range_;
    uint64_t sequence_;
    WaitQueue resolved_;
  };

  // Greater than the sequence of every write registered so far.
  uint64_t next_sequence() const { return next_sequence_; }

  // Finds the latest write below `sequence` that overlaps `range`, and returns the queue that its
  // resolution notifies. Returns null if there is none.
  WaitQueue* FindConflict(ByteRange range, uint64_t sequence);

 private:
  struct OffsetOfEntry {
    using type = uint64_t;
    uint64_t operator()(const Entry& entry) const { return entry.range_.offset; }
  };

  boost::intrusive::multiset<Entry, boost::intrusive::key_of_value<OffsetOfEntry>> entries_;
  uint64_t max_length_ = 0;  // Over the writes since `entries_` was last empty.
  uint64_t next_sequence_ = 0;
};

}  // namespace spindown
