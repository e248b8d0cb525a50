#pragma once

#include <csignal>
#include <initializer_list>
#include <vector>

#include "runtime/posix/event_loop.h"

namespace spindown {

// Catches signals for as long as it exists, and queues them until they are awaited. A signal
// belongs to at most one set of the process.
class SignalSet {
 public:
  SignalSet(EventLoop& loop, std::initializer_list<int> signal_numbers);
  ~SignalSet();

  // Returns the number of the next signal. One task at a time may wait.
  Task<int> WaitForSignal();

 private:
  EventLoop& loop_;
  std::vector<int> signal_numbers_;
  // A pipe, with one byte for each caught signal.
  FileDescriptor read_end_;
  FileDescriptor write_end_;
};

}  // namespace spindown
