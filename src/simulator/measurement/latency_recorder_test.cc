#include "simulator/measurement/latency_recorder.h"

#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

namespace spindown {
namespace {

class LatencyRecorderTest : public testing::Test {
 protected:
  void RecordReads(int count, Duration time, Duration latency, uint32_t volume_index = 0) {
    for (int index = 0; index < count; ++index) {
      recorder_.RecordRequest({.time = time, .volume_index = volume_index}, time + latency, true);
    }
  }
  nlohmann::ordered_json BuildJson() const { return ConvertToJson(recorder_.BuildReport()); }

  LatencyRecorder recorder_{4, {}};
};

TEST_F(LatencyRecorderTest, WindowToleratesExactlyOnePercentOfSlowReads) {
  RecordReads(990, 0min, 1ms);
  RecordReads(10, 0min, 20ms);
  EXPECT_EQ(BuildJson()["violated_window_count"], 0);
  RecordReads(1, 15min - 1ns, 10s);
  EXPECT_EQ(BuildJson()["violated_window_count"], 1);
  EXPECT_EQ(BuildJson()["reads_over_1s_count"], 1);
}

TEST_F(LatencyRecorderTest, SparseWindowJoinsTheNextAndLastSparseWindowJoinsThePrevious) {
  RecordReads(1000, 0min, 1ms);
  RecordReads(15, 15min, 10s);
  RecordReads(2000, 30min, 1ms);
  RecordReads(5, 45min, 10s);
  EXPECT_EQ(BuildJson()["window_count"], 2);
  EXPECT_EQ(BuildJson()["violated_window_count"], 0);
}

TEST_F(LatencyRecorderTest, ViolatedWindowSpansTheWindowsThatItJoins) {
  RecordReads(10000, 0min, 1ms);
  RecordReads(50, 30min, 10s);
  RecordReads(1000, 45min, 1ms);
  EXPECT_EQ(BuildJson()["violated_window_hours"].dump(), "[[0.5,1.0]]");
  EXPECT_EQ(BuildJson()["is_target_met"], true);
  RecordReads(100, 30min, 10s);
  EXPECT_EQ(BuildJson()["is_target_met"], false);
}

TEST_F(LatencyRecorderTest, ImmediateFailureCountsAsSlowRead) {
  recorder_.RecordRequest({}, 1us, /*has_succeeded=*/false);
  EXPECT_EQ(BuildJson()["failed_read_count"], 1);
  EXPECT_EQ(BuildJson()["violated_window_count"], 1);
  EXPECT_EQ(BuildJson()["read_p99_ms"], 20);
}

TEST_F(LatencyRecorderTest, DisturbedWindowsAreCountedButLeftOutOfLatencyFields) {
  recorder_.MarkDisturbance(20min, 45min, Disturbance::kCap);
  recorder_.MarkDisturbance(31min, 32min, Disturbance::kFault);
  RecordReads(1000, 0min, 1ms);
  RecordReads(1000, 15min, 2s);
  RecordReads(1000, 30min, 3s);
  RecordReads(1000, 45min, 2ms);
  const nlohmann::ordered_json json = BuildJson();
  EXPECT_EQ(json["read_count"], 4000);
  EXPECT_EQ(json["window_count"], 2);
  EXPECT_EQ(json["read_max_ms"], 2);
  EXPECT_EQ(json["volume_miss_fraction"], 0);
  EXPECT_EQ(json["cap_windows"]["read_max_ms"], 2000);
  EXPECT_EQ(json["fault_windows"]["read_max_ms"], 3000);
}

TEST_F(LatencyRecorderTest, QuietVolumeMissesItsOwnTargetWhileTheClusterHoldsIt) {
  RecordReads(5000, 0min, 1ms, 0);
  RecordReads(20, 0min, 10s, 1);
  EXPECT_EQ(BuildJson()["violated_window_count"], 0);
  EXPECT_EQ(BuildJson()["volume_miss_fraction"], 0.25);
}

TEST_F(LatencyRecorderTest, OnlyVolumesWithThousandReadsCountTowardTheVolumeTarget) {
  RecordReads(1000, 0min, 1ms, 0);
  RecordReads(989, 0min, 1ms, 1);
  RecordReads(11, 0min, 20ms, 1);
  RecordReads(979, 0min, 1ms, 2);
  RecordReads(20, 0min, 10s, 2);
  const nlohmann::ordered_json json = BuildJson();
  EXPECT_EQ(json["volume_target_fraction"], 0.5);
  EXPECT_EQ(json["rarely_read_volumes"], nlohmann::ordered_json({{"volume_count", 2},
                                                                 {"read_count", 999},
                                                                 {"reads_over_1s_count", 20},
                                                                 {"stalled_volume_count", 1}}));
}

}  // namespace
}  // namespace spindown
