#pragma once

// Maps the header of a CSV file to the columns that its reader expects.

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace spindown {

// The unit in which a reader returns a column.
enum class CsvUnit : uint8_t { kNone, kBytes, kMicroseconds };

// Converts the values of a file to the unit of their column.
struct CsvScale {
  uint64_t multiplier = 1;
  uint64_t divisor = 1;
};

struct CsvColumn {
  std::string_view name;
  std::string_view aliases;  // Separated by spaces; in lower case, without punctuation or a unit.
  CsvUnit unit = CsvUnit::kNone;
  CsvScale default_scale;  // Applies unless a header names a unit.
  bool is_optional = false;
};

// Where and how a file stores a column.
struct CsvSource {
  std::optional<size_t> field_index;
  CsvScale scale;
};

// Returns the scale if `heading`, such as "Time (ms)", names `column`.
std::optional<CsvScale> MatchHeading(std::string_view heading, const CsvColumn& column);

// Returns one source for each of `columns`. An empty `header` implies their order. Fails if a
// heading is ambiguous, or if no heading gives the position and unit of a required column.
Result<std::vector<CsvSource>> MapHeader(std::span<const std::string> header,
                                         std::span<const CsvColumn> columns);

}  // namespace spindown
