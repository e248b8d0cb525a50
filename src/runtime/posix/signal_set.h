#pragma once

#include <initializer_list>
#include <memory>

#include "runtime/posix/event_loop.h"

namespace spindown {

// Catches signals for as long as it exists, and queues them until they are awaited.
class SignalSet {
 public:
  SignalSet(EventLoop& loop, std::initializer_list<int> signal_numbers);
  ~SignalSet();

  // Returns the number of the next signal.
  Task<int> WaitForSignal();

 private:
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace spindown
