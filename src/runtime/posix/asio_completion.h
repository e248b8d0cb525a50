#pragma once

#include <boost/asio/async_result.hpp>

#include <tuple>
#include <utility>

#include "runtime/future.h"

namespace spindown {

// An Asio completion token. The operation returns a Future of the tuple of its handler's arguments,
// so its waiter can be destroyed at any time. The operation must not refer to the waiter's memory.
struct UseFuture {};
inline constexpr UseFuture kUseFuture;

}  // namespace spindown

template <typename... Arguments>
class boost::asio::async_result<spindown::UseFuture, void(Arguments...)> {
 public:
  template <typename Initiation, typename... Parameters>
  static auto initiate(Initiation initiation, spindown::UseFuture /*token*/,
                       Parameters&&... parameters) {
    const spindown::Promise<std::tuple<Arguments...>> promise;
    std::move(initiation)(
        [promise](Arguments... arguments) { promise.SetValue({std::move(arguments)...}); },
        std::forward<Parameters>(parameters)...);
    return promise.GetFuture();
  }
};
