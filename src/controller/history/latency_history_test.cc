#include "controller/history/latency_history.h"

#include <gtest/gtest.h>

#include "runtime/virtual/virtual_process.h"

namespace spindown {
namespace {

Task<> RunJobNever(std::function<void()> /*job*/) { co_await std::suspend_always(); }

TEST(LatencyHistoryTest, QueryOfAStalledStoreEndsAtItsTimeout) {
  VirtualWorld world;
  VirtualProcess process(world, "controller:1");
  RpcServer server(process.network());
  const ControllerConfig config;
  SampleStore store("unopened");
  LatencyHistory history({.runtime = process.runtime(),
                          .server = server,
                          .config = config,
                          .is_leader = [] { return true; },
                          .get_leader_address = [] { return ""; },
                          .store = &store,
                          .run_job = RunJobNever});
  EXPECT_TRUE(HasError(world.RunToCompletion(history.QueryCopies({0, 1, 1, {1}}, 1s)),
                       ErrorCode::kTimeout));
}

}  // namespace
}  // namespace spindown
