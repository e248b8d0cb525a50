#include "cli/table.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/text.h"

namespace spindown {
namespace {

using Row = std::vector<std::string>;

std::string FormatCell(const ApiJson& object, const Column& column) {
  const auto value = object.find(column.field);
  const std::string text = value == object.end() || value->is_null() ? "" : column.format(*value);
  return text.empty() ? "-" : text;
}

// Requires at least one row, and rows of equal length.
std::string AlignColumns(const std::vector<Row>& rows) {
  std::vector<size_t> widths(rows.front().size());
  for (const Row& row : rows) {
    for (size_t index = 0; index < row.size(); ++index) {
      widths[index] = std::max(widths[index], row[index].size());
    }
  }
  std::string text;
  for (const Row& row : rows) {
    for (size_t index = 0; index + 1 < row.size(); ++index) {
      text += fmt::format("{:{}}  ", row[index], widths[index]);
    }
    text += row.back() + "\n";
  }
  return text;
}

}  // namespace

std::string FormatValue(const ApiJson& value) {
  if (value.is_null()) return {};
  if (value.is_string()) return value.get<std::string>();
  if (value.is_boolean()) return value.get<bool>() ? "yes" : "no";
  if (value.is_number_float()) return fmt::format("{:.1f}", value.get<double>());
  if (!value.is_array()) return value.dump();
  Row elements;
  std::ranges::transform(value, std::back_inserter(elements), FormatValue);
  return fmt::to_string(fmt::join(elements, ","));
}

std::string FormatSizeValue(const ApiJson& size) { return FormatSize(size.get<uint64_t>()); }

std::string FormatTable(const ApiJson& rows, const std::vector<Column>& columns) {
  std::vector<Row> cells(1);
  for (const Column& column : columns) cells.front().emplace_back(column.heading);
  for (const ApiJson& object : rows) {
    Row& row = cells.emplace_back();
    for (const Column& column : columns) row.push_back(FormatCell(object, column));
  }
  return AlignColumns(cells);
}

std::string FormatFields(const ApiJson& object, const std::vector<Column>& columns) {
  std::vector<Row> cells;
  cells.reserve(columns.size());
  for (const Column& column : columns) {
    cells.push_back({fmt::format("{}:", column.heading), FormatCell(object, column)});
  }
  return AlignColumns(cells);
}

void PrintJson(const ApiJson& value) {
  fmt::print("{}\n", value.dump(2, ' ', /*ensure_ascii=*/false, ApiJson::error_handler_t::replace));
}

}  // namespace spindown
