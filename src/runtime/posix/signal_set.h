#pragma once

#include <initializer_list>
#include <optional>

#include "runtime/posix/event_loop.h"

namespace spindown {

struct SignalPipe;

// Catches signals for as long as it exists, and queues them until they are awaited. Each set that
// lists a signal receives it, on any thread.
class SignalSet {
 public:
  SignalSet(EventLoop& loop, std::initializer_list<int> signal_numbers);
  SignalSet(const SignalSet&) = delete;
  SignalSet& operator=(const SignalSet&) = delete;
  ~SignalSet();

  // Returns the number of the next signal. One task at a time may wait.
  Task<int> WaitForSignal();

 private:
  std::optional<int> TakeSignal() const;

  EventLoop& loop_;
  SignalPipe* pipe_ = nullptr;
};

}  // namespace spindown
