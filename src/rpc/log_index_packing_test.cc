#include "rpc/log_index_packing.h"

#include <gtest/gtest.h>

#include "base/protobuf.h"

namespace spindown {
namespace {

TEST(LogIndexPackingTest, GapsAndDecreasingVersionsSurvive) {
  const FetchLogIndexResponse original{
      .entries = {{7, Version::Make(3, 9), {kTiB, 4 * kKiB}, false},
                  {8, Version::Make(1, 2), {0, kGiB}, true},
                  {90, Version::Make(3, 10), {kSectorSize, kSectorSize}, false}}};
  FetchLogIndexResponse response = original;
  PackLogIndexEntries(response);
  EXPECT_TRUE(response.entries.empty());
  UnpackLogIndexEntries(response);
  EXPECT_EQ(EncodeProtobuf(response), EncodeProtobuf(original));
  // A logger of an earlier release answers without packing.
  UnpackLogIndexEntries(response);
  EXPECT_EQ(EncodeProtobuf(response), EncodeProtobuf(original));
}

}  // namespace
}  // namespace spindown
