#include "controller/api/api_server.h"

#include <absl/strings/ascii.h>

#include "controller/api/route.h"
#include "controller/membership/gateway_heartbeat.h"
#include "controller/testing/controller_fixture.h"

namespace spindown {
namespace {

using testing::HasSubstr;

class ApiTest : public ControllerFixture {
 protected:
  HttpResponse SendTo(Controller& controller, HttpRequest request, const std::string& token) {
    const EtcdHealth etcd_health;
    ApiHandler handler(controller, etcd_health,
                       {.administrator = {"admin"}, .power = {"solar"}, .read_only = {"view"}});
    request.headers["authorization"] = "Bearer " + token;
    return Await(handler.HandleRequest(std::move(request)));
  }
  HttpResponse SendRequest(const std::string& method, const std::string& target,
                           const std::string& body = "", const std::string& token = "admin") {
    return SendTo(GetLeaderProcess().controller, {method, target, {}, body}, token);
  }
  nlohmann::json GetJson(const std::string& target) {
    return nlohmann::json::parse(SendRequest("GET", target).body);
  }
};

TEST_F(ApiTest, ResumedLeaderAnswersNoRequestFromItsCache) {
  ControllerProcess& old_leader = GetLeaderProcess();
  old_leader.process.Pause();
  world.RunFor(10s);
  EXPECT_EQ(GetJson("/v1/health")["term"], 2);
  EXPECT_EQ(GetJson("/v1/health")["is_term_confirmed"], true);
  world.fabric().Partition(old_leader.process.network().GetLocalAddress(),
                           MemoryMetadataServer::kAddress);
  old_leader.process.Resume();
  EXPECT_THAT(SendTo(old_leader.controller, {.target = "/v1/health"}, "").body,
              HasSubstr(R"("is_term_confirmed":false)"));
  EXPECT_EQ(SendTo(old_leader.controller, {.target = "/v1/nodes?cached=true"}, "view").status, 503);
}

TEST_F(ApiTest, RolesAreEnforced) {
  for (const char* token : {"", "vie", "view ", "wrong"}) {
    EXPECT_EQ(SendRequest("GET", "/v1/status", "", token).status, 401) << token;
  }
  EXPECT_EQ(SendRequest("GET", "/v1/health", "", "").status, 200);
  EXPECT_EQ(SendRequest("GET", "/v1/status", "", "view").status, 200);
  EXPECT_EQ(SendRequest("DELETE", "/v1/power/cap", "", "solar").status, 200);
  for (const Route& route : GetAllRoutes()) {
    if (route.method == "GET") continue;
    std::string target(route.path);
    std::erase_if(target, [](char character) { return character == '{' || character == '}'; });
    const char* const token = route.path.starts_with("/v1/power/") ? "view" : "solar";
    EXPECT_EQ(SendRequest(std::string(route.method), target, "", token).status, 403) << route.path;
  }
}

TEST_F(ApiTest, StandbyRedirectsButServesItsOwnMetrics) {
  Controller& standby = controllers[controllers[0]->controller.leader() ? 1 : 0]->controller;
  const HttpResponse response = SendTo(standby, {.target = "/v1/events?limit=1"}, "view");
  EXPECT_EQ(response.status, 307);
  EXPECT_EQ(response.headers.at("location"),
            GetLeaderProcess().controller.api_url() + "/v1/events?limit=1");
  EXPECT_THAT(SendTo(standby, {.target = "/metrics"}, "view").body, HasSubstr("is_leader 0"));
}

TEST_F(ApiTest, InvalidBodiesNameTheCause) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"{", "not a JSON object"},
      {R"({"name": "a"})", "size_bytes is required"},
      {R"({"name": "a", "size_bytes": -512})", "invalid field size_bytes"},
      {R"({"name": [[]], "size_bytes": 512})", "expected a string, not an array"},
      {R"({"name": "a", "size_bytes": 512, "replicas": 4294967298})", "invalid field replicas"},
      {R"({"name": "a", "size_bytes": 512, "class": "fast"})", "invalid field class"},
      {R"({"name": "a", "size_bytes": 512, "colour": 1})", "unknown field"}};
  for (const auto& [body, expected_message] : cases) {
    const HttpResponse response = SendRequest("POST", "/v1/volumes", body);
    EXPECT_EQ(response.status, 400) << body;
    EXPECT_THAT(response.body, HasSubstr(expected_message));
  }
}

TEST_F(ApiTest, InvalidCapsAndQueriesAreRejected) {
  for (const char* body : {"{}", R"({"shed_percent": 0})", R"({"shed_percent": 101})",
                           R"({"max_watts": -1})", R"({"shed_percent": 30, "max_machines": 3})",
                           R"({"shed_percent": 30, "expires_in_seconds": 1e300})"}) {
    EXPECT_EQ(SendRequest("PUT", "/v1/power/cap", body).status, 400) << body;
  }
  for (const char* target :
       {"/v1/events?limit=x", "/v1/power/report?from=2024-02-30",
        "/v1/power/report?from=2024-02-02&to=2024-02-01", "/v1/status?cached=1"}) {
    EXPECT_EQ(SendRequest("GET", target).status, 400) << target;
  }
}

TEST_F(ApiTest, UnknownResourcesAndMethodsAreDistinguished) {
  for (const char* target :
       {"/v2", "/v1/volumes/", "/v1/volumes/%FF", "/v1/nodes/n99", "/v1/nodes/x"}) {
    EXPECT_EQ(SendRequest("GET", target).status, 404) << target;
  }
  EXPECT_EQ(SendRequest("PUT", "/v1/nodes/n01/disks/2/replacement").status, 404);
  EXPECT_EQ(SendRequest("PUT", "/v1/volumes").headers.at("allow"), "GET, POST");
}

