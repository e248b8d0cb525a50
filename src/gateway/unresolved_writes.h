#pragma once

#include <absl/container/btree_map.h>

#include <coroutine>
#include <cstdint>
#include <variant>
#include <vector>

#include "base/units.h"
#include "gateway/auto_unlink_list.h"
#include "runtime/future.h"

namespace spindown {

struct SentWrite;

// Maps each range of one volume to its latest write whose outcome is not yet known. A write must
// wait for its own conflicts before it resolves, so it stands for every earlier write of its range.
// The cost of a lookup is therefore independent of how many writes queue on one range.
class UnresolvedWrites {
 public:
  class Entry;
  struct Resolution {
    bool is_ready() const { return resolved.is_ready(); }

    Future<std::monostate> resolved;
    Entry* write = nullptr;  // Valid unless is_ready().
  };
  enum class Access : uint8_t { kRead, kWrite };

  // Registers a request for the lifetime of this object. Nothing waits for a read.
  class Entry : public AutoUnlinkHook {
   public:
    Entry(UnresolvedWrites& writes, ByteRange range, Access access = Access::kWrite);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

    // Once all of these are ready, so is every earlier write that overlaps the request.
    const std::vector<Resolution>& conflicts() const { return conflicts_; }
    bool HasConflict();
    // Resumes when the last conflict is resolved or sent. Requires HasConflict(), which the caller
    // must then check again.
    auto WaitForConflict() {
      struct Awaiter : std::suspend_always {
        Entry* entry;
        void await_suspend(std::coroutine_handle<> coroutine) const {
          entry->waiter_.coroutine = coroutine;
          entry->conflicts_.back().write->changed_.AddWaiter(entry->waiter_);
        }
      };
      return Awaiter{{}, this};
    }
    // Set while a later write can be sent without waiting for this one; see Attachment.
    SentWrite* sent_write() const { return sent_write_; }
    void SetSentWrite(SentWrite* write) {
      sent_write_ = write;
      if (write != nullptr) changed_.NotifyAll();
    }
    // Declares that the write will never be sent; see RemoveDroppedWrites.
    void MarkDropped() { writes_.has_dropped_writes_ = is_dropped_ = true; }

   private:
    friend class UnresolvedWrites;

    UnresolvedWrites& writes_;
    ByteRange range_;
    Access access_;
    bool is_dropped_ = false;
    std::vector<Resolution> conflicts_;
    Promise<std::monostate> resolved_;
    SentWrite* sent_write_ = nullptr;
    WaitQueue changed_;
    Waiter waiter_;
  };

  // Once all of the results are ready, so is every registered write that overlaps `range`.
  std::vector<Resolution> ListConflicts(ByteRange range) const;
  // Recomputes all conflicts without the dropped writes, which then have none. Takes linear time.
  void RemoveDroppedWrites();

 private:
  struct Part {
    uint64_t offset = 0;
    Entry* write = nullptr;
  };

  void RegisterEntry(Entry& entry);
  void EraseRange(ByteRange range);

  absl::btree_map<uint64_t, Part> parts_;  // Disjoint, and keyed by their exclusive end.
  AutoUnlinkList<Entry> entries_;          // Oldest first.
  bool has_dropped_writes_ = false;
};

}  // namespace spindown
