#include "workload/office_week.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "workload/access_pattern.h"
#include "workload/catalog.h"
#include "workload/unlabelled_workload.h"

namespace spindown {
namespace {

std::vector<WorkloadRequest> ReadAllRequests(Workload& workload) {
  std::vector<WorkloadRequest> requests;
  for (auto batch = *workload.ReadBatch(); !batch.empty(); batch = *workload.ReadBatch()) {
    requests.insert(requests.end(), batch.begin(), batch.end());
  }
  return requests;
}

double ComputeSum(const auto& elements, auto get_value) {
  double sum = 0;
  for (const auto& element : elements) sum += std::invoke(get_value, element);
  return sum;
}

TEST(OfficeWeekTest, PopulationMatchesTheReference) {
  const auto volumes = DrawOfficeVolumes({.node_count = 600});
  ASSERT_EQ(volumes.size(), 2400);
  EXPECT_EQ(ComputeSum(volumes, &OfficeVolume::is_archive), 480);
  EXPECT_EQ(ComputeSum(volumes, &OfficeVolume::writes_off_hours), 1280);
  EXPECT_EQ(ComputeSum(volumes, &OfficeVolume::reads_off_hours), 240);
  EXPECT_EQ(ComputeSum(volumes, [](auto& volume) { return volume.job_duration >= 20min; }), 360);
  EXPECT_NEAR(ComputeSum(volumes, [](auto& volume) { return volume.description.size; }), 2.4e15,
              1e10);
  const auto get_noon_reads = [](auto& volume) { return GetOfficeActivity(volume, 12h).read_rate; };
  EXPECT_NEAR(ComputeSum(volumes, get_noon_reads), 0.4 * 90000, 1);
}

TEST(OfficeWeekTest, ManyVolumesKeepTheBytesAndRatesAndShareTheirTenantsHours) {
  const auto volumes = DrawOfficeVolumes({.node_count = 600, .volumes_per_server = 50});
  ASSERT_EQ(volumes.size(), 30000);
  EXPECT_NEAR(ComputeSum(volumes, [](auto& volume) { return volume.description.size; }), 2.4e15,
              1e11);
  const auto get_noon_reads = [](auto& volume) { return GetOfficeActivity(volume, 12h).read_rate; };
  EXPECT_NEAR(ComputeSum(volumes, get_noon_reads), 0.4 * 90000, 1);
  EXPECT_EQ(ComputeSum(volumes, [](auto& volume) { return volume.description.is_detached; }), 3000);
  EXPECT_EQ(ComputeSum(volumes, [](auto& volume) { return volume.guest.reads_hourly; }), 13500);
  std::map<uint32_t, std::vector<Duration>> shifts;
  for (const auto& volume : volumes) shifts[volume.tenant_index].push_back(volume.schedule_shift);
  EXPECT_NEAR(volumes.size() / static_cast<double>(shifts.size()), 6.5, 0.2);
  for (const auto& [tenant_index, tenant_shifts] : shifts) {
    ASSERT_LE(tenant_shifts.size(), 12);
    ASSERT_EQ(std::ranges::min(tenant_shifts), std::ranges::max(tenant_shifts));
  }
}

TEST(OfficeWeekTest, GuestsAreActiveAtNightAndDetachedVolumesNever) {
  const SyntheticOptions options{.node_count = 2,
                                 .home_capacity = 64 * kMiB,
                                 .duration = 4h,
                                 .load_factor = 1e-3,
                                 .volumes_per_server = 50};
  const auto volumes = DrawOfficeVolumes(options);
  for (const std::string_view name : ListWorkloadNames()) {
    const auto workload = *MakeNamedWorkload(name, options);
    const auto requests = ReadAllRequests(*workload);
    EXPECT_TRUE(std::ranges::is_sorted(requests, {}, &WorkloadRequest::time)) << name;
    std::vector<uint64_t> read_counts(volumes.size());
    std::vector<uint64_t> write_counts(volumes.size());
    for (const auto& [time, index, is_write, range] : requests) {
      ++(is_write ? write_counts : read_counts)[index];
      ASSERT_LE(range.end(), volumes[index].description.size) << name;
    }
    for (size_t index = 0; index < volumes.size(); ++index) {
      EXPECT_EQ(workload->description().volumes[index].volume_class, VolumeClass::kStandard);
      if (volumes[index].description.is_detached) {
        EXPECT_EQ(read_counts[index] + write_counts[index], 0) << name;
        continue;
      }
      EXPECT_GE(write_counts[index], 4h / volumes[index].guest.journal_interval) << name;
      EXPECT_GE(read_counts[index], volumes[index].guest.reads_hourly ? 3 : 0) << name;
    }
  }
}

TEST(OfficeWeekTest, OneCopyFitsHalfOfSmallDisks) {
  const auto volumes = DrawOfficeVolumes({.node_count = 3, .home_capacity = 60 * kMiB});
  EXPECT_LT(ComputeSum(volumes, [](auto& volume) { return volume.description.size; }),
            12 * 60 * kMiB);
}

TEST(OfficeWeekTest, RampsLieOutsideTheShiftedOfficeHours) {
  const OfficeVolume volume{.daytime_rate = 100, .schedule_shift = 30min, .writes_off_hours = true};
  const std::map<Duration, double> read_rates{{0h, 0},   {450min, 0},   {8h, 20},  {510min, 40},
                                              {19h, 20}, {1110min, 40}, {132h, 0}, {180h, 40}};
  for (const auto& [time, rate] : read_rates) {
    EXPECT_DOUBLE_EQ(GetOfficeActivity(volume, time).read_rate, rate) << time / 1min;
  }
  EXPECT_DOUBLE_EQ(GetOfficeActivity(volume, 132h).write_rate, 6);
}

TEST(OfficeWeekTest, DaytimeRequestsMatchTheReference) {
  const SyntheticOptions options{
      .node_count = 100, .calendar_start = 9h, .duration = 8h, .load_factor = 1e-3};
  // The load factor does not scale the bursts, which would therefore be overrepresented.
  const auto omit_bursts = [](const OfficeVolume& volume, uint32_t, Duration time) {
    VolumeActivity activity = GetOfficeActivity(volume, time);
    activity.burst_rate = 0;
    return activity;
  };
  const auto requests =
      ReadAllRequests(*MakeSyntheticWorkload(MakeOfficeModel(options, omit_bursts), options));
  EXPECT_NEAR(requests.size() / (15.0 * 8 * 3600), 1, 0.02);
  const double write_count = ComputeSum(requests, &WorkloadRequest::is_write);
  const double total_size =
      ComputeSum(requests, [](auto& request) { return request.range.length; });
  const double write_size =
      ComputeSum(requests, [](auto& request) { return request.is_write * request.range.length; });
  EXPECT_NEAR(write_count / requests.size(), 0.6, 0.005);
  EXPECT_NEAR(write_size / write_count / kKiB, 12, 0.2);
  EXPECT_NEAR((total_size - write_size) / (requests.size() - write_count) / kKiB, 32, 0.5);
}

TEST(OfficeWeekTest, BurstsHaveTwentyReadsOnAverage) {
  const SyntheticModel model{{{.size = kGiB}},
                             [](uint32_t, Duration) { return VolumeActivity{.burst_rate = 0.1}; }};
  const auto requests = ReadAllRequests(*MakeSyntheticWorkload(model, {.duration = 100000s}));
  EXPECT_NEAR(requests.size() / 10000.0, 20, 1);
}

TEST(OfficeWeekTest, EveryWorkloadIsDeterministicOrderedAndInBounds) {
  const SyntheticOptions options{
      .node_count = 6, .home_capacity = 8 * kMiB, .duration = 48h, .load_factor = 1e-3};
  for (const std::string_view name : ListWorkloadNames()) {
    const auto workload = *MakeNamedWorkload(name, options);
    const auto requests = ReadAllRequests(*workload);
    ASSERT_GT(requests.size(), 1000) << name;
    EXPECT_TRUE(requests == ReadAllRequests(**MakeNamedWorkload(name, options))) << name;
    EXPECT_TRUE(std::ranges::is_sorted(requests, {}, &WorkloadRequest::time)) << name;
    EXPECT_LT(requests.back().time, options.duration) << name;
    for (const auto& [time, volume_index, is_write, range] : requests) {
      ASSERT_LE(range.end(), workload->description().volumes[volume_index].size) << name;
      ASSERT_EQ((range.offset | range.length) % kSectorSize, 0) << name;
    }
  }
}

TEST(OfficeWeekTest, UnlabelledWorkloadHasStandardVolumesAndTheSameRequests) {
  const SyntheticOptions options{.node_count = 6, .duration = 24h, .load_factor = 1e-3};
  const auto labelled = *MakeNamedWorkload("office-week", options);
  const auto unlabelled = MakeUnlabelledWorkload(*MakeNamedWorkload("office-week", options));
  const auto count_standard_volumes = [](const Workload& workload) {
    return std::ranges::count(workload.description().volumes, VolumeClass::kStandard,
                              &WorkloadVolume::volume_class);
  };
  EXPECT_EQ(count_standard_volumes(*labelled), 19);
  EXPECT_EQ(count_standard_volumes(*unlabelled), 24);
  EXPECT_TRUE(ReadAllRequests(*labelled) == ReadAllRequests(*unlabelled));
}

TEST(AccessPatternTest, ZipfFrequenciesFollowTheExponent) {
  constexpr int kDrawCount = 1'000'000;
  Random random(1);
  const ZipfDistribution distribution(1000);
  std::vector<double> counts(1000);
  for (int index = 0; index < kDrawCount; ++index) ++counts[distribution.DrawRank(random)];
  double total_weight = 0;
  for (int rank = 1; rank <= 1000; ++rank) total_weight += std::pow(rank, -0.99);
  for (const int rank : {1, 2, 3, 10, 1000}) {
    const double expected = kDrawCount * std::pow(rank, -0.99) / total_weight;
    EXPECT_NEAR(counts[rank - 1], expected, 4 * std::sqrt(expected)) << rank;
  }
}

TEST(AccessPatternTest, WorkingSetHasTheReferenceSizeShareAndTurnover) {
  constexpr size_t kRangeCount = 10000;
  constexpr int kDrawCount = 1'000'000;
  constexpr int kMinWorkingSetHits = 50;
  Random random(1);
  AccessPattern pattern(kRangeCount * kMiB, 0, 1);
  const auto count_run_starts = [&](Duration time) {
    std::vector<int> counts(kRangeCount);
    for (uint64_t index = 0, run_end = 0; index < kDrawCount; ++index) {
      const uint64_t offset = pattern.DrawOffset(random, AccessKind::kRead, 4096, time);
      if (std::exchange(run_end, offset + 4096) != offset) ++counts[offset / kMiB];
    }
    return counts;
  };
  const std::vector<int> first_day = count_run_starts(0h);
  const std::vector<int> second_day = count_run_starts(24h);

  double size = 0;
  double hit_count = 0;
  double moved_count = 0;
  for (size_t index = 0; index < kRangeCount; ++index) {
    if (first_day[index] < kMinWorkingSetHits) continue;
    ++size;
    hit_count += first_day[index];
    moved_count += second_day[index] < kMinWorkingSetHits;
  }
  const double run_count = ComputeSum(first_day, std::identity());
  EXPECT_NEAR(run_count / kDrawCount, 0.5, 0.01);
  EXPECT_NEAR(size / kRangeCount, 0.05, 0.002);
  EXPECT_NEAR(hit_count / run_count, 0.9, 0.01);
  EXPECT_NEAR(moved_count / size, 0.1, 0.04);
}

}  // namespace
}  // namespace spindown
