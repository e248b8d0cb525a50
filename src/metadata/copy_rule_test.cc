#include "metadata/copy_rule.h"

#include <gtest/gtest.h>

#include "metadata/held_ranges.h"

namespace spindown {
namespace {

// The homes on n01 and n02 remain, and the one on n03 is dropped.
class HomeDropTest : public testing::Test {
 protected:
  bool IsPermitted(bool is_source_lost = false) {
    return CheckHomeDrop({2, homes, source_node, is_source_lost}).has_value();
  }

  std::vector<RemainingHome> homes = {{{.id = 1, .disk = {1, 0}}, {.id = 1, .boot_id = 4}, 4},
                                      {{.id = 2, .disk = {2, 1}}, {.id = 2, .boot_id = 7}, 7}};
  NodeRecord source_node{.id = 3};
};

TEST_F(HomeDropTest, EachDefectOfARemainingHomePreventsTheDrop) {
  const std::vector<std::function<void(RemainingHome&)>> defects = {
      [](RemainingHome& remaining) { remaining.home.is_readable = false; },
      [](RemainingHome& remaining) { remaining.home.is_damaged = true; },
      [](RemainingHome& remaining) { remaining.home.is_leaving = true; },
      [](RemainingHome& remaining) { remaining.home.disk.node = 1; },
      [](RemainingHome& remaining) { remaining.node.is_evacuating = true; },
      [](RemainingHome& remaining) { remaining.node.is_removed = true; },
      [](RemainingHome& remaining) { remaining.node.retired_disks = {1}; },
      [](RemainingHome& remaining) { ++remaining.node.boot_id; },
      [](RemainingHome& remaining) { remaining.confirmed_boot_id = 0; }};
  const RemainingHome intact = homes[1];
  for (size_t index = 0; index < defects.size(); ++index) {
    homes[1] = intact;
    ASSERT_TRUE(IsPermitted());
    defects[index](homes[1]);
    EXPECT_FALSE(IsPermitted()) << "defect " << index;
  }
}

TEST_F(HomeDropTest, OnlyALostHomeMayLeaveTheRunInOneRack) {
  homes[0].node.rack = homes[1].node.rack = source_node.rack = "a";
  EXPECT_TRUE(IsPermitted());
  source_node.rack = "";
  EXPECT_FALSE(IsPermitted());
  source_node.rack = "b";
  EXPECT_FALSE(IsPermitted());
  EXPECT_TRUE(IsPermitted(/*is_source_lost=*/true));
}

TEST(UnitReferencesTest, RunWithoutStateIsUnknown) {
  const VolumeRecord record{.name = "share", .runs = {{{0, kMiB}, {{1, 0}, {2, 0}}}}};
  UnitReferences references;
  references.AddVolume(record, VolumeState(), {.node = 3});
  EXPECT_FALSE(references.IsEmpty());
}

TEST(UnlistedDataTest, BlocksItsDiskUntilItIsDiscarded) {
  UnlistedDataRecord record{.id = 1, .scanned_generation = 1, .entries = {{.disk_index = 2}}};
  EXPECT_TRUE(CheckNoUnlistedData(record, 1, {1, 0}));
  EXPECT_FALSE(CheckNoUnlistedData(record, 2, {1, 0}));
  EXPECT_FALSE(CheckNoUnlistedData(record, 1, {1, 2}));
  EXPECT_FALSE(CheckNoUnlistedData(record, 1, {1}));
  record.entries[0].is_discarded = true;
  EXPECT_TRUE(CheckNoUnlistedData(record, 1, {1}));
}

TEST(UnlistedDataTest, RunWithoutAnotherHomeHasNoOtherCopy) {
  const UnlistedData first{.key = {7, 9, 1}, .run = {0, kMiB}};
  const UnlistedData second{.key = {7, 9, 2}, .run = {kMiB, kMiB}};
  const std::vector<Stored<UnlistedDataRecord>> records = {{{.id = 1, .entries = {first, second}}},
                                                           {{.id = 2, .entries = {first}}}};
  const auto is_counted = [](DiskId /*disk*/) { return true; };
  EXPECT_EQ(CountOtherUnlistedCopies(records, {1}, is_counted).at({7, 9, 0}), 0);
  EXPECT_EQ(CountOtherUnlistedCopies(records, {2}, is_counted).at({7, 9, 0}), 1);
}

TEST(UnlistedDataTest, UnfinishedHomeIsNoOtherCopy) {
  const UnlistedData unfinished{.key = {7, 9, 1}, .run = {0, kMiB}};
  UnlistedData finished = unfinished;
  finished.watermark = {5};
  const std::vector<Stored<UnlistedDataRecord>> records = {{{.id = 1, .entries = {finished}}},
                                                           {{.id = 2, .entries = {unfinished}}}};
  EXPECT_EQ(
      CountOtherUnlistedCopies(records, {1}, [](DiskId /*disk*/) { return true; }).at({7, 9, 0}),
      0);
}

TEST(CountOtherCopiesTest, ReturnsTheMinimumOverRunsAndStreams) {
  const VolumeState state{.streams = {{.members = {{{{1, 1}}, {{4, 0}}}}}},
                          .runs = {{{{1, {1, 0}}, {2, {2, 0}}, {3, {3, 0}}}}}};
  const auto is_counted = [](DiskId disk) { return disk.node != 4; };
  EXPECT_EQ(CountOtherCopies(state, {1, 0}, is_counted), 2);
  EXPECT_EQ(CountOtherCopies(state, {1}, is_counted), 0);
  EXPECT_EQ(CountOtherCopies(state, {2, 1}, is_counted), std::nullopt);
}

TEST(CountOtherCopiesTest, PartialHomesAreCopiesOfTheirRanges) {
  constexpr ByteRange kRun{8 * kMiB, 8 * kMiB};
  const auto make_partial_home = [&](NodeId node, std::vector<ByteRange> ranges) {
    return HomeRecord{.id = node,
                      .disk = {node, 0},
                      .is_readable = false,
                      .held_ranges = PackRanges(ranges, kRun, kMiB)};
  };
  VolumeState state{.runs = {{{{1, {1, 0}},
                               make_partial_home(2, {{8 * kMiB, kMiB}, {10 * kMiB, 6 * kMiB}}),
                               make_partial_home(3, {{9 * kMiB, kMiB + kSectorSize}})}}}};
  const auto count_copies = [&](NodeId node, NodeId failed_node) {
    return CountOtherCopies(state, {node}, [&](DiskId disk) { return disk.node != failed_node; });
  };
  EXPECT_EQ(count_copies(1, /*failed_node=*/0), 1);
  EXPECT_EQ(count_copies(1, /*failed_node=*/3), 0);
  EXPECT_EQ(count_copies(3, /*failed_node=*/1), 0);
  state.runs[0].homes[2] = make_partial_home(3, {{10 * kMiB, kSectorSize}});
  EXPECT_EQ(count_copies(1, /*failed_node=*/0), 0);
  EXPECT_EQ(count_copies(3, /*failed_node=*/1), 1);
  state.runs[0].homes[1].is_placeholder = true;
  EXPECT_EQ(count_copies(3, /*failed_node=*/1), 0);
  EXPECT_EQ(count_copies(2, /*failed_node=*/0), std::nullopt);
}

TEST(CountOtherCopiesTest, BypassedHomeAndItsReplacementAreOneCopy) {
  VolumeState state{.runs = {{{{1, {1, 0}}, {2, {2, 0}}, {3, {3, 0}}}}}};
  std::vector<HomeRecord>& homes = state.runs[0].homes;
  homes[1].bypassed_watermark.emplace();
  homes[1].is_readable = homes[2].is_readable = false;
  homes[2].replacement.emplace();
  const auto count_copies = [&](NodeId node, NodeId failed_node) {
    return CountOtherCopies(state, {node}, [&](DiskId disk) { return disk.node != failed_node; });
  };
  EXPECT_EQ(count_copies(2, /*failed_node=*/1), 0);
  EXPECT_EQ(count_copies(3, /*failed_node=*/1), 0);
  EXPECT_EQ(count_copies(3, /*failed_node=*/2), 1);
  EXPECT_EQ(count_copies(1, /*failed_node=*/1), 1);
  EXPECT_EQ(count_copies(1, /*failed_node=*/2), 0);
  EXPECT_EQ(count_copies(1, /*failed_node=*/3), 0);

  homes[2].bypassed_watermark = {5};
  EXPECT_EQ(count_copies(1, /*failed_node=*/1), 0);
  homes.push_back({.id = 4, .disk = {4, 0}, .is_readable = false, .replacement = Replacement{{5}}});
  EXPECT_EQ(count_copies(1, /*failed_node=*/1), 1);
  for (const NodeId node : {2, 3, 4}) {
    EXPECT_EQ(count_copies(1, /*failed_node=*/node), 0);
    const auto is_current = [&](const HomeRecord& home) { return home.disk.node != node; };
    EXPECT_EQ(CountOtherCopies(state, {1}, [](DiskId) { return true; },
                               {.accepts_incomplete_home = is_current}),
              0);
  }
}

}  // namespace
}  // namespace spindown
