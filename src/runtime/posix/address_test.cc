#include "runtime/posix/address.h"

#include <gtest/gtest.h>

namespace spindown {
namespace {

TEST(AddressTest, ValidAddressesRoundTrip) {
  for (const char* address : {"127.0.0.1:0", "storage-1.example:65535", "[::1]:10809"}) {
    EXPECT_EQ(FormatHostPort(ParseHostPort(address).value()), address);
  }
}

TEST(AddressTest, MalformedAddressesAreRejected) {
  for (const char* address :
       {"", "host", "host:", ":1", "host:65536", "host:1x", "::1:2", "[]:1"}) {
    EXPECT_TRUE(HasError(ParseHostPort(address), ErrorCode::kInvalidArgument)) << address;
  }
}

TEST(AddressTest, WildcardsAndSimilarNamesAreNotLoopback) {
  for (const char* host : {"localhost", "127.0.0.1", "127.9.9.9", "::1"}) {
    EXPECT_TRUE(IsLoopbackHost(host)) << host;
  }
  for (const char* host : {"", "0.0.0.0", "::", "127.example", "localhost.example"}) {
    EXPECT_FALSE(IsLoopbackHost(host)) << host;
  }
}

}  // namespace
}  // namespace spindown
