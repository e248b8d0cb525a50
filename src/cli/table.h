#pragma once

// Readable output of the API's JSON objects. A missing, null or empty field appears as "-".

#include <string>
#include <vector>

#include "deployment/api_client.h"

namespace spindown {

// Strings have no quotes, fractions have one decimal, and arrays are separated by commas.
std::string FormatValue(const ApiJson& value);
std::string FormatSizeValue(const ApiJson& size);

struct Column {
  const char* heading;
  const char* field;
  std::string (*format)(const ApiJson&) = FormatValue;
};

// One line for each object of `rows`, below a line of headings.
std::string FormatTable(const ApiJson& rows, const std::vector<Column>& columns);
// One line for each column.
std::string FormatFields(const ApiJson& object, const std::vector<Column>& columns);

// Prints `value` to standard output, and replaces bytes that are not UTF-8.
void PrintJson(const ApiJson& value);

}  // namespace spindown
