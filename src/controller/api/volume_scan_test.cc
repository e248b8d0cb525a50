#include "controller/api/api_server.h"
#include "controller/testing/controller_fixture.h"

namespace spindown {
namespace {

using testing::HasSubstr;
using testing::Not;

class VolumeScanTest : public ControllerFixture {
 protected:
  static constexpr VolumeId kVolumeCount = 1200;

  VolumeScanTest() {
    std::vector<Future<Result<VolumeId>>> creations;
    for (VolumeId id = 1; id <= kVolumeCount; ++id) {
      creations.push_back(GetLeader().CreateVolume({.name = fmt::format("v{}", id), .size = kGiB}));
    }
    for (const auto& creation : creations) EXPECT_TRUE(Await(creation));
  }

  HttpResponse SendRequest(const std::string& target) {
    const EtcdHealth etcd_health;
    ApiHandler handler(GetLeaderProcess().controller, etcd_health, {.read_only = {"view"}});
    return Await(handler.HandleRequest({"GET", target, {{"authorization", "Bearer view"}}}));
  }
  nlohmann::json GetJson(const std::string& target) {
    return nlohmann::json::parse(SendRequest(target).body);
  }
};

TEST_F(VolumeScanTest, PagesAndSummariesAgreeWithTheCompleteList) {
  const nlohmann::json expected = GetJson("/v1/volumes")["volumes"];
  ASSERT_EQ(expected.size(), kVolumeCount);
  EXPECT_EQ(GetJson("/v1/status")["volumes"], expected);
  nlohmann::json volumes = nlohmann::json::array();
  for (nlohmann::json after = 0; !after.is_null();) {
    const nlohmann::json page = GetJson("/v1/volumes?limit=600&after=" + after.dump());
    ASSERT_EQ(page["volumes"].size(), 600);
    volumes.insert(volumes.end(), page["volumes"].begin(), page["volumes"].end());
    after = page["next_after"];
  }
  EXPECT_EQ(volumes, expected);
  EXPECT_EQ(GetJson("/v1/volumes?name_contains=V119")["volumes"].size(), 11);
  EXPECT_EQ(SendRequest("/v1/volumes?limit=0").status, 400);

  GetServer(1).reports.at(1100).blocked_reason = "a log pair";
  const nlohmann::json status = GetJson("/v1/status?volume_limit=3");
  EXPECT_EQ(status["volume_summary"]["count"], kVolumeCount);
  EXPECT_EQ(status["volume_summary"]["unhealthy_count"], 1);
  ASSERT_EQ(status["volumes"].size(), 3);
  EXPECT_EQ(status["volumes"].back()["name"], "v1100");

  GetServer(1).reports.at(5).counters.read_count = 3;
  GetServer(1).reports.at(6).counters.read_count = 4;
  world.RunFor(1s);
  const std::string bounded = SendRequest("/metrics?volume_limit=1000").body;
  EXPECT_THAT(bounded, HasSubstr("spindown_volume_blocked{volume=\"v1100\"} 1\n"));
  EXPECT_THAT(bounded, HasSubstr("spindown_volume_reads_total 7\n"));
  EXPECT_THAT(bounded, Not(HasSubstr("\"v5\"")));
  EXPECT_THAT(SendRequest("/metrics").body,
              HasSubstr("spindown_volume_reads_total{volume=\"v5\"} 3\n"));
}

TEST_F(VolumeScanTest, SummaryEvaluatesOnlyTheVolumesThatAChangeAffects) {
  VolumeSummarizer summarizer(GetLeaderProcess().controller);
  // Requires the result of a summarizer without a cache. Returns the number of evaluated volumes.
  const auto compare_summary = [&] {
    world.RunFor(10s);
    const uint64_t previous_count = summarizer.evaluation_count();
    const VolumeSummary summary = Await(summarizer.SummarizeVolumes()).value();
    VolumeSummarizer reference(GetLeaderProcess().controller, SIZE_MAX);
    const VolumeSummary expected = Await(reference.SummarizeVolumes()).value();
    EXPECT_EQ(summary.condition_counts, expected.condition_counts);
    EXPECT_EQ(summary.urgent_volumes, expected.urgent_volumes);
    uint64_t offloaded_bytes = 0;
    for (const auto& [id, volume] : GetLeader().observation().volumes) {
      offloaded_bytes += volume.report->offloaded_bytes;
    }
    EXPECT_EQ(summary.offloaded_bytes, offloaded_bytes);
    EXPECT_EQ(summary.repair.degraded_count, expected.repair.degraded_count);
    const auto get_demand = [](const VolumeSummarizer& source) {
      const RepairDemands::Node& demand = source.repair_demands().nodes.at(2);
      return std::tuple(demand.size, demand.max_run_size, demand.partner_sizes);
    };
    EXPECT_EQ(get_demand(summarizer), get_demand(reference));
    return summarizer.evaluation_count() - previous_count;
  };
  EXPECT_EQ(compare_summary(), kVolumeCount);
  for (auto& [id, report] : GetServer(1).reports) {
    report.has_only_activity = true;
    report.offloaded_bytes = id;
  }
  EXPECT_EQ(compare_summary(), 0);

  VolumeReport& report = GetServer(1).reports.at(1100);
  report.has_only_activity = false;
  report.blocked_reason = "a log pair";
  EXPECT_EQ(compare_summary(), 1);

  ASSERT_TRUE(Await(GetLeader().UpdateVolume(7, {.size = 64 * kGiB})));
  compare_summary();
  ASSERT_TRUE(Await(GetLeader().DeleteVolume(7, /*is_forced=*/false)));
  compare_summary();

  GetServer(2).CutPower();
  EXPECT_EQ(compare_summary(), kVolumeCount - 1);
}

}  // namespace
}  // namespace spindown
