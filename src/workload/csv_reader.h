#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "workload/csv_header.h"
#include "workload/line_reader.h"

namespace spindown {

// Streams the data rows of a file whose fields are numbers and identifiers.
// Fields are separated by a comma, semicolon, tab or vertical bar, and may be quoted or padded.
// Blank lines, "# " comments and leading rows without a number are skipped; the last such row with
// several fields is the header, which gives the order and the units of the columns.
// Invalid contents yield kCorrupt with a message that starts with "path:line: ".
class CsvReader {
 public:
  static Result<CsvReader> Open(const std::string& path);
  explicit CsvReader(LineReader lines) : lines_(std::move(lines)) {}

  // Advances to the next data row. Returns false at the end of the file.
  Result<bool> ReadRow();
  // In the order of SetColumns, without trailing empty fields. Valid until the next ReadRow.
  std::span<const std::string_view> fields() const { return fields_; }

  bool HasHeading(const CsvColumn& column) const;
  // Call it once, after the first ReadRow. `columns` must outlive the reader.
  Result<> SetColumns(std::span<const CsvColumn> columns);
  // Fails unless the row has at least `required_count` fields, and at most one for each column.
  Result<> CheckFieldCount(size_t required_count) const;
  // Converts to the column's unit. A value in a larger unit can have a fraction.
  Result<uint64_t> GetUnsigned(size_t column, uint64_t maximum) const;
  // Accepts ASCII letters, digits, '_', '-' and '.'.
  Result<std::string_view> GetIdentifier(size_t column) const;
  // Returns the index of the field in `choices`, ignoring letter case.
  Result<size_t> GetChoice(size_t column, std::span<const std::string_view> choices) const;

  std::unexpected<Error> MakeRowError(std::string_view cause) const;
  std::unexpected<Error> MakeFieldError(size_t column, std::string_view expected) const;

 private:
  void SplitLine(std::string_view line);
  Result<> ArrangeFields();

  LineReader lines_;
  bool has_data_row_ = false;
  std::vector<std::string> header_;
  uint64_t header_line_number_ = 0;
  bool has_several_header_rows_ = false;
  std::span<const CsvColumn> columns_;
  std::vector<CsvSource> sources_;
  std::vector<std::string_view> file_fields_;  // In the file's order.
  std::vector<std::string_view> fields_;
};

}  // namespace spindown
