#include "deployment/etcd_memory_lock.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

namespace spindown {
namespace {

constexpr uid_t kNobodyUserId = 65534;

// Root first gives up CAP_IPC_LOCK, which overrides the limit.
bool IsRefusedWithoutLockableMemory() {
  const rlimit limit{};
  return setrlimit(RLIMIT_MEMLOCK, &limit) == 0 && (geteuid() != 0 || setuid(kNobodyUserId) == 0) &&
         HasError(CheckEtcdMemoryLockLimit(), ErrorCode::kLimitExceeded);
}

TEST(EtcdMemoryLockDeathTest, LowLimitIsRefused) {
  EXPECT_EXIT(_exit(IsRefusedWithoutLockableMemory() ? 0 : 1), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace spindown
