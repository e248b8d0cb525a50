#include "base/copy_on_write.h"

#include <gmock/gmock.h>

#include <string>

namespace spindown {
namespace {

TEST(CopyOnWriteTest, CopiesShareTheValueUntilOneIsModified) {
  CopyOnWrite<std::string> original = std::string("first");
  const CopyOnWrite<std::string> copy = original;
  EXPECT_EQ(&*original, &*copy);
  original.GetMutable() = "second";
  EXPECT_EQ(*copy, "first");
  const std::string* const address = &*original;
  EXPECT_EQ(&original.GetMutable(), address);
}

TEST(CopyOnWriteTest, ModificationLeavesTheDefaultValueUnchanged) {
  CopyOnWrite<std::string> modified;
  modified.GetMutable() = "text";
  EXPECT_EQ(*CopyOnWrite<std::string>(), "");
}

}  // namespace
}  // namespace spindown
