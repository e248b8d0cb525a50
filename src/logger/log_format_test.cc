#include "logger/log_format.h"

#include <gtest/gtest.h>

#include <string>

namespace spindown {
namespace {

TEST(LogFormatTest, FrameThatIsZeroedAfterItsNonceIsDamaged) {
  std::string bytes = FrameEncoder().StoreFrame(kSegmentTableNonce, "body").ToString();
  ASSERT_TRUE(ParseFrame(bytes, kSegmentTableNonce));
  bytes.resize(sizeof(kSegmentTableNonce));
  bytes.resize(kSectorSize);
  EXPECT_FALSE(ParseFrame(bytes, kSegmentTableNonce));
}

}  // namespace
}  // namespace spindown
