#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/identifiers.h"
#include "runtime/task.h"

namespace spindown {

// Bounds the concurrent spin-ups of one server. It must outlive its tickets.
class SpinUpLimiter {
 public:
  // A request for one spin-up, which counts against the limit from its grant to its destruction.
  class Ticket {
   public:
    // `priority` must outlive the ticket, and may change while it waits.
    Ticket(SpinUpLimiter& limiter, const IoPriority& priority)
        : limiter_(limiter), priority_(priority) {
      limiter_.waiting_.push_back(this);
      limiter_.GrantTickets();
    }
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket() {
      std::erase(limiter_.waiting_, this);
      if (is_granted_) --limiter_.granted_count_;
      limiter_.GrantTickets();
    }

    Task<> WaitUntilGranted() {
      while (!is_granted_) co_await granted_.Wait();
    }

   private:
    friend class SpinUpLimiter;

    SpinUpLimiter& limiter_;
    const IoPriority& priority_;
    bool is_granted_ = false;
    WaitQueue granted_;
  };

  explicit SpinUpLimiter(uint32_t limit) : limit_(limit) {}

  void SetLimit(uint32_t limit) {
    limit_ = limit;
    GrantTickets();
  }

 private:
  // Grants in priority order, and in arrival order within a priority.
  void GrantTickets() {
    for (; granted_count_ < limit_ && !waiting_.empty(); ++granted_count_) {
      const auto next = std::ranges::min_element(
          waiting_, {}, [](const Ticket* ticket) { return ticket->priority_; });
      (*next)->is_granted_ = true;
      (*next)->granted_.NotifyAll();
      waiting_.erase(next);
    }
  }

  uint32_t limit_;
  uint32_t granted_count_ = 0;
  std::vector<Ticket*> waiting_;
};

}  // namespace spindown
