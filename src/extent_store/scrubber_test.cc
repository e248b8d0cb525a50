#include "extent_store/scrubber.h"

#include <gmock/gmock.h>

#include "extent_store/crashing_device_fixture.h"

namespace spindown {
namespace {

constexpr Duration kPeriod = 100h;
constexpr ByteRange kRun{kTiB, 32 * kGiB};
constexpr uint64_t kRunMebibyteCount = kRun.length / kMiB;

class ScrubberTest : public testing::Test {
 protected:
  ScrubberTest() { Restart(); }

  void Restart() {
    scrubber_.reset();
    device_.CutPower();
    device_.RestorePower();
    disk_.emplace(device_, kMiB, process_.runtime(), [] {});
    scrubber_.emplace(ScrubberOptions{process_.runtime(),
                                      *disk_,
                                      {kPeriod, 1},
                                      std::bind_front(&ScrubberTest::ReportDamage, this)});
    world_.RunToCompletion(disk_->Mount()).value();
  }

  Task<Result<>> ReportDamage(HomeKey /*key*/, ByteRange range) {
    if (report_status_) reported_ranges_.push_back(range);
    co_return report_status_;
  }

  // Writes one sector at 1 GiB of a new home, and returns its device offset.
  uint64_t AddHome(HomeId id, bool is_preallocated) {
    const LocalHomePtr home =
        disk_->OpenHome({.volume = 1}, {.id = id, .run = kRun, .is_preallocated = is_preallocated})
            .value();
    const uint64_t offset = home->entry.fragments.front().offset + kGiB;
    world_.RunToCompletion(disk_->ZeroHome(*home, IoPriority::kBackground)).value();
    world_.RunToCompletion(disk_->data().Write({{offset, Payload::FromTag(1, 0, 512)}}, {}))
        .value();
    world_.RunToCompletion(disk_->StoreHome(*home, {1})).value();
    return offset;
  }

  uint64_t CountScrubbedMebibytes() {
    auto hit_counts = world_.probes().hit_counts();
    return hit_counts["extent_store.mebibyte_scrubbed"];
  }
  Duration GetOldestAge() {
    return world_.clock().GetWallTime() - scrubber_->GetOldestVerificationTime().value();
  }

