#include "metadata/failure_domain.h"

#include <gtest/gtest.h>

namespace spindown {
namespace {

FailureDomainMap MakeDomains(const std::vector<std::string>& racks) {
  FailureDomainMap domains;
  for (NodeId id = 1; id <= racks.size(); ++id) domains.SetNode(id, racks[id - 1], false);
  return domains;
}

TEST(FailureDomainTest, EachUnlabelledNodeIsADomain) {
  const FailureDomainMap domains = MakeDomains({"a", "a", "", ""});
  EXPECT_FALSE(domains.AreSeparate(1, 2));
  EXPECT_TRUE(domains.AreSeparate(2, 3));
  EXPECT_TRUE(domains.AreSeparate(3, 4));
  EXPECT_FALSE(domains.AreSeparate(3, 3));
}

TEST(FailureDomainTest, SingleLabelSeparatesByMachineUntilSecondRackJoins) {
  FailureDomainMap domains = MakeDomains({"a", "a"});
  EXPECT_TRUE(domains.AreSeparate(1, 2));
  EXPECT_TRUE(domains.SetNode(3, "b", false));
  EXPECT_FALSE(domains.SetNode(3, "b", false));
  EXPECT_FALSE(domains.AreSeparate(1, 2));
  EXPECT_TRUE(domains.SetNode(3, "b", true));
  EXPECT_TRUE(domains.AreSeparate(1, 2));
}

TEST(FailureDomainTest, RelabelledNodeChangesItsDomain) {
  FailureDomainMap domains = MakeDomains({"a", "a", "b", "c"});
  const std::vector<DiskId> disks = {{1, 0}, {2, 0}, {3, 0}};
  EXPECT_TRUE(domains.SpansTwoDomains(disks, &DiskId::node));
  domains.SetNode(3, "a", false);
  EXPECT_FALSE(domains.SpansTwoDomains(disks, &DiskId::node));
  EXPECT_FALSE(domains.SpansTwoDomains(std::vector<NodeId>()));
}

}  // namespace
}  // namespace spindown
