#include <random>
#include <set>

#include "base/byte_ranges.h"
#include "manager/testing/manager_fixture.h"

namespace spindown::manager {
namespace {

// Combines what the fault simulation keeps apart: the home on node 1 gets bad sectors, while the
// other home and the targets of its repair fail in turn.
class RandomRepairTest : public ManagerFixture, public testing::WithParamInterface<int> {
 protected:
  static constexpr uint64_t kSectorCount = 3 * kMiB / kSectorSize;
  static constexpr std::array<NodeId, 4> kOtherNodes{2, 5, 6, 7};

  void SetUp() override {
    record_.size = kRunSize;
    record_.runs.resize(1);
    directive_.log_pairs.resize(1);
    StartCluster();
    for (const uint64_t offset : {uint64_t{0}, kMiB}) WriteAndRecord({offset, kMiB}, 'a');
    ReclaimEverything();
    config_.manager.max_map_entry_count = 64;
    for (NodeId node = 1; node <= kNodeCount; ++node) {
      GetView(node).reclaim_mode = ReclaimMode::kEager;
    }
  }

  uint64_t DrawBelow(uint64_t bound) { return random_() % bound; }

  ByteRange DrawRange() {
    const uint64_t length = (1 + DrawBelow(DrawBelow(2) == 0 ? 4 : 400)) * kSectorSize;
    return IntersectRanges({DrawBelow(kSectorCount) * kSectorSize, length},
                           {0, kSectorCount * kSectorSize});
  }

  void WriteAndRecord(ByteRange range, char byte) {
    if (GetReport().backlog_fraction > 0.5) return;
    Write(range, byte);
    const uint64_t count = range.length / kSectorSize;
    expected_.replace(range.offset / kSectorSize, count, count, byte == 0 ? '0' : byte);
  }

  void WriteRandomRanges() {
    for (uint64_t count = DrawBelow(20); count > 0; --count) {
      WriteAndRecord(DrawRange(), static_cast<char>(DrawBelow(8) == 0 ? 0 : 'b' + DrawBelow(24)));
    }
    if (DrawBelow(8) == 0) WriteAndRecord({DrawBelow(3) * kMiB, kMiB}, 0);
  }

  void CorruptRandomSector() {
    const SparseContents& contents = GetStorage(1).GetContents("disk00.homes");
    const auto ranges = contents.ListStoredRanges();
    const uint64_t offset = ranges[DrawBelow(ranges.size())].offset;
    const std::string sector = contents.Read({offset, kSectorSize}).ToString();
    if (sector[0] >= 'a' && sector == std::string(kSectorSize, sector[0])) {
      GetStorage(1).FlipBit("disk00.homes", offset);
    }
  }

  void FailSecondHome() {
    if (failed_nodes_.size() + 1 == kOtherNodes.size()) return;
    NodeId& node = record_.runs[0].disks[1].node;
    GetStorage(node).CutPower();
    KillNode(node);
    GetView(node).may_return = true;
    failed_nodes_.insert(node);
    while (failed_nodes_.contains(node)) node = kOtherNodes[DrawBelow(kOtherNodes.size())];
    StoreRecord();
  }

  void StartFailedNode(NodeId node) {
    if (failed_nodes_.erase(node) == 0) return;
    StartNode(node);
    GetView(node).may_return = false;
  }

  void RunRandomStep() {
    switch (DrawBelow(8)) {
      case 0:
        return FailSecondHome();
      case 1:
        return StartFailedNode(kOtherNodes[DrawBelow(kOtherNodes.size())]);
      case 2:
        return CorruptRandomSector();
      case 3:
        return FailOver();
      case 4:
        return VerifyRange(DrawRange(), /*may_fail=*/true);
      default:
        WriteRandomRanges();
    }
  }

  void VerifyRange(ByteRange range, bool may_fail) {
    const std::string sectors = Read(range);
    if (may_fail && sectors.contains(' ')) return;  // An error message.
    ASSERT_EQ(sectors, expected_.substr(range.offset / kSectorSize, range.length / kSectorSize))
        << "offset=" << range.offset;
  }

  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  std::string expected_ = std::string(kSectorCount, '0');
  std::set<NodeId> failed_nodes_;
};

TEST_P(RandomRepairTest, RepairCompletesWithoutLostOrWrongData) {
  for (int step = 0; step < 60; ++step) {
    ASSERT_NO_FATAL_FAILURE(RunRandomStep());
    world_.RunFor(std::chrono::milliseconds(DrawBelow(DrawBelow(2) == 0 ? 1500 : 20000)));
  }
  if (DrawBelow(2) == 0) {
    RemoveNode(1);
    record_.runs[0].disks[0] = {3, 0};
    StoreRecord();
  }
  for (const NodeId node : kOtherNodes) StartFailedNode(node);
  const auto is_repaired = [&] {
    const std::vector<HomeRecord> homes = GetStoredState().runs[0].homes;
    return homes.size() == 2 && std::ranges::all_of(homes, &HomeRecord::is_readable) &&
           std::ranges::none_of(homes, &HomeRecord::is_damaged);
  };
  ASSERT_TRUE(WaitUntil(is_repaired, 10min));
  EXPECT_THAT(GetStoredState().lost_ranges, testing::IsEmpty());
  VisitAlignedParts({0, kSectorCount * kSectorSize}, kMiB,
                    [&](ByteRange part) { VerifyRange(part, /*may_fail=*/false); });
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomRepairTest, testing::Range(0, 24));

}  // namespace
}  // namespace spindown::manager
