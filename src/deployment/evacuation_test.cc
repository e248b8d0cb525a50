#include "deployment/evacuation.h"

#include <gmock/gmock.h>

#include <vector>

namespace spindown {
namespace {

using testing::ElementsAre;

ApiJson MakeProgress(bool is_complete) {
  return {
      {"is_complete", is_complete}, {"home_count", 0}, {"stream_count", 0}, {"blocked_reason", ""}};
}

class EvacuationTest : public testing::Test, public ApiSession {
 public:
  Task<Result<ApiJson>> Call(ApiRequest request) override {
    requests.push_back(request.method + " " + request.target);
    co_return responses.at(requests.size() - 1);
  }
  Task<> SleepFor(Duration /*duration*/) override { co_return; }
  TimePoint GetTime() const override { return {}; }
  void ReportProgress(const std::string& /*line*/) override {}

 protected:
  EventLoop loop;
  std::vector<Result<ApiJson>> responses;
  std::vector<std::string> requests;
};

TEST_F(EvacuationTest, RemovalOfAnEmptyNodeWaitsForTheLeadersConfirmation) {
  responses = {ApiJson::object(), MakeProgress(false), MakeProgress(true)};
  EXPECT_TRUE(loop.Run(RunNodeRemoval(*this, "n01")));
  EXPECT_THAT(requests,
              ElementsAre("DELETE /v1/nodes/n01?wait=false", "GET /v1/nodes/n01/drain?removal=true",
                          "GET /v1/nodes/n01/drain?removal=true"));
}

TEST_F(EvacuationTest, FailedPollFailsTheCommand) {
  for (const ErrorCode code : {ErrorCode::kConflict, ErrorCode::kNotFound, ErrorCode::kNotLeader}) {
    requests.clear();
    responses = {ApiJson::object(), MakeError(code, "injected error")};
    EXPECT_TRUE(HasError(loop.Run(RunDiskDrain(*this, "n01", 0)), code));
  }
}

}  // namespace
}  // namespace spindown
