#include "runtime/posix/signal_set.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>

#include "runtime/posix/asio_completion.h"

namespace spindown {

struct SignalSet::State {
  explicit State(EventLoop& loop) : signals(loop.io_context()) {}

  boost::asio::signal_set signals;
  // Outlives a cancelled wait, so that its signal goes to the next one.
  std::optional<Future<std::tuple<boost::system::error_code, int>>> next_signal;
};

SignalSet::SignalSet(EventLoop& loop, std::initializer_list<int> signal_numbers)
    : state_(std::make_unique<State>(loop)) {
  for (const int signal_number : signal_numbers) state_->signals.add(signal_number);
}

SignalSet::~SignalSet() = default;

Task<int> SignalSet::WaitForSignal() {
  if (!state_->next_signal) state_->next_signal = state_->signals.async_wait(kUseFuture);
  const auto next_signal = *state_->next_signal;
  const auto [error, signal_number] = co_await next_signal;
  state_->next_signal.reset();
  co_return signal_number;
}

}  // namespace spindown
