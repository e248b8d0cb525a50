#include "base/packed_vector.h"

#include <gmock/gmock.h>

namespace spindown {
namespace {

struct Element {
  uint64_t number = 0;
  std::vector<std::string> texts;
  bool operator==(const Element&) const = default;
};

TEST(PackedVectorTest, EveryAccessReturnsTheOriginalElements) {
  const std::vector<Element> elements = {{UINT64_MAX, {"a", std::string(300, 'b')}}, {}, {7, {""}}};
  const PackedVector<Element> packed = elements;
  ASSERT_EQ(packed.size(), 3);
  EXPECT_EQ(packed.Unpack(), elements);
  EXPECT_EQ(packed[2], elements[2]);
  EXPECT_TRUE(std::ranges::equal(packed, elements));
}

TEST(PackedVectorTest, EmptyVectorHasNoElements) {
  const PackedVector<Element> packed = std::vector<Element>();
  EXPECT_EQ(packed.size(), 0);
  EXPECT_TRUE(packed.empty());
  EXPECT_TRUE(packed.begin() == packed.end());
  EXPECT_TRUE(packed.Unpack().empty());
}

}  // namespace
}  // namespace spindown
