#include "cli/table.h"

#include <gtest/gtest.h>

namespace spindown {
namespace {

TEST(TableTest, ColumnsFitTheirWidestCellAndAbsentValuesAreDashes) {
  const ApiJson rows = ApiJson::parse(R"([{"name": "database", "size": 1536, "homes": ["a", "b"]},
                                          {"name": "", "size": null}])");
  EXPECT_EQ(
      FormatTable(rows, {{"NAME", "name"}, {"SIZE", "size", FormatSizeValue}, {"H", "homes"}}),
      "NAME      SIZE  H\n"
      "database  1.5K  a,b\n"
      "-         -     -\n");
}

TEST(TableTest, EmptyTableKeepsItsHeadings) {
  EXPECT_EQ(FormatTable(ApiJson::array(), {{"NAME", "name"}, {"SIZE", "size"}}), "NAME  SIZE\n");
}

TEST(TableTest, FieldValuesAreAligned) {
  EXPECT_EQ(FormatFields({{"watts", 4.64}, {"soft", true}}, {{"Watts", "watts"}, {"Soft", "soft"}}),
            "Watts:  4.6\n"
            "Soft:   yes\n");
}

}  // namespace
}  // namespace spindown