  VirtualWorld world_;
  VirtualProcess process_{world_, "n01:1"};
  CrashingDevice device_{world_, 200 * kGiB};
  Result<> report_status_;
  std::vector<ByteRange> reported_ranges_;
  std::optional<HomeDisk> disk_;
  std::optional<Scrubber> scrubber_;
};

TEST_F(ScrubberTest, HomesAreSpreadOverThePeriodAndOnlyTheirDataIsRead) {
  for (HomeId id = 1; id <= 4; ++id) AddHome(id, /*is_preallocated=*/false);
  device_.reads.clear();
  world_.RunFor(36h);
  EXPECT_EQ(device_.reads.size(), 2);
  for (int hour = 0; hour < 200; ++hour) {
    world_.RunFor(1h);
    ASSERT_LT(GetOldestAge(), 71h);
  }
  EXPECT_THAT(device_.reads, testing::Each(testing::Field(&ByteRange::length, 64 * kKiB)));
}

TEST_F(ScrubberTest, SleepingDiskIsNotAccessed) {
  AddHome(1, /*is_preallocated=*/false);
  device_.state = DiskState::kStandby;
  device_.reads = device_.writes = {};
  world_.RunFor(kPeriod);
  EXPECT_EQ(device_.reads.size() + device_.writes.size(), 0);
  device_.state = DiskState::kIdle;
  world_.RunFor(1min);
  EXPECT_LT(GetOldestAge(), 1min);
}

TEST_F(ScrubberTest, DiskThatTakesAppendsWaitsUntilTheScrubIsUrgent) {
  AddHome(1, /*is_preallocated=*/false);
  device_.takes_appends = true;
  world_.RunFor(84h);
  EXPECT_GE(GetOldestAge(), 84h);
  world_.RunFor(2h);
  EXPECT_LT(GetOldestAge(), 2h);
}

TEST_F(ScrubberTest, ProgressSurvivesPowerCuts) {
  AddHome(1, /*is_preallocated=*/true);
  world_.RunFor(70h - 1s);
  for (int count = 0; count < 5; ++count) {
    const uint64_t initial_count = CountScrubbedMebibytes();
    Restart();
    world_.RunFor(18500ms);
    ASSERT_LT(CountScrubbedMebibytes() - initial_count, kRunMebibyteCount / 2);
  }
  EXPECT_LT(GetOldestAge(), 2min);
  EXPECT_GE(CountScrubbedMebibytes(), kRunMebibyteCount);
  EXPECT_EQ(std::ranges::max(device_.reads, {}, &ByteRange::length).length, Scrubber::kMaxReadSize);
}

TEST_F(ScrubberTest, DamageIsKeptUntilItsReportSucceeds) {
  device_.contents.Write(AddHome(1, /*is_preallocated=*/false), CrashingDevice::MakeGarbage(512));
  report_status_ = MakeError(ErrorCode::kUnavailable, "no manager");
  world_.RunFor(71h);
  Restart();
  report_status_ = {};
  world_.RunFor(1h);
  EXPECT_THAT(reported_ranges_, testing::ElementsAre(ByteRange{kRun.offset + kGiB, 64 * kKiB}));
}

TEST_F(ScrubberTest, EarlierReportDoesNotDelayNewDamage) {
  for (HomeId id = 1; id <= 3; ++id) AddHome(id, /*is_preallocated=*/false);
  const auto damage_home = [&](HomeId id) {
    const LocalHomePtr home = disk_->OpenHome({.volume = 1}, {.id = id, .run = kRun}).value();
    disk_->RecordDamage(*home, {kRun.offset, 64 * kKiB});
    world_.RunFor(1ms);
  };
  damage_home(1);
  report_status_ = MakeError(ErrorCode::kUnavailable, "no manager");
  damage_home(2);
  report_status_ = {};
  damage_home(3);
  EXPECT_EQ(reported_ranges_.size(), 3);
}

TEST_F(ScrubberTest, EachScrubRepairsTheCheckpointsTheJournalAndThePages) {
  constexpr HomeReference kHome{.id = 1, .run = {0, 768 * kMiB}};
  const LocalHomePtr home = disk_->OpenHome({.volume = 1}, kHome).value();
  const ByteRange fragment = home->entry.fragments.front();
  world_.RunToCompletion(disk_->ZeroHome(*home, IoPriority::kBackground)).value();
  const WritePiece piece{fragment.offset, Payload::FromTag(1, 0, fragment.length)};
  world_.RunToCompletion(disk_->data().Write({piece}, {})).value();
  world_.RunToCompletion(disk_->StoreHome(*home, {1})).value();
  world_.RunToCompletion(disk_->table().Checkpoint({})).value();
  world_.RunFor(71h);
  device_.contents.Write(0, Payload::FromZeros(fragment.offset));
  world_.RunFor(71h);
  ASSERT_LT(GetOldestAge(), 71h);
  Restart();
  EXPECT_EQ(disk_->homes().size(), 1);
  const auto data = world_.RunToCompletion(disk_->data().Read({{fragment.offset, 512}}, {}));
  EXPECT_TRUE(data && data->segments().front().tag == 1);
}

TEST_F(ScrubberTest, SearchThatFindsDamageRepairsTheJournal) {
  const uint64_t offset = AddHome(1, /*is_preallocated=*/false);
  device_.contents.Write(0, Payload::FromZeros(offset + kMiB));
  const LocalHome& home = *disk_->homes().begin()->second;
  EXPECT_EQ(world_.RunToCompletion(disk_->FindDamage(home, {kRun.offset + kGiB, kMiB}, {}))->size(),
            1);
  Restart();
  EXPECT_EQ(disk_->homes().size(), 1);
}

TEST_F(ScrubberTest, TimeThatAWrongClockHasSetIsInvalidAndUrgent) {
  AddHome(1, /*is_preallocated=*/false);
  process_.clock().JumpWallTime(kPeriod);
  world_.RunFor(1min);
  device_.state = DiskState::kStandby;
  process_.clock().JumpWallTime(-kPeriod);
  EXPECT_EQ(scrubber_->GetOldestVerificationTime(), ScrubSchedule::kInvalidTime);
  world_.RunFor(kPeriod + 1h);
  EXPECT_EQ(scrubber_->GetOldestVerificationTime(), ScrubSchedule::kInvalidTime);
  device_.state = DiskState::kIdle;
  device_.takes_appends = true;
  world_.RunFor(1min);
  EXPECT_LT(GetOldestAge(), 1min);
}

}  // namespace
}  // namespace spindown
