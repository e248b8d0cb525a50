#include "deployment/etcd_member.h"

#include <gtest/gtest.h>

namespace spindown {
namespace {

TEST(EtcdMemberTest, BootstrapOfASingleMemberNeedsAFlag) {
  EtcdMemberOptions options{.address = "192.0.2.1:7379",
                            .member_addresses = {"192.0.2.1:7379"},
                            .allows_unlocked_memory = true};
  EXPECT_TRUE(HasError(CheckEtcdDamageTolerance(options, /*is_new_cluster=*/true),
                       ErrorCode::kInvalidArgument));
  EXPECT_TRUE(CheckEtcdDamageTolerance(options, /*is_new_cluster=*/false));
  options.allows_single_member = true;
  EXPECT_TRUE(CheckEtcdDamageTolerance(options, /*is_new_cluster=*/true));
}

}  // namespace
}  // namespace spindown
