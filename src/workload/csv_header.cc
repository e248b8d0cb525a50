#include "workload/csv_header.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "base/units.h"

namespace spindown {
namespace {

struct UnitSpelling {
  std::string_view names;
  CsvUnit unit;
  CsvScale scale;
};

// "KB", "MB" and "blocks" are absent because their sizes are ambiguous.
constexpr auto kUnitSpellings = std::to_array<UnitSpelling>({
    {"b byte bytes", CsvUnit::kBytes, {}},
    {"sector sectors", CsvUnit::kBytes, {kSectorSize}},
    {"kib", CsvUnit::kBytes, {kKiB}},
    {"mib", CsvUnit::kBytes, {kMiB}},
    {"gib", CsvUnit::kBytes, {kGiB}},
    {"tib", CsvUnit::kBytes, {kTiB}},
    {"ns nsec nanoseconds", CsvUnit::kMicroseconds, {.divisor = 1000}},
    {"100ns", CsvUnit::kMicroseconds, {.divisor = 10}},
    {"us \u00B5s \u03BCs usec microseconds", CsvUnit::kMicroseconds, {}},
    {"ms msec milliseconds", CsvUnit::kMicroseconds, {1000}},
    {"s sec seconds", CsvUnit::kMicroseconds, {1'000'000}},
});

bool ContainsWord(std::string_view words, std::string_view word) {
  return fmt::format(" {} ", words).contains(fmt::format(" {} ", word));
}

bool IsFieldMapped(const std::vector<CsvSource>& sources, size_t field_index) {
  return std::ranges::count(sources, std::optional(field_index), &CsvSource::field_index) > 0;
}

std::string_view DescribeUnits(CsvUnit unit) {
  if (unit == CsvUnit::kBytes) return " in bytes, sectors, KiB, MiB, GiB or TiB";
  return unit == CsvUnit::kMicroseconds ? " in s, ms, us or ns" : "";
}

}  // namespace

std::optional<CsvScale> MatchHeading(std::string_view heading, const CsvColumn& column) {
  std::vector<std::string> words = absl::StrSplit(absl::AsciiStrToLower(std::string(heading)),
                                                  absl::ByAnyChar(" _-./#()[]"), absl::SkipEmpty());
  std::erase(words, "in");
  for (auto split = words.end(); split != words.begin(); --split) {
    const std::string name = fmt::to_string(fmt::join(words.begin(), split, ""));
    const std::string unit = fmt::to_string(fmt::join(split, words.end(), ""));
    if (!ContainsWord(column.aliases, name)) continue;
    for (const UnitSpelling& spelling : kUnitSpellings) {
      // A name such as "sectors" is also its unit.
      if (spelling.unit == column.unit &&
          ContainsWord(spelling.names, unit.empty() ? name : unit)) {
        return spelling.scale;
      }
    }
    if (unit.empty()) return column.default_scale;
  }
  return std::nullopt;
}

Result<std::vector<CsvSource>> MapHeader(std::span<const std::string> header,
                                         std::span<const CsvColumn> columns) {
  std::vector<CsvSource> sources;
  for (const CsvColumn& column : columns) {
    CsvSource& source = sources.emplace_back(std::nullopt, column.default_scale);
    for (size_t index = 0; index < header.size(); ++index) {
      const std::optional<CsvScale> scale = MatchHeading(header[index], column);
      if (!scale) continue;
      if (source.field_index) {
        return MakeError(ErrorCode::kCorrupt, "the header has both {:?} and {:?} for {}",
                         header[*source.field_index], header[index], column.name);
      }
      source = {index, *scale};
    }
  }
  for (size_t index = 0; index < columns.size(); ++index) {
    const CsvColumn& column = columns[index];
    if (sources[index].field_index) continue;
    // An unknown heading in the usual position is harmless unless it could name a unit.
    if ((index >= header.size() || column.unit == CsvUnit::kNone) &&
        !IsFieldMapped(sources, index)) {
      sources[index].field_index = index;
    } else if (!column.is_optional || header.size() >= columns.size()) {
      return MakeError(ErrorCode::kCorrupt, "the header has the columns {}; expected one for {}{}",
                       fmt::join(header, ","), column.name, DescribeUnits(column.unit));
    }
  }
  return sources;
}

}  // namespace spindown
