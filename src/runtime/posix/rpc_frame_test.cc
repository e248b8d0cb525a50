#include "runtime/posix/rpc_frame.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <cstring>

#include "base/checksum.h"
#include "rpc/rpc.h"
#include "runtime/posix/testing/fixtures.h"

namespace spindown {
namespace {

class RpcFrameTest : public testing::Test {
 protected:
  RpcFrameTest() {
    const StreamPair streams(loop);
    SPINDOWN_CHECK(SendRequestFrame(*streams.client, /*call_id=*/7, /*method=*/3,
                                    TypedMessage<Payload>(Payload::FromBytes("data"))));
    bytes = loop.Run(streams.server->ReadPayload(streams.client->GetQueuedSize()))->ToString();
  }

  Result<> ParseFrame(std::string_view input) {
    StreamPair streams(loop);
    streams.client->Send(input);
    SPINDOWN_CHECK(loop.Run(streams.client->Flush(0)));
    streams.client.reset();
    Frame frame;
    return loop.Run(ReadFrame(*streams.server, frame));
  }

  EventLoop loop;
  std::string bytes;
};

TEST_F(RpcFrameTest, EncodingIsStable) {
  EXPECT_EQ(absl::BytesToHexString(bytes),
            "5350444e040003000700000000000000020000000400000078c0ec4dbe7c6347080464617461");
  EXPECT_TRUE(ParseFrame(bytes));
}

TEST_F(RpcFrameTest, EveryBitFlipIsDetected) {
  constexpr size_t kVersionOffset = 4;
  for (size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
    std::string corrupted = bytes;
    corrupted[bit / 8] ^= 1U << (bit % 8);
    const bool is_version = bit / 8 == kVersionOffset;
    EXPECT_TRUE(HasError(ParseFrame(corrupted),
                         is_version ? ErrorCode::kUnsupportedVersion : ErrorCode::kCorrupt))
        << bit;
  }
}

TEST_F(RpcFrameTest, EveryTruncationIsDetected) {
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_TRUE(HasError(ParseFrame(bytes.substr(0, size)), ErrorCode::kUnavailable)) << size;
  }
}

TEST_F(RpcFrameTest, SizesThatOverflow32BitsAreRejected) {
  bytes.replace(20, 4, 4, '\xFF');
  const uint32_t header_checksum = ComputeCrc32c(bytes.substr(0, 28));
  std::memcpy(&bytes[28], &header_checksum, sizeof(header_checksum));
  EXPECT_TRUE(HasError(ParseFrame(bytes), ErrorCode::kLimitExceeded));
}

}  // namespace
}  // namespace spindown
