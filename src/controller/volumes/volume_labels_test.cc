#include "controller/volumes/volume_labels.h"

#include <gtest/gtest.h>

namespace spindown {
namespace {

TEST(VolumeLabelsTest, ChangesKeepOtherLabelsAndSortByKey) {
  std::vector<VolumeLabel> labels = {{"b", "1"}, {"c", "2"}, {"d", "3"}};
  ASSERT_TRUE(ApplyLabelChanges({{"a", ""}, {"c", std::nullopt}, {"d", "x=y"}}, labels));
  EXPECT_EQ(labels, (std::vector<VolumeLabel>{{"a", ""}, {"b", "1"}, {"d", "x=y"}}));
}

TEST(VolumeLabelsTest, RejectedChangeHasNoEffect) {
  LabelChanges excess_labels;
  while (excess_labels.size() < kMaxLabelCount) {
    excess_labels[std::to_string(excess_labels.size())] = "";
  }
  const std::vector<VolumeLabel> original = {{"a", "1"}};
  for (const LabelChanges& changes :
       {LabelChanges{{"a", "2"}, {"b=", ""}}, LabelChanges{{"a", "1,2"}}, LabelChanges{{"a", "\n"}},
        LabelChanges{{"a", std::string(kMaxLabelsSize, 'x')}}, excess_labels}) {
    std::vector<VolumeLabel> labels = original;
    EXPECT_FALSE(ApplyLabelChanges(changes, labels));
    EXPECT_EQ(labels, original);
  }
}

TEST(VolumeLabelsTest, SelectorRequiresEveryTerm) {
  const std::vector<VolumeLabel> labels = {{"tenant", "a=b"}, {"zone", ""}};
  for (const char* selector : {"", "tenant", "tenant=a=b", "zone=,tenant"}) {
    EXPECT_TRUE(MatchesLabelSelector(labels, selector)) << selector;
  }
  for (const char* selector : {"ten", "tenant=", "tenant=a", "tenant,rack"}) {
    EXPECT_FALSE(MatchesLabelSelector(labels, selector)) << selector;
  }
}

}  // namespace
}  // namespace spindown
