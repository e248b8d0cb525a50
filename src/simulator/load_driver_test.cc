#include "simulator/load_driver.h"

#include <gtest/gtest.h>

#include "simulator/durability_audit.h"
#include "simulator/final_reclaim.h"

namespace spindown {
namespace {

constexpr ByteRange kBlock{8 * kMiB, 4 * kKiB};

class FixedWorkload final : public Workload {
 public:
  explicit FixedWorkload(std::span<const WorkloadRequest> requests) : requests_(requests) {}

  const WorkloadDescription& description() const override { return description_; }
  Result<std::span<const WorkloadRequest>> ReadBatch() override {
    return std::exchange(requests_, {});
  }

 private:
  WorkloadDescription description_;
  std::span<const WorkloadRequest> requests_;
};

class LoadDriverTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(world_.RunToCompletion(
        cluster_.CreateVolumes({{.name = "data", .size = kGiB, .is_preallocated = true}})));
    ASSERT_TRUE(world_.RunToCompletion(driver_.OpenVolumes({{.name = "data"}})));
  }

  void RunRequests(const std::vector<WorkloadRequest>& requests,
                   uint32_t max_queue_depth = UINT32_MAX) {
    FixedWorkload workload(requests);
    ASSERT_TRUE(world_.RunToCompletion(driver_.IssueRequests(workload, max_queue_depth)));
    ASSERT_TRUE(world_.RunToCompletion(driver_.WaitForReplies()));
  }

  // Afterwards the checker and both homes share one page.
  void WriteAndReclaimBlock() {
    RunRequests({{.is_write = true, .range = kBlock}});
    ASSERT_EQ(world_.RunToCompletion(ReclaimEverything(cluster_)), 0);
    for (SimulatedServer& server : cluster_.servers()) {
      server.storage().SharePages(checker_.lower_bounds());
    }
  }

  // Reverts only the data, and no watermark or checksum.
  void ReplaceStoredValue(WriteValue old_value, WriteValue new_value) {
    for (SimulatedServer& server : cluster_.servers()) {
      for (auto [name, contents] : server.storage().TakeSnapshot()) {
        server.storage().GetContents(name).VisitSegments([&](uint64_t offset, Segment segment) {
          if (std::exchange(segment.tag, new_value) == old_value) contents.Write(offset, segment);
        });
        server.storage().RestoreSnapshot({{name, contents}});
      }
    }
  }

  uint64_t CountLostRanges() {
    std::vector<const VirtualStorage*> storages;
    for (SimulatedServer& server : cluster_.servers()) storages.push_back(&server.storage());
    return AuditStoredCopies(storages, checker_.lower_bounds(), {}).lost_range_count;
  }

  uint64_t CountWrongReadBacks() {
    return world_.RunToCompletion(ReadBackWrites(driver_, checker_.lower_bounds(), 1))
        .wrong_read_count;
  }

  VirtualWorld world_;
  ReadChecker checker_{1};
  LatencyRecorder recorder_{1, {}};
  SimulatedCluster cluster_{
      world_,
      {.config = {.node = {.cache_size = 0}}, .node_count = 6, .storage = {.holds_tags = true}}};
  LoadDriver driver_{cluster_, checker_, recorder_};
};

TEST_F(LoadDriverTest, AcknowledgedWriteThatNoServerHasCausesStaleReadAndLostWrite) {
  WriteAndReclaimBlock();
  checker_.RecordAcknowledgement(0, kBlock, checker_.BeginWrite(0, kBlock));
  RunRequests({{.range = kBlock}});
  EXPECT_EQ(driver_.stale_read_count(), 1);
  EXPECT_EQ(CountLostRanges(), 1);
  EXPECT_EQ(CountWrongReadBacks(), 1);
}

TEST_F(LoadDriverTest, HomesThatRevertAfterReclaimCauseFailedReadAndLostWrite) {
  WriteAndReclaimBlock();
  WriteAndReclaimBlock();
  RunRequests({{.range = kBlock}});
  ASSERT_EQ(driver_.stale_read_count(), 0);
  ASSERT_EQ(CountLostRanges(), 0);

  ReplaceStoredValue(2, 1);
  RunRequests({{.range = kBlock}});
  EXPECT_EQ(driver_.stale_read_count(), 0);
  EXPECT_EQ(driver_.failed_read_counts().at(0), 1);
  EXPECT_EQ(CountLostRanges(), 1);
  EXPECT_EQ(CountWrongReadBacks(), 1);
}

TEST_F(LoadDriverTest, StalledReadDoesNotDelayTheStartOfLaterReads) {
  ASSERT_TRUE(world_.RunToCompletion(cluster_.FindLeader()->SetVolumeSleeping(1, true)));
  world_.RunFor(1min);
  RunRequests({{.time = 0s, .range = kBlock}, {.time = 4s, .range = kBlock}});
  const LatencyHistogram latencies = recorder_.BuildReport().total.read_latencies;
  EXPECT_NEAR(ToSeconds(latencies.max()), 10, 0.1);
  EXPECT_NEAR(ToSeconds(latencies.GetPercentile(50)), 6, 0.1);
}

TEST_F(LoadDriverTest, WriteWaitsForQueueSlotAndItsLatencyIncludesTheWait) {
  ASSERT_TRUE(world_.RunToCompletion(cluster_.FindLeader()->SetVolumeSleeping(1, true)));
  world_.RunFor(1min);
  RunRequests({{.time = 0s, .range = kBlock},
               {.time = 1s, .is_write = true, .range = {0, kSectorSize}},
               {.time = 2s, .range = kBlock},
               {.time = 4s, .is_write = true, .range = {0, kSectorSize}}},
              /*max_queue_depth=*/2);
  const LatencyHistogram latencies = recorder_.BuildReport().total.write_latencies;
  EXPECT_LT(latencies.GetPercentile(50), 1s);
  EXPECT_NEAR(ToSeconds(latencies.max()), 6, 0.2);
}

}  // namespace
}  // namespace spindown
