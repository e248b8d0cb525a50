#include "office_load/office_shard.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace spindown {
namespace {

constexpr uint32_t kNodeCount = 24;

OfficeShardOptions MakeOptionsWithAllVolumes() {
  OfficeShardOptions options{.node_count = kNodeCount, .load_factors = {0.1}};
  const auto workload = MakeOfficeShard(options);
  for (const WorkloadVolume& volume : workload->description().volumes) {
    options.volume_names.insert(volume.name);
  }
  return options;
}

std::vector<WorkloadRequest> GenerateRequests(const OfficeShardOptions& options) {
  const auto workload = MakeOfficeShard(options);
  std::vector<WorkloadRequest> requests;
  for (auto batch = *workload->ReadBatch(); !batch.empty(); batch = *workload->ReadBatch()) {
    requests.insert(requests.end(), batch.begin(), batch.end());
  }
  return requests;
}

TEST(OfficeShardTest, DivisorScalesEveryRequestToWholeSectors) {
  OfficeShardOptions options = MakeOptionsWithAllVolumes();
  const std::vector<WorkloadRequest> originals = GenerateRequests(options);
  options.size_divisor = 16;
  const std::vector<WorkloadRequest> requests = GenerateRequests(options);

  ASSERT_EQ(requests.size(), originals.size());
  for (size_t index = 0; index < requests.size(); ++index) {
    const ByteRange range = requests[index].range;
    ASSERT_GE(range.length, kSectorSize);
    ASSERT_EQ(range.end() % kSectorSize, 0);
    ASSERT_NEAR(range.offset, originals[index].range.offset / 16.0, kSectorSize);
    ASSERT_NEAR(range.length, originals[index].range.length / 16.0, kSectorSize);
  }
}

TEST(OfficeShardTest, OtherVolumesGetNoRequests) {
  OfficeShardOptions options = MakeOptionsWithAllVolumes();
  const uint32_t volume_index = GenerateRequests(options).front().volume_index;
  options.volume_names.erase(MakeOfficeShard(options)->description().volumes[volume_index].name);

  EXPECT_EQ(
      std::ranges::count(GenerateRequests(options), volume_index, &WorkloadRequest::volume_index),
      0);
}

TEST(OfficeShardTest, GuestsOfOtherVolumesSendNoRequests) {
  const OfficeShardOptions options{
      .node_count = kNodeCount, .volumes_per_server = 50, .load_factors = {1, 1, 1}};

  EXPECT_EQ(MakeOfficeShard(options)->description().volumes.size(), kNodeCount * 50);
  EXPECT_TRUE(GenerateRequests(options).empty());
}

TEST(OfficeShardTest, EachMinuteHasItsOwnLoadFactor) {
  OfficeShardOptions options = MakeOptionsWithAllVolumes();
  options.load_factors = {0.1, 1};
  const std::vector<WorkloadRequest> requests = GenerateRequests(options);

  const auto boundary = std::ranges::lower_bound(requests, 1min, {}, &WorkloadRequest::time);
  constexpr double kPeakRequestsPerMinute = kNodeCount * 150 * 60;
  EXPECT_NEAR((boundary - requests.begin()) / kPeakRequestsPerMinute, 0.1, 0.03);
  EXPECT_NEAR((requests.end() - boundary) / kPeakRequestsPerMinute, 1, 0.3);
}

}  // namespace
}  // namespace spindown
