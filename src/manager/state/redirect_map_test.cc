#include "manager/state/redirect_map.h"

#include <gtest/gtest.h>

#include <span>

#include "base/random.h"

namespace spindown::manager {
namespace {

// Returns the version of each byte of `range`, or 0 where there is no entry.
std::vector<uint64_t> ListVersions(const RedirectMap& map, ByteRange range) {
  std::vector<uint64_t> versions;
  map.VisitRange(range, [&](const Redirect& entry) {
    EXPECT_GE(entry.offset, range.offset + versions.size());
    EXPECT_EQ(entry.index, entry.version.value);
    versions.resize(entry.offset - range.offset, 0);
    versions.resize(entry.end() - range.offset, entry.version.value);
    return true;
  });
  EXPECT_LE(versions.size(), range.length);
  versions.resize(range.length, 0);
  return versions;
}

TEST(RedirectMapTest, RandomOperationsMatchAnArray) {
  constexpr uint64_t kSize = 20000;
  Random random(1);
  RedirectMap map;
  std::vector<uint64_t> expected(kSize);
  const auto draw_range = [&](uint64_t max_length) {
    const uint64_t length = 1 + random.DrawBelow(max_length);
    return ByteRange{random.DrawBelow(kSize - length + 1), length};
  };
  for (uint64_t version = 1; version <= 30000; ++version) {
    const ByteRange range = draw_range(version % 500 == 0 ? 3000 : 12);
    const auto bytes = std::span(expected).subspan(range.offset, range.length);
    uint64_t replaced_size = 0;
    map.Assign(Redirect::Make(range, false, {version}, {1, version}), [&](const Redirect& part) {
      EXPECT_EQ(part.version.value, expected[part.offset]);
      replaced_size += part.length;
    });
    ASSERT_EQ(replaced_size, range.length - std::ranges::count(bytes, 0));
    std::ranges::fill(bytes, version);

    if (version % 7000 == 0) {
      map.EraseThrough(std::array{Floor{.version = {version - 1000}}});
      std::ranges::replace_if(expected, [&](uint64_t old) { return old <= version - 1000; }, 0);
    }
    const ByteRange probe = draw_range(300);
    ASSERT_TRUE(std::ranges::equal(ListVersions(map, probe),
                                   std::span(expected).subspan(probe.offset, probe.length)));
  }
  uint64_t entry_count = 0;
  map.VisitRange({0, kSize}, [&](const Redirect&) { return ++entry_count > 0; });
  EXPECT_EQ(map.entry_count(), entry_count);
  EXPECT_EQ(map.data_size(), kSize - std::ranges::count(expected, 0));
}

TEST(RedirectMapTest, ZeroRecordOfMaximumLengthHasNoDataSize) {
  RedirectMap map;
  map.Assign(Redirect::Make({0, kMaxRecordLength}, true, {1}, {1, 1}), [](const Redirect&) {});
  map.Assign(Redirect::Make({512, 512}, false, {2}, {1, 2}), [](const Redirect&) {});
  EXPECT_EQ(map.entry_count(), 3);
  EXPECT_EQ(map.data_size(), 512);
  EXPECT_EQ(ListVersions(map, {kMaxRecordLength - 1, 2}), (std::vector<uint64_t>{1, 0}));
}

}  // namespace
}  // namespace spindown::manager
