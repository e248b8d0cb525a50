// The client against the variations of standard BMCs. The tests of the BMC simulator cover the
// rest.

#include "power/redfish/redfish_client.h"

#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "runtime/virtual/virtual_world.h"

namespace spindown {
namespace {

using Json = nlohmann::json;

class StandardRedfishTest : public testing::Test, public HttpClient {
 public:
  Task<Result<HttpResponse>> Send(std::string /*origin*/, HttpRequest request,
                                  Duration timeout) override {
    co_await world_.clock().SleepFor(std::min(latency_, timeout));
    if (latency_ > timeout) co_return MakeError(ErrorCode::kTimeout, "no response");
    if (request.method != "POST") co_return HttpResponse{.body = resources_[request.target].dump()};
    last_reset_ = request.target + " " + Json::parse(request.body)["ResetType"].get<std::string>();
    co_return HttpResponse{.status = reset_status_};
  }

 protected:
  static constexpr const char* kUrl = "https://localhost/system";

  Result<> ResetSystem(ResetType type) {
    return world_.RunToCompletion(client_->ResetSystem(kUrl, type));
  }
  Result<BmcReading> GetReading() { return world_.RunToCompletion(client_->GetReading(kUrl)); }

  VirtualWorld world_;
  Json resources_ = Json::parse(R"({
    "/system": {"PowerState": "On", "Links": {"Chassis": [{"@odata.id": "/chassis"}]},
                "Actions": {"#ComputerSystem.Reset": {"target": "/reset"}}},
    "/chassis": {"EnvironmentMetrics": {"@odata.id": "/metrics"}},
    "/metrics": {"PowerWatts": {"Reading": 374}},
    "/power": {"PowerControl": [{"PowerConsumedWatts": null}]},
    "/info": {"Parameters": [{"Name": "ResetType", "AllowableValues": ["PowerCycle"]}]}
  })");
  Json& action_ = resources_["/system"]["Actions"]["#ComputerSystem.Reset"];
  Duration latency_ = 1ms;
  unsigned reset_status_ = 202;
  std::string last_reset_;
  std::unique_ptr<BmcClient> client_ = MakeRedfishClient(
      [this](const std::string& /*origin*/) { return BmcAccess{*this, "admin", {"password"}}; });
};

TEST_F(StandardRedfishTest, SlowBmcAnswersFromTheSecondRequestOn) {
  latency_ = 60s;
  EXPECT_TRUE(HasError(GetReading(), ErrorCode::kTimeout));
  EXPECT_EQ(GetReading().value().watts, 374);
  EXPECT_TRUE(ResetSystem(ResetType::kForceOff));
}

TEST_F(StandardRedfishTest, EnvironmentMetricsReplaceAnEmptyPowerResource) {
  resources_["/chassis"]["Power"]["@odata.id"] = "/power";
  EXPECT_EQ(GetReading().value().watts, 374);
}

TEST_F(StandardRedfishTest, ResetUsesTheTargetAndAnAllowedType) {
  action_["ResetType@Redfish.AllowableValues"] = {"ForceOn", "ForceOff"};
  EXPECT_TRUE(ResetSystem(ResetType::kOn));
  EXPECT_EQ(last_reset_, "/reset ForceOn");
  EXPECT_TRUE(HasError(ResetSystem(ResetType::kGracefulShutdown), ErrorCode::kInvalidArgument));
}

TEST_F(StandardRedfishTest, ActionInfoListsTheAllowedTypes) {
  action_["@Redfish.ActionInfo"] = "/info";
  EXPECT_TRUE(ResetSystem(ResetType::kForceRestart));
  EXPECT_EQ(last_reset_, "/reset PowerCycle");
}

TEST_F(StandardRedfishTest, NoRequestPrecedesTheResetAfterAReading) {
  action_["@Redfish.ActionInfo"] = "/info";
  ASSERT_TRUE(GetReading());
  const TimePoint start_time = world_.clock().GetTime();
  EXPECT_TRUE(ResetSystem(ResetType::kForceRestart));
  EXPECT_EQ(world_.clock().GetTime() - start_time, latency_);
  EXPECT_EQ(last_reset_, "/reset PowerCycle");
}

TEST_F(StandardRedfishTest, RestartOfAServerThatIsOffPowersItOn) {
  resources_["/system"]["PowerState"] = "Off";
  EXPECT_TRUE(ResetSystem(ResetType::kForceRestart));
  EXPECT_EQ(last_reset_, "/reset On");
}

TEST_F(StandardRedfishTest, ConflictSucceedsOnlyIfTheServerHasTheRequestedState) {
  reset_status_ = 409;
  EXPECT_TRUE(ResetSystem(ResetType::kOn));
  EXPECT_TRUE(HasError(ResetSystem(ResetType::kForceOff), ErrorCode::kConflict));
}

}  // namespace
}  // namespace spindown
