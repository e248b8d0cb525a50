#include "cli/blocking_session.h"

#include <thread>

#include "base/check.h"
#include "base/result_macros.h"

namespace spindown {
namespace {

// Blocks the thread instead of suspending, so its tasks need no event loop.
class BlockingSession final : public ApiSession {
 public:
  explicit BlockingSession(ApiClient& client) : client_(client) {}

  Task<Result<ApiJson>> Call(ApiRequest request) override { co_return client_.Call(request); }
  Task<> SleepFor(Duration duration) override {
    std::this_thread::sleep_for(duration);
    co_return;
  }
  TimePoint GetTime() const override { return std::chrono::steady_clock::now(); }
  void ReportProgress(const std::string& line) override { fmt::print(stderr, "{}\n", line); }

 private:
  ApiClient& client_;
};

template <typename T>
Task<> StoreResult(Task<T> task, std::optional<T>& result) {
  result = co_await task;
}

}  // namespace

template <typename T>
Result<T> RunInSession(const ClientOptions& options,
                       const std::type_identity_t<SessionCommand<T>>& command) {
  SPINDOWN_ASSIGN_OR_RETURN(const auto client, options.Connect());
  BlockingSession session(*client);
  std::optional<Result<T>> result;
  TaskScope scope;
  scope.Spawn(StoreResult(command(session), result));
  SPINDOWN_CHECK(result.has_value());
  return *std::move(result);
}

template Result<> RunInSession<void>(const ClientOptions&, const SessionCommand<void>&);
template Result<ApiJson> RunInSession<ApiJson>(const ClientOptions&,
                                               const SessionCommand<ApiJson>&);

}  // namespace spindown
