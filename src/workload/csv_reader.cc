#include "workload/csv_reader.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "base/result_macros.h"
#include "base/text.h"
#include "base/units.h"

namespace spindown {
namespace {

bool IsPadding(char character) { return character == ' ' || character == '\t' || character == '"'; }

std::string_view TrimField(std::string_view field) {
  while (!field.empty() && IsPadding(field.front())) field.remove_prefix(1);
  while (!field.empty() && IsPadding(field.back())) field.remove_suffix(1);
  return field;
}

void DropTrailingEmptyFields(std::vector<std::string_view>& fields) {
  while (!fields.empty() && fields.back().empty()) fields.pop_back();
}

struct Decimal {
  uint64_t whole = 0;
  double fraction = 0;
};

// Rejects an exponent that implies further digits, as in 1.58E+15: a spreadsheet has rounded it.
std::optional<Decimal> ParseDecimal(std::string_view text) {
  if (const Result<uint64_t> whole = ParseUnsigned(text)) return Decimal{*whole};
  const std::string_view mantissa = text.substr(0, text.find_first_of("eE"));
  std::string_view exponent_text = mantissa == text ? "0" : text.substr(mantissa.size() + 1);
  if (exponent_text.starts_with('+')) exponent_text.remove_prefix(1);
  const Result<uint64_t> exponent = ParseUnsigned(exponent_text);
  const size_t point_index = std::min(mantissa.find('.'), mantissa.size());
  const std::string digits = std::string(mantissa).erase(point_index, 1);
  if (!exponent || *exponent > digits.size() - point_index ||
      !std::ranges::all_of(digits, absl::ascii_isdigit)) {
    return std::nullopt;
  }
  const Result<uint64_t> whole = ParseUnsigned(digits.substr(0, point_index + *exponent));
  if (!whole) return std::nullopt;
  return Decimal{*whole, ParseNumber("0." + digits.substr(point_index + *exponent)).value_or(0)};
}

bool IsNumber(std::string_view field) { return ParseNumber(field).has_value(); }

bool EqualsIgnoringCase(std::string_view left, std::string_view right) {
  return std::ranges::equal(left, right, {}, absl::ascii_tolower, absl::ascii_tolower);
}

}  // namespace

Result<CsvReader> CsvReader::Open(const std::string& path) {
  SPINDOWN_ASSIGN_OR_RETURN(LineReader lines, LineReader::Open(path));
  return CsvReader(std::move(lines));
}

Result<bool> CsvReader::ReadRow() {
  while (true) {
    std::string_view line;
    SPINDOWN_ASSIGN_OR_RETURN(const bool has_line, lines_.ReadLine(line));
    if (!has_line) return false;
    SplitLine(line);
    if (fields_.empty() || line == "#" || line.starts_with("# ")) continue;
    has_data_row_ = has_data_row_ || std::ranges::any_of(fields_, IsNumber);
    if (has_data_row_) break;
    if (fields_.size() == 1) continue;
    has_several_header_rows_ = !header_.empty();
    header_.assign(fields_.begin(), fields_.end());
    header_line_number_ = lines_.line_number();
  }
  if (!columns_.empty()) SPINDOWN_RETURN_IF_ERROR(ArrangeFields());
  return true;
}

void CsvReader::SplitLine(std::string_view line) {
  const size_t separator_index = line.find_first_of(",;\t|");
  const char separator = separator_index == std::string_view::npos ? ',' : line[separator_index];
  fields_.clear();
  for (size_t start = 0; start < line.size();) {
    const size_t end = std::min(line.find(separator, start), line.size());
    fields_.push_back(TrimField(line.substr(start, end - start)));
    start = end + 1;
  }
  DropTrailingEmptyFields(fields_);
}

bool CsvReader::HasHeading(const CsvColumn& column) const {
  return std::ranges::any_of(header_, [&](const std::string& heading) {
    return MatchHeading(heading, column).has_value();
  });
}

Result<> CsvReader::SetColumns(std::span<const CsvColumn> columns) {
  const bool is_title =
      !has_several_header_rows_ && header_.size() < fields_.size() &&
      std::ranges::none_of(columns, [&](const CsvColumn& column) { return HasHeading(column); });
  if (is_title) header_.clear();
  Result<std::vector<CsvSource>> sources = MapHeader(header_, columns);
  if (!sources) return lines_.MakeLineError(header_line_number_, sources.error().message);
  columns_ = columns;
  sources_ = *std::move(sources);
  return ArrangeFields();
}

Result<> CsvReader::ArrangeFields() {
  if (fields_.size() > std::max(header_.size(), columns_.size())) return CheckFieldCount(0);
  file_fields_.swap(fields_);
  fields_.clear();
  for (const CsvSource& source : sources_) {
    const size_t index = source.field_index.value_or(file_fields_.size());
    fields_.push_back(index < file_fields_.size() ? file_fields_[index] : "");
  }
  DropTrailingEmptyFields(fields_);
  return {};
}

Result<> CsvReader::CheckFieldCount(size_t required_count) const {
  if (fields_.size() >= required_count && fields_.size() <= columns_.size()) return {};
  std::vector<std::string_view> names;
  for (const CsvColumn& column : columns_) names.push_back(column.name);
  return MakeRowError(
      fmt::format("the row has {} fields; expected {}", fields_.size(), fmt::join(names, ",")));
}

Result<uint64_t> CsvReader::GetUnsigned(size_t column, uint64_t maximum) const {
  const auto [multiplier, divisor] = sources_[column].scale;
  const std::optional<Decimal> number = ParseDecimal(fields_[column]);
  if (number && (number->fraction == 0 || multiplier > 1) &&
      number->whole / divisor <= maximum / multiplier) {
    const uint64_t value =
        (number->whole / divisor * multiplier) + std::llround(number->fraction * multiplier);
    if (value <= maximum) return value;
  }
  return MakeFieldError(
      column, fmt::format("{} from 0 to {}", multiplier > 1 ? "a number" : "an integer",
                          std::min(maximum / multiplier, UINT64_MAX / divisor) * divisor));
}

Result<std::string_view> CsvReader::GetIdentifier(size_t column) const {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("_-.").contains(character);
  };
  const std::string_view field = fields_[column];
  const bool is_missing_value =
      EqualsIgnoringCase(field, "nan") || EqualsIgnoringCase(field, "inf");
  if (is_missing_value || field.ends_with('.')) return MakeFieldError(column, "an identifier");
  if (!field.empty() && std::ranges::all_of(field, is_allowed)) return field;
  return MakeFieldError(column, "ASCII letters, digits, '_', '-' or '.'");
}

Result<size_t> CsvReader::GetChoice(size_t column,
                                    std::span<const std::string_view> choices) const {
  for (size_t index = 0; index < choices.size(); ++index) {
    if (EqualsIgnoringCase(fields_[column], choices[index])) return index;
  }
  return MakeFieldError(column, fmt::format("one of {}", fmt::join(choices, ", ")));
}

std::unexpected<Error> CsvReader::MakeRowError(std::string_view cause) const {
  return lines_.MakeLineError(cause);
}

std::unexpected<Error> CsvReader::MakeFieldError(size_t column, std::string_view expected) const {
  return MakeRowError(
      fmt::format("{} is \"{}\"; expected {}", columns_[column].name, fields_[column], expected));
}

}  // namespace spindown
