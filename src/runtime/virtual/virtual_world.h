#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <source_location>
#include <string>
#include <type_traits>
#include <utility>
#include <variant>

#include "base/check.h"
#include "base/request_profile.h"
#include "runtime/runtime.h"
#include "runtime/task.h"
#include "runtime/virtual/virtual_fabric.h"
#include "runtime/virtual/virtual_scheduler.h"

namespace spindown {

// Monday, 1 January 2024, 00:00 UTC.
inline constexpr WallTime kVirtualCalendarOrigin =
    std::chrono::sys_days(std::chrono::year(2024) / 1 / 1);

// Virtual time and a virtual network on one thread. Equal seeds and calls give equal executions.
// It must outlive its processes, storages and tasks. Never call a Run method from a coroutine.
class VirtualWorld {
 public:
  explicit VirtualWorld(uint64_t seed = 1, WallTime start_time = kVirtualCalendarOrigin,
                        LinkModel link = {})
      : random_(seed),
        clock_(scheduler_, kWorldTimerGroup, start_time),
        fabric_(scheduler_, random_(), link) {}

  // For hardware and test drivers: no pause affects this clock.
  VirtualClock& clock() { return clock_; }
  VirtualFabric& fabric() { return fabric_; }
  VirtualScheduler& scheduler() { return scheduler_; }
  Random& random() { return random_; }
  // Shared by all processes.
  Probes& probes() { return probes_; }
  // Shared by the successive processes of one host.
  RequestProfile& GetProfile(const std::string& address) { return profiles_[address]; }
  RequestProfile SumProfiles() const;

  void RunFor(Duration duration);
  // Evaluates `condition` after each event. Returns false if it does not hold within `timeout`.
  [[nodiscard]] bool RunUntil(const std::function<bool()>& condition, Duration timeout = 1h);

  // Returns the result of a Task, Future or PendingCall. Aborts if there is none within `timeout`.
  template <typename Awaitable>
  auto RunToCompletion(Awaitable awaitable, Duration timeout = 1h,
                       std::source_location location = std::source_location::current()) {
    using Value = decltype(GetAwaiter(awaitable).await_resume());
    std::optional<std::conditional_t<std::is_void_v<Value>, std::monostate, Value>> result;
    TaskScope scope;
    scope.Spawn(StoreResult(awaitable, result));
    if (!RunUntil([&] { return result.has_value(); }, timeout)) {
      FailCheck("the operation completes within the timeout of RunToCompletion", location);
    }
    if constexpr (!std::is_void_v<Value>) return *std::move(result);
  }

 private:
  template <typename Awaitable>
  static decltype(auto) GetAwaiter(Awaitable& awaitable) {
    if constexpr (requires { awaitable.operator co_await(); }) {
      return awaitable.operator co_await();
    } else {
      return awaitable;
    }
  }

  template <typename Awaitable, typename Value>
  static Task<> StoreResult(Awaitable& awaitable, std::optional<Value>& result) {
    if constexpr (std::is_same_v<Value, std::monostate>) {
      co_await awaitable;
      result.emplace();
    } else {
      result.emplace(co_await awaitable);
    }
  }

  Random random_;
  Probes probes_;
  std::map<std::string, RequestProfile> profiles_;
  VirtualScheduler scheduler_;
  VirtualClock clock_;
  VirtualFabric fabric_;
};

}  // namespace spindown
