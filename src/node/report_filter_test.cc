#include "node/report_filter.h"

#include <gmock/gmock.h>

namespace spindown {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class ReportFilterTest : public testing::Test {
 protected:
  ReportFilterTest() { SendReport(/*is_acknowledged=*/true); }

  VolumeReport SendReport(bool is_acknowledged) {
    ++volume_.counters.write_count;
    ++volume_.home_disks.front().pending_bytes;
    NodeReport report{.volumes = {volume_}};
    filter_.FilterReport(report, ReportScope::kEvents);
    if (is_acknowledged) filter_.SetAcknowledgedSequence(report.sequence);
    return report.volumes.at(0);
  }

  VolumeReport volume_{.volume = 1, .epoch = 1, .home_disks = {{}}, .homes = {{.id = 1}}};
  ReportFilter filter_;
};

TEST_F(ReportFilterTest, ReportOfNewRequestsOmitsTheHomes) {
  const VolumeReport report = SendReport(/*is_acknowledged=*/true);
  EXPECT_TRUE(report.has_only_activity);
  EXPECT_THAT(report.homes, IsEmpty());
  EXPECT_EQ(report.counters.write_count, 2);
}

TEST_F(ReportFilterTest, ChangedHomesAreSentUntilTheLeaderAcknowledgesThem) {
  volume_.homes.front().is_intact = true;
  for (const bool is_acknowledged : {false, true}) {
    const VolumeReport report = SendReport(is_acknowledged);
    EXPECT_FALSE(report.has_only_activity);
    EXPECT_THAT(report.homes, SizeIs(1));
  }
  EXPECT_TRUE(SendReport(/*is_acknowledged=*/true).has_only_activity);
}

TEST_F(ReportFilterTest, EventOfOneVolumeLeavesTheActivityOfManyOthersToTheNextCompleteReport) {
  std::vector<VolumeReport> volumes;
  for (VolumeId id = 1; id <= 50; ++id) volumes.push_back({.volume = id, .epoch = 1});
  const auto send_report = [&](ReportScope scope) {
    NodeReport report{.volumes = volumes};
    filter_.FilterReport(report, scope);
    filter_.SetAcknowledgedSequence(report.sequence);
    EXPECT_EQ(report.volumes.size() + report.unchanged_volumes.size(), volumes.size());
    return report.volumes;
  };
  EXPECT_THAT(send_report(ReportScope::kEvents), SizeIs(50));
  for (VolumeReport& volume : volumes) ++volume.counters.read_count;
  volumes.back().needed_nodes = {3};
  EXPECT_THAT(send_report(ReportScope::kEvents), SizeIs(1));
  EXPECT_THAT(send_report(ReportScope::kActivity), SizeIs(49));
  EXPECT_THAT(send_report(ReportScope::kActivity), IsEmpty());
}

TEST_F(ReportFilterTest, NewLeaderGetsTheHomes) {
  filter_.SetAcknowledgedSequence(0);
  EXPECT_THAT(SendReport(/*is_acknowledged=*/true).homes, SizeIs(1));
}

}  // namespace
}  // namespace spindown
