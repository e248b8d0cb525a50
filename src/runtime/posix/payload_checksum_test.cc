#include "runtime/posix/payload_checksum.h"

#include <gtest/gtest.h>

#include "base/checksum.h"
#include "runtime/posix/testing/fixtures.h"

namespace spindown {
namespace {

TEST(PayloadChecksumTest, CachedBuffersSlicesAndZerosYieldTheChecksumOfTheBytes) {
  const Payload large = Payload::FromBytes(GenerateRandomBytes((300 * kKiB) + 7));
  Payload payload;
  for (const Payload& part :
       {large, Payload::FromZeros(kMiB), large, large.Slice(0, 100 * kKiB), large}) {
    payload.Append(part);
    EXPECT_EQ(ComputePayloadCrc32c(payload), ComputeCrc32c(payload.ToString()));
  }
}

}  // namespace
}  // namespace spindown
