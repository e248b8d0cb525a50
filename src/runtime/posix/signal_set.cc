#include "runtime/posix/signal_set.h"

#include <fcntl.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <mutex>

#include "base/check.h"

namespace spindown {

// Carries one byte for each caught signal. A handler on another thread can use it at any time, so
// it is reused and never destroyed.
struct SignalPipe {
  std::array<int, 2> ends{};
  std::array<std::atomic<bool>, NSIG> catches{};
  bool is_in_use = false;
  SignalPipe* next = nullptr;
};

namespace {

std::mutex pipes_mutex;  // Guards every change of the list and of its pipes.
std::atomic<SignalPipe*> first_pipe;

// Returns the first pipe that satisfies `predicate`, or null.
template <typename Predicate>
SignalPipe* FindPipe(Predicate predicate) {
  SignalPipe* pipe = first_pipe;
  while (pipe != nullptr && !predicate(*pipe)) pipe = pipe->next;
  return pipe;
}

void WriteSignalNumber(int signal_number) {
  const int previous_errno = errno;
  const auto byte = static_cast<uint8_t>(signal_number);
  for (const SignalPipe* pipe = first_pipe; pipe != nullptr; pipe = pipe->next) {
    if (pipe->catches[signal_number]) std::ignore = write(pipe->ends[1], &byte, 1);
  }
  errno = previous_errno;
}

}  // namespace

SignalSet::SignalSet(EventLoop& loop, std::initializer_list<int> signal_numbers) : loop_(loop) {
  const std::scoped_lock lock(pipes_mutex);
  pipe_ = FindPipe([](const SignalPipe& pipe) { return !pipe.is_in_use; });
  if (pipe_ == nullptr) {
    pipe_ = new SignalPipe{.next = first_pipe};
    SPINDOWN_CHECK(pipe2(pipe_->ends.data(), O_CLOEXEC | O_NONBLOCK) == 0);
    first_pipe = pipe_;
  }
  pipe_->is_in_use = true;
  while (TakeSignal()) {
  }
  for (const int signal_number : signal_numbers) {
    pipe_->catches.at(signal_number) = true;
    std::signal(signal_number, WriteSignalNumber);
  }
}

SignalSet::~SignalSet() {
  const std::scoped_lock lock(pipes_mutex);
  pipe_->is_in_use = false;
  for (int number = 0; number < NSIG; ++number) {
    if (!pipe_->catches[number].exchange(false)) continue;
    const auto catches_signal = [&](const SignalPipe& pipe) { return pipe.catches[number].load(); };
    if (FindPipe(catches_signal) == nullptr) std::signal(number, SIG_DFL);
  }
}

std::optional<int> SignalSet::TakeSignal() const {
  uint8_t signal_number = 0;
  if (read(pipe_->ends[0], &signal_number, 1) != 1) return std::nullopt;
  return signal_number;
}

Task<int> SignalSet::WaitForSignal() {
  for (;; co_await loop_.WaitUntilReadable(pipe_->ends[0])) {
    if (const std::optional<int> signal_number = TakeSignal()) co_return *signal_number;
  }
}

}  // namespace spindown
