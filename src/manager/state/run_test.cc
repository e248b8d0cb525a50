#include "manager/state/run.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "manager/state/legacy_homes.h"
#include "runtime/virtual/virtual_process.h"

namespace spindown::manager {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr ByteRange kFirstHalf{0, kMiB};
constexpr ByteRange kSecondHalf{kMiB, kMiB};
constexpr ByteRange kRun{0, 2 * kMiB};

class RunTest : public testing::Test {
 protected:
  Home& GetHome(HomeId id) { return *run_.FindHome(id); }

  // The homes 1 and 2 are readable at watermark 1, and home 3 holds nothing.
  void LoadRepair() {
    run_.LoadHomes(std::array{HomeRecord{1, {1, 0}, {1}}, HomeRecord{2, {2, 0}, {1}}}, cluster_);
    run_.AddEmptyHome(3, cluster_.GetDisk({3, 0}));
  }
  void MergeRecord(ByteRange range, uint64_t version) {
    run_.MergeRecord(Redirect::Make(range, /*is_zero=*/false, {version}, {1, version}), {});
  }
  void RunPass(HomeId id, uint64_t version, const RangeSet& gained_ranges = {}) {
    run_.BeginPass(GetHome(id), {version}, {});
    ASSERT_TRUE(run_.PinRanges(GetHome(id), gained_ranges));
    run_.CompletePass(GetHome(id), gained_ranges);
  }
  std::vector<ByteRange> ListEntries() const {
    std::vector<ByteRange> ranges;
    run_.redirects().VisitRange(kRun, [&](const Redirect& entry) {
      ranges.push_back(entry.range());
      return true;
    });
    return ranges;
  }

  VirtualWorld world_;
  VirtualProcess process_{world_, "manager:1"};
  ClusterView cluster_{process_.runtime()};
  Backlog backlog_{.memory{process_.runtime().memory, MemoryUse::kRedirectMaps}};
  manager::Run run_{kRun, backlog_, kMiB, /*is_preallocated=*/false};
};

TEST_F(RunTest, ReleaseErasesOnlyThePartOfAnEntryThatEveryHolderHas) {
  LoadRepair();
  MergeRecord(kRun, 5);
  RunPass(1, 5);
  RunPass(3, 5, RangeSet({kFirstHalf}));
  EXPECT_THAT(ListEntries(), ElementsAre(kRun));
  run_.ReleaseRanges(GetHome(2), RangeSet({kFirstHalf}));
  EXPECT_THAT(ListEntries(), ElementsAre(kSecondHalf));
  EXPECT_EQ(GetHome(2).pending_size, kMiB);
  EXPECT_FALSE(run_.HasPendingData(GetHome(3)));
}

TEST_F(RunTest, RecoveryIgnoresThePartOfARecordThatIsNotAboveItsFloor) {
  LoadRepair();
  RunPass(1, 5);
  RunPass(3, 5, RangeSet({kFirstHalf}));
  run_.ReleaseRanges(GetHome(2), RangeSet({kFirstHalf}));
  MergeRecord(kRun, 5);
  EXPECT_THAT(ListEntries(), ElementsAre(kSecondHalf));
}

TEST_F(RunTest, ReleaseInvalidatesOnlyTheEarlierReadsOfItsHome) {
  LoadRepair();
  RunPass(3, 1, RangeSet({kFirstHalf}));
  const uint64_t release_count = run_.release_count();
  run_.ReleaseRanges(GetHome(2), RangeSet({kFirstHalf}));
  RunPass(2, 1, RangeSet({kFirstHalf}));
  EXPECT_TRUE(run_.HasReleasedSince(2, release_count));
  EXPECT_FALSE(run_.HasReleasedSince(2, run_.release_count()));
  EXPECT_FALSE(run_.HasReleasedSince(1, release_count));
}

TEST_F(RunTest, PinnedRangeKeepsItsEntriesUntilTheCopyEnds) {
  LoadRepair();
  run_.BeginPass(GetHome(3), {1}, {});
  ASSERT_TRUE(run_.PinRanges(GetHome(3), RangeSet({kFirstHalf})));
  MergeRecord(kRun, 5);
  for (const HomeId id : {1, 2}) RunPass(id, 5);
  EXPECT_THAT(ListEntries(), ElementsAre(kFirstHalf));
  EXPECT_FALSE(run_.PinRanges(GetHome(3), RangeSet({kSecondHalf})));
  run_.CompletePass(GetHome(3), RangeSet({kFirstHalf}));
  EXPECT_EQ(GetHome(3).pending_size, kMiB);
  RunPass(3, 5, RangeSet({kSecondHalf}));
  EXPECT_THAT(ListEntries(), IsEmpty());
  EXPECT_TRUE(GetHome(3).is_readable);
}

TEST_F(RunTest, EachHomeOfALegacyChainSuppliesOnlyWhatItsSuccessorsLack) {
  constexpr ByteRange kUnchanged{kMiB + kKiB, kKiB};
  const std::vector<HomeRecord> homes = {
      {.id = 1,
       .watermark = kLatestVersion,
       .is_readable = false,
       .bypassed_watermark = Version{2},
       .unchanged_ranges = {kUnchanged}},
      {.id = 2,
       .watermark = kLatestVersion,
       .is_readable = false,
       .replacement = Replacement{{2}},
       .bypassed_watermark = Version{5}},
      {.id = 3, .watermark = {9}, .is_readable = false, .replacement = Replacement{{5}}}};
  run_.LoadHomes(ConvertLegacyHomes(ConvertLegacyHomes(homes, kRun), kRun), cluster_);
  EXPECT_EQ(run_.min_watermark(), Version{9});
  EXPECT_EQ(run_.MakeReference(GetHome(1)).minimum_watermark, Version{2});
  const auto set_listing = [&](HomeId id, ByteRange range) {
    *GetHome(id).legacy = {.listed_ranges = RangeSet({range}), .listed_boot_id = 1};
    UpdateLegacyContents(run_);
  };
  set_listing(2, kFirstHalf);
  EXPECT_THAT(GetHome(1).legacy->valid_ranges.ranges(), ElementsAre(kUnchanged));
  EXPECT_THAT(GetHome(2).legacy->valid_ranges.ranges(), IsEmpty());
  set_listing(3, {0, kKiB});
  EXPECT_THAT(GetHome(1).legacy->valid_ranges.ranges(), ElementsAre(kSecondHalf));
  EXPECT_THAT(GetHome(2).legacy->valid_ranges.ranges(), ElementsAre(ByteRange{kKiB, kMiB - kKiB}));
  EXPECT_THAT(GetHome(3).legacy->valid_ranges.ranges(), ElementsAre(ByteRange{0, kKiB}));
}

}  // namespace
}  // namespace spindown::manager
