#pragma once

#include <cstdint>

#include "runtime/memory_budget.h"
#include "runtime/semaphore.h"

namespace spindown::manager {

// Keeps the data of one volume's cache misses within MemoryUse::kClientReads. A volume can always
// have one read, so it never waits for the disks or the clients of another.
class ReadMemory {
 public:
  // The memory of one read. Its holder must not wait for a read that has no memory yet.
  class Reservation {
   public:
    // Reads with an earlier `issue_time` get their memory first.
    Reservation(ReadMemory& memory, TimePoint issue_time)
        : memory_(memory), issue_time_(issue_time) {}
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation() { Release(); }

    uint64_t size() const { return size_; }

    // Both replace a smaller reservation.
    bool TryReserve(uint64_t size) {
      if (size <= size_) return true;
      Release();
      return memory_.admission_.available() > 0 && TryCharge(size);
    }
    Task<> Reserve(uint64_t size) {
      Release();
      const Semaphore::Permit permit = co_await memory_.admission_.AcquireInOrder(issue_time_);
      while (!TryCharge(size)) co_await memory_.released_.Wait();
    }
    void Release() {
      if (size_ == 0) return;
      memory_.charge_.SubtractSize(std::exchange(size_, 0));
      memory_.released_.NotifyAll();
    }

   private:
    bool TryCharge(uint64_t size) {
      if (memory_.charge_.size() > 0 && !memory_.charge_.CanAddSize(size)) return false;
      size_ = size;
      memory_.charge_.AddSize(size);
      return true;
    }

    ReadMemory& memory_;
    TimePoint issue_time_;
    uint64_t size_ = 0;
  };

  explicit ReadMemory(MemoryBudget& budget) : charge_(budget, MemoryUse::kClientReads) {}

 private:
  MemoryCharge charge_;
  Semaphore admission_{1};
  WaitQueue released_;
};

}  // namespace spindown::manager
