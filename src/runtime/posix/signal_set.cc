#include "runtime/posix/signal_set.h"

#include <fcntl.h>

#include <array>
#include <atomic>
#include <cerrno>

#include "base/check.h"

namespace spindown {
namespace {

// The write end of the pipe of the set that catches each signal, or 0.
std::array<std::atomic<int>, NSIG> pipes_by_signal;

void WriteSignalNumber(int signal_number) {
  const int previous_errno = errno;
  const auto byte = static_cast<uint8_t>(signal_number);
  if (const int pipe = pipes_by_signal[signal_number]) std::ignore = write(pipe, &byte, 1);
  errno = previous_errno;
}

}  // namespace

SignalSet::SignalSet(EventLoop& loop, std::initializer_list<int> signal_numbers)
    : loop_(loop), signal_numbers_(signal_numbers) {
  std::array<int, 2> ends{};
  SPINDOWN_CHECK(pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) == 0);
  read_end_ = FileDescriptor(ends[0]);
  write_end_ = FileDescriptor(ends[1]);
  for (const int signal_number : signal_numbers_) {
    SPINDOWN_CHECK(pipes_by_signal.at(signal_number).exchange(write_end_.value()) == 0);
    std::signal(signal_number, WriteSignalNumber);
  }
}

SignalSet::~SignalSet() {
  for (const int signal_number : signal_numbers_) {
    std::signal(signal_number, SIG_DFL);
    pipes_by_signal[signal_number] = 0;
  }
}

Task<int> SignalSet::WaitForSignal() {
  uint8_t signal_number = 0;
  while (read(read_end_.value(), &signal_number, 1) != 1) {
    co_await loop_.WaitUntilReadable(read_end_.value());
  }
  co_return signal_number;
}

}  // namespace spindown
