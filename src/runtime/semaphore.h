#pragma once

#include <boost/intrusive/set.hpp>

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/units.h"
#include "runtime/task.h"

namespace spindown {

// Bounds a count of operations or bytes on one event loop. It must outlive its permits.
class Semaphore {
 public:
  // Releases its units on destruction.
  class [[nodiscard]] Permit {
   public:
    Permit() = default;
    Permit(Semaphore& semaphore, uint64_t count) : semaphore_(&semaphore), count_(count) {}
    Permit(Permit&& other) noexcept { *this = std::move(other); }
    Permit& operator=(Permit&& other) noexcept {
      std::swap(semaphore_, other.semaphore_);
      std::swap(count_, other.count_);
      return *this;
    }
    ~Permit() {
      if (semaphore_ != nullptr) semaphore_->Release(count_);
    }

   private:
    Semaphore* semaphore_ = nullptr;
    uint64_t count_ = 0;
  };

  class [[nodiscard]] Awaiter : public Waiter,
                                public boost::intrusive::set_base_hook<
                                    boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    Awaiter(Semaphore& semaphore, uint64_t count, TimePoint issue_time)
        : semaphore_(&semaphore), count_(count), issue_time_(issue_time) {}

    bool operator<(const Awaiter& other) const { return issue_time_ < other.issue_time_; }

    bool await_ready() { return semaphore_->waiters_.empty() && TryAcquire(); }
    void await_suspend(std::coroutine_handle<> suspended) {
      coroutine = suspended;
      semaphore_->waiters_.insert(*this);
    }
    Permit await_resume() { return std::move(permit_); }

    bool TryAcquire() {
      if (semaphore_->available_ < count_) return false;
      semaphore_->available_ -= count_;
      permit_ = Permit(*semaphore_, count_);
      return true;
    }

   private:
    Semaphore* semaphore_;
    uint64_t count_;
    TimePoint issue_time_;
    Permit permit_;
  };

  explicit Semaphore(uint64_t capacity) : capacity_(capacity), available_(capacity) {}

  // Grants permits in FIFO order. A `count` above the capacity takes the whole capacity.
  Awaiter Acquire(uint64_t count = 1) {
    return {*this, std::min(count, capacity_), TimePoint::max()};
  }
  // Precedes the waiters with a later `issue_time`, and those of Acquire.
  Awaiter AcquireInOrder(TimePoint issue_time) { return {*this, 1, issue_time}; }
  uint64_t available() const { return available_; }

 private:
  void Release(uint64_t count) {
    available_ += count;
    while (!waiters_.empty() && waiters_.begin()->TryAcquire()) {
      MakeReady(*waiters_.begin());
      waiters_.erase(waiters_.begin());
    }
  }

  uint64_t capacity_;
  uint64_t available_;
  boost::intrusive::multiset<Awaiter, boost::intrusive::constant_time_size<false>> waiters_;
};

}  // namespace spindown