TEST_F(ApiTest, GatewaysWithTheSameAddressHaveSeparateEntries) {
  VirtualProcess process(world, "gateway:1");
  MemoryMetadataStore store(metadata, process);
  std::map<std::string, TaskScope> heartbeats;
  for (const char* const name : {"h1", "h2"}) {
    heartbeats[name].Spawn(
        SendGatewayHeartbeats(process.runtime(), store,
                              {.nbd_address = "127.0.0.1:10809", .process_id = 42, .name = name}));
  }
  world.RunFor(10s);
  heartbeats.erase("h1");
  world.RunFor(10s);
  const nlohmann::json gateways = GetJson("/v1/status")["gateways"];
  EXPECT_TRUE(gateways.at(0).at("pid").is_null());
  EXPECT_EQ(gateways.at(1).at("pid"), 42);
}

Task<> ReplaceCertificates(Clock& clock, ApiHandler& handler, std::string host) {
  for (;; co_await clock.SleepFor(10us)) {
    handler.SetCertificates({{.host = host}});
    host = "replacement";
  }
}

TEST_F(ApiTest, StatusKeepsItsCertificatesWhileItWaitsForReports) {
  const EtcdHealth etcd_health;
  ApiHandler handler(GetLeaderProcess().controller, etcd_health, {.read_only = {"view"}});
  const std::string host(100, 'h');
  TaskScope refresher;
  refresher.Spawn(ReplaceCertificates(world.clock(), handler, host));
  const HttpResponse response = Await(handler.HandleRequest(
      {.target = "/v1/status", .headers = {{"authorization", "Bearer view"}}}));
  EXPECT_THAT(response.body, HasSubstr(host));
}

TEST_F(ApiTest, UriAvoidsAGatewayOnLoopback) {
  VirtualProcess process(world, "gateway:1");
  MemoryMetadataStore store(metadata, process);
  TaskScope heartbeats;
  for (const char* const address : {"127.0.0.1:10809", "m1:10809"}) {
    heartbeats.Spawn(
        SendGatewayHeartbeats(process.runtime(), store, {.nbd_address = address, .name = address}));
  }
  CreateVolume();
  EXPECT_EQ(GetJson("/v1/status")["volumes"][0]["nbd_uri"], "nbd://m1:10809/share");
}

TEST_F(ApiTest, StatusFollowsProcesses) {
  VirtualProcess gateway(world, "gateway:1");
  MemoryMetadataStore store(metadata, gateway);
  TaskScope heartbeats;
  heartbeats.Spawn(
      SendGatewayHeartbeats(gateway.runtime(), store,
                            {.nbd_address = "127.0.0.1:10809", .process_id = 42, .name = "h1"}));
  CreateVolume();
  nlohmann::json status = GetJson("/v1/status");
  EXPECT_EQ(status["gateways"][0]["pid"], 42);
  EXPECT_EQ(status["nodes"][4]["pid"], 5);

  heartbeats.CancelAll();
  script.off_nodes = {5};
  ASSERT_TRUE(WaitForNodeState(5, NodePowerState::kOff, 10s));
  EXPECT_EQ(GetJson("/v1/nodes/n05")["power_state"], "draining");
  world.RunFor(10s);
  status = GetJson("/v1/status");
  EXPECT_TRUE(status["gateways"][0]["pid"].is_null());
  EXPECT_EQ(status["volumes"][0]["nbd_uri"], "nbd://127.0.0.1:10809/share");
  EXPECT_TRUE(status["nodes"][4]["pid"].is_null());
  EXPECT_EQ(status["nodes"][4]["power_state"], "off");
  EXPECT_EQ(status["nodes"][4]["disks"][1]["state"], "off");
}

TEST_F(ApiTest, StatusDoesNotWaitForSilentNodeOrBmc) {
  GetServer(4).process().Pause();
  GetServer(5).is_bmc_silent = true;
  const TimePoint start_time = world.clock().GetTime();
  EXPECT_EQ(GetJson("/v1/status")["nodes"].size(), kNodeCount);
  EXPECT_LE(world.clock().GetTime() - start_time, 500ms);
}

TEST_F(ApiTest, EventsArePaginated) {
  for (const char* name : {"a", "b", "c"}) CreateVolume(name);
  const nlohmann::json newest = GetJson("/v1/events?limit=3")["events"];
  ASSERT_EQ(newest.size(), 3);
  const nlohmann::json page = GetJson("/v1/events?limit=1&after=" + newest[0]["sequence"].dump());
  ASSERT_EQ(page["events"].size(), 1);
  EXPECT_EQ(page["events"][0]["subject"], "b");
}

TEST_F(ApiTest, OpenApiDescribesEveryRoute) {
  const std::string description = SendRequest("GET", "/v1/openapi.yaml").body;
  for (const Route& route : GetAllRoutes()) {
    if (!route.path.starts_with("/v1/")) continue;
    const size_t begin = description.find(fmt::format("\n  {}:\n", route.path));
    ASSERT_NE(begin, std::string::npos) << route.path;
    EXPECT_THAT(
        description.substr(begin, description.find("\n  /", begin + 1) - begin),
        HasSubstr(fmt::format("\n    {}:\n", absl::AsciiStrToLower(std::string(route.method)))));
  }
}

}  // namespace
}  // namespace spindown
