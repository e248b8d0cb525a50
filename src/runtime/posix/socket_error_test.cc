#include "runtime/posix/socket_error.h"

#include <gtest/gtest.h>

namespace spindown {
namespace {

TEST(SocketErrorTest, LocalErrorIsNoEvidenceThatThePeerHasExited) {
  for (const int error_number : {EMFILE, ENETDOWN, EACCES, EADDRNOTAVAIL}) {
    EXPECT_EQ(ClassifySocketError(error_number), ErrorCode::kTimeout) << error_number;
  }
  EXPECT_EQ(ClassifySocketError(ECONNREFUSED), ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace spindown
