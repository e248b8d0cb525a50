#include "node/heartbeat_sender.h"

#include <gmock/gmock.h>

#include "metadata/leader_record.h"
#include "metadata/memory/memory_metadata_store.h"
#include "metadata/records.h"
#include "rpc/rpc.h"

namespace spindown {
namespace {

using testing::ElementsAre;

// A node with the volumes 1 to 3, and a leader that applies each report after `response_delay`.
class HeartbeatSenderTest : public testing::Test {
 protected:
  HeartbeatSenderTest() {
    const LeaderRecord record{.term = 1, .address = "leader:1"};
    EXPECT_TRUE(metadata.Commit({.puts = {{MakeKey<LeaderRecord>(""), EncodeRecord(record)}}}));
    server.RegisterTask<HeartbeatRequest>(
        tasks, [this](HeartbeatRequest request) { return HandleHeartbeat(std::move(request)); });
    tasks.Spawn(sender.SendHeartbeats());
    world.RunFor(1s);
  }

  Task<Result<HeartbeatResponse>> HandleHeartbeat(HeartbeatRequest request) {
    co_await leader.clock().SleepFor(response_delay);
    if (request.report && request.report->base_sequence <= applied_sequence) {
      applied_sequence = request.report->sequence;
      ++report_count;
      for (const VolumeReport& volume : request.report->volumes) {
        reported_volumes.push_back(volume.volume);
      }
    }
    co_return HeartbeatResponse{.version = version, .report_sequence = applied_sequence};
  }

  // Returns the volumes that the leader receives within a second.
  std::vector<VolumeId> RequestReport() {
    reported_volumes.clear();
    sender.RequestReport();
    world.RunFor(1s);
    return reported_volumes;
  }

  VirtualWorld world;
  MemoryMetadataServer metadata{world};
  VirtualProcess leader{world, "leader:1"};
  RpcServer server{leader.network()};
  Duration response_delay{};
  ControlVersion version{1, 1};
  uint64_t applied_sequence = 0;
  int report_count = 0;
  std::vector<VolumeId> reported_volumes;

  VirtualProcess node{world, "node:1"};
  MemoryMetadataStore store{metadata, node};
  std::vector<VolumeReport> volumes = {{.volume = 1}, {.volume = 2}, {.volume = 3}};
  ControlVersion applied_version;
  HeartbeatSender sender{
      {.runtime = node.runtime(),
       .metadata = store,
       .interval = 500ms,
       .build_report = [this] { return NodeReport{.volumes = volumes}; },
       .get_unlisted_revision = [] { return 0; },
       .apply_response = [this](const auto& response) { applied_version = response.version; }}};
  TaskScope tasks;
};

TEST_F(HeartbeatSenderTest, ReportHasOnlyTheChangedVolumes) {
  EXPECT_THAT(RequestReport(), ElementsAre());
  ++volumes[1].counters.write_count;
  EXPECT_THAT(RequestReport(), ElementsAre(2));
  EXPECT_THAT(RequestReport(), ElementsAre());
}

TEST_F(HeartbeatSenderTest, ManyVolumesSpaceTheReportsOfEventsButNotThoseThatTheLeaderRequests) {
  for (VolumeId id = 4; id <= 1000; ++id) volumes.push_back({.volume = id});
  RequestReport();
  report_count = 0;
  for (int count = 0; count < 100; ++count) {
    sender.RequestReport();
    world.RunFor(10ms);
  }
  EXPECT_THAT(report_count, testing::AllOf(testing::Ge(4), testing::Le(5)));

  report_count = 0;
  for (int count = 0; count < 10; ++count) {
    sender.HandleRequest({.term = 1, .leader_address = "leader:1"});
    world.RunFor(50ms);
  }
  EXPECT_GE(report_count, 10);
}

TEST_F(HeartbeatSenderTest, ChangeInALostReportIsRepeated) {
  world.fabric().Partition("node:1", "leader:1");
  ++volumes[1].counters.write_count;
  EXPECT_THAT(RequestReport(), ElementsAre());
  world.fabric().HealPartitions();
  EXPECT_THAT(RequestReport(), ElementsAre(2));
}

TEST_F(HeartbeatSenderTest, LeaderWithoutTheBaseOfAReportGetsAllVolumes) {
  applied_sequence = 0;
  EXPECT_THAT(RequestReport(), ElementsAre(1, 2, 3));
}

TEST_F(HeartbeatSenderTest, IdleVolumeIsReportedOnceAMinuteAndPendingDataEveryFiveSeconds) {
  volumes[2].home_disks = {{.pending_age = 1s}};
  EXPECT_THAT(RequestReport(), ElementsAre(3));
  volumes[2].home_disks[0].pending_age = 2s;
  EXPECT_THAT(RequestReport(), ElementsAre());
  world.RunFor(1min);
  EXPECT_EQ(std::ranges::count(reported_volumes, 1), 1);
  EXPECT_EQ(std::ranges::count(reported_volumes, 3), 12);
}

TEST_F(HeartbeatSenderTest, LateResponsesOfABusyLeaderAreAppliedAndEndTheLookups) {
  response_delay = 1200ms;
  world.RunFor(3s);
  const uint64_t request_count = metadata.request_count();
  version = {1, 2};
  world.RunFor(10s);
  EXPECT_EQ(applied_version, version);
  EXPECT_EQ(metadata.request_count(), request_count);
}

}  // namespace
}  // namespace spindown
