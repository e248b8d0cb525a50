#include "block_load/closed_loop_load.h"

#include <gtest/gtest.h>

#include "runtime/posix/event_loop.h"

namespace spindown {
namespace {

struct MemoryTarget final : BlockTarget {
  uint64_t GetSize() const override { return bytes.size(); }
  Future<Result<Payload>> Read(ByteRange range) override {
    return MakeReadyFuture<Result<Payload>>(
        Payload::FromBytes(bytes.substr(range.offset, range.length)));
  }
  Future<Result<Payload>> Write(uint64_t offset, const Payload& data) override {
    if (offset != dropped_offset) data.CopyTo({&bytes[offset], data.size()});
    return MakeReadyFuture<Result<Payload>>({});
  }

  std::string bytes = std::string(4 * kMiB, '\0');
  std::optional<uint64_t> dropped_offset;
};

TEST(ClosedLoopLoadTest, OneLostOverwriteIsDetected) {
  EventLoop loop;
  std::vector<std::unique_ptr<BlockTarget>> targets;
  auto& target =
      static_cast<MemoryTarget&>(*targets.emplace_back(std::make_unique<MemoryTarget>()));
  ClosedLoopLoad load(loop.clock(), std::move(targets));
  const LoadPhase write_all{.write_share = 1, .is_sequential = true};
  const LoadPhase read_all{.request_size = kMiB, .is_sequential = true};

  ASSERT_TRUE(loop.Run(load.RunPhase(write_all)));
  EXPECT_EQ(loop.Run(load.RunPhase({.write_share = 0.5})).value().latencies.count(), 1024U);
  ASSERT_TRUE(loop.Run(load.RunPhase(read_all)));

  target.dropped_offset = kMiB + (4 * kKiB);
  ASSERT_TRUE(loop.Run(load.RunPhase(write_all)));
  EXPECT_TRUE(HasError(loop.Run(load.RunPhase(read_all)), ErrorCode::kCorrupt));
}

}  // namespace
}  // namespace spindown
