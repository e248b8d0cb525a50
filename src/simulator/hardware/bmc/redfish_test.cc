#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "power/redfish/redfish_client.h"
#include "runtime/virtual/virtual_world.h"
#include "simulator/hardware/bmc/redfish_service.h"
#include "simulator/hardware/testing/fake_server_process.h"

namespace spindown {
namespace {

constexpr const char* kSystemUrl = "http://bmc.invalid/redfish/v1/Systems/n01";
constexpr const char* kResetPath = "/redfish/v1/Systems/n01/Actions/ComputerSystem.Reset";

// Connects the client to the service without a socket.
class RedfishTest : public testing::Test, public HttpClient {
 protected:
  Task<Result<HttpResponse>> Send(std::string /*origin*/, HttpRequest request,
                                  Duration /*timeout*/) override {
    HttpResponse response = HandleRedfishRequest(request, credentials_, systems_);
    if (response.status == 401) ++rejected_count_;
    if (!removed_property_.empty()) {
      auto body = nlohmann::json::parse(response.body);
      body.erase(removed_property_);
      body.merge_patch(patch_);
      response.body = body.dump();
    }
    co_return response;
  }

  unsigned GetStatus(std::string method, std::string target, std::string body = "") {
    const HttpRequest request{std::move(method),
                              std::move(target),
                              {{"authorization", credentials_.FormatAuthorization()}},
                              std::move(body)};
    return HandleRedfishRequest(request, credentials_, systems_).status;
  }
  Result<BmcReading> GetReading() {
    return world_.RunToCompletion(client_->GetReading(kSystemUrl));
  }

  VirtualWorld world_;
  Config config_{.node = {.disk_count = 1}};
  FakeServerProcess process_;
  ServerPowerModel model_{world_.clock(), config_, process_};
  RedfishSystems systems_{{"n01", &model_}};
  BmcCredentials credentials_{.password = "secret"};
  std::string removed_property_;
  nlohmann::json patch_ = nlohmann::json::object();  // Applied together with the removal.
  std::vector<std::string> passwords_ = {"secret"};
  int rejected_count_ = 0;
  std::unique_ptr<BmcClient> client_ = MakeRedfishClient(
      [this](const std::string& /*origin*/) { return BmcAccess{*this, "admin", passwords_}; });
};

TEST_F(RedfishTest, ClientPowersOnAndReadsTheMeters) {
  ASSERT_TRUE(world_.RunToCompletion(client_->ResetSystem(kSystemUrl, ResetType::kOn)));
  EXPECT_EQ(GetReading().value().power_state, BmcPowerState::kPoweringOn);
  world_.RunFor(61s);
  process_.readings = {{DiskState::kSpinningUp, 13, 5, 1}};
  const BmcReading reading = GetReading().value();
  EXPECT_EQ(reading.process_id, 1);
  EXPECT_EQ(reading.watts, 108);
  EXPECT_EQ(reading.disks.at(0).state, DiskState::kSpinningUp);
  EXPECT_DOUBLE_EQ(reading.disks.at(0).joules, (10 * 13) + (50 * 4.6) + 5);
}

TEST_F(RedfishTest, ClientReadsTheChassisOfABmcWithoutTheExtension) {
  removed_property_ = "Oem";
  EXPECT_EQ(GetReading().value().watts, 10);
  EXPECT_TRUE(GetReading().value().has_watts);
  EXPECT_FALSE(GetReading().value().has_joules);
}

TEST_F(RedfishTest, ClientReadsEnvironmentMetricsWithoutThePowerResource) {
  removed_property_ = "Oem";
  patch_ = nlohmann::json::parse(R"({"Power": null, "PowerWatts": {"Reading": 12},
      "EnvironmentMetrics": {"@odata.id": "/redfish/v1/Chassis/n01/Power"}})");
  EXPECT_EQ(GetReading().value().watts, 12);
}

TEST_F(RedfishTest, MissingImplausibleOrSharedWattsAreUnknown) {
  model_.PowerOnImmediately();
  removed_property_ = "Oem";
  for (const char* patch : {R"({"Power": null})", R"({"Power": {"@odata.id": "/missing"}})",
                            R"({"PowerControl": [{"PowerConsumedWatts": null}]})",
                            R"({"PowerControl": [{"PowerConsumedWatts": 0}]})",
                            R"({"Links": {"ComputerSystems": [{}, {}]}})"}) {
    patch_ = nlohmann::json::parse(patch);
    EXPECT_FALSE(GetReading().value().has_watts) << patch;
  }
}

TEST_F(RedfishTest, UuidIsInLowerCaseAndPlaceholdersAreDropped) {
  model_.SetSystemUuid("38947555-7742-3448-3784-8233478238AB");
  EXPECT_EQ(GetReading().value().system_uuid, "38947555-7742-3448-3784-8233478238ab");
  for (const char* uuid :
       {"00000000-0000-0000-0000-000000000000", "FFFFFFFF-FFFF-FFFF-FFFF-FFFFFFFFFFFF", "N/A"}) {
    model_.SetSystemUuid(uuid);
    EXPECT_EQ(GetReading().value().system_uuid, "");
  }
}

TEST_F(RedfishTest, ClientRejectsASystemWithoutAPowerState) {
  removed_property_ = "PowerState";
  EXPECT_TRUE(HasError(GetReading(), ErrorCode::kCorrupt));
}

TEST_F(RedfishTest, PasswordRotationCostsOneRejectedRequestForEachChange) {
  passwords_ = {"new", "secret"};
  for (const char* password : {"secret", "secret", "new", "new"}) {
    credentials_.password = password;
    EXPECT_TRUE(GetReading());
  }
  EXPECT_EQ(rejected_count_, 2);
}

TEST_F(RedfishTest, OnlyTheServiceRootIsPublic) {
  passwords_ = {"secreT"};
  EXPECT_TRUE(HasError(GetReading(), ErrorCode::kPermissionDenied));
  EXPECT_FALSE(world_.RunToCompletion(client_->ResetSystem(kSystemUrl, ResetType::kOn)));
  EXPECT_EQ(model_.power_state(), BmcPowerState::kOff);
  EXPECT_EQ(HandleRedfishRequest({.target = "/redfish/v1/"}, credentials_, systems_).status, 200);
}

TEST_F(RedfishTest, InvalidRequestsChangeNothing) {
  EXPECT_EQ(GetStatus("POST", kResetPath, "{"), 400);
  EXPECT_EQ(GetStatus("POST", kResetPath, R"({"ResetType": 1})"), 400);
  EXPECT_EQ(GetStatus("POST", kResetPath, R"({"ResetType": "Nmi"})"), 400);
  EXPECT_EQ(GetStatus("GET", kResetPath), 405);
  EXPECT_EQ(GetStatus("DELETE", "/redfish/v1/Systems/n01"), 405);
  EXPECT_EQ(GetStatus("GET", "/redfish/v1/Systems/%ff"), 404);
  EXPECT_EQ(model_.power_state(), BmcPowerState::kOff);
}

}  // namespace
}  // namespace spindown
