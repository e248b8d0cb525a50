#include "deployment/power_commands.h"

#include <gtest/gtest.h>

namespace spindown {
namespace {

// A later request has superseded every request for the cap.
class PowerRestoreTest : public testing::Test, public ApiSession {
 public:
  Task<Result<ApiJson>> Call(ApiRequest request) override {
    if (request.target.starts_with("/v1/power/cap")) {
      co_return MakeError(ErrorCode::kConflict, "the request is ignored");
    }
    has_ended_emergency = request.target.starts_with("/v1/power/emergency");
    co_return ApiJson::object();
  }
  Task<> SleepFor(Duration /*duration*/) override { co_return; }
  TimePoint GetTime() const override { return {}; }
  void ReportProgress(const std::string& /*line*/) override {}

 protected:
  bool has_ended_emergency = false;
};

TEST_F(PowerRestoreTest, SupersededCapRequestDoesNotKeepTheEmergency) {
  EventLoop loop;
  EXPECT_TRUE(HasError(loop.Run(RunPowerRestore(*this, {}, {})), ErrorCode::kConflict));
  EXPECT_TRUE(has_ended_emergency);
}

}  // namespace
}  // namespace spindown
