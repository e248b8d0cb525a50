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

Task<> StoreResult(Task<Result<>> task, std::optional<Result<>>& result) { result = co_await task; }

}  // namespace

Result<> RunInSession(const ClientOptions& options,
                      const std::function<Task<Result<>>(ApiSession&)>& command) {
  SPINDOWN_ASSIGN_OR_RETURN(const auto client, options.Connect());
  BlockingSession session(*client);
  std::optional<Result<>> result;
  TaskScope scope;
  scope.Spawn(StoreResult(command(session), result));
  SPINDOWN_CHECK(result.has_value());
  return *std::move(result);
}

}  // namespace spindown
