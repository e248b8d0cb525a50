#pragma once

#include <nlohmann/json.hpp>

#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/text.h"
#include "base/units.h"
#include "http/http_message.h"

namespace spindown {

// Reads the fields of a JSON request body. A field that is absent or null leaves its value
// unchanged. Errors are kInvalidArgument and name the field.
class BodyReader {
 public:
  explicit BodyReader(std::string_view body);

  template <typename T>
  void ReadOptional(const char* name, T& value) {
    const auto field = fields_.find(name);
    if (field == fields_.end()) return;
    if (const Result<> converted = field->is_null() ? Result<>() : Convert(*field, value);
        !converted) {
      SetError(fmt::format("invalid field {}: {}", name, converted.error().message));
    }
    fields_.erase(field);
  }

  template <typename T>
  void ReadRequired(const char* name, T& value) {
    if (fields_[name].is_null()) SetError(fmt::format("the field {} is required", name));
    ReadOptional(name, value);
  }

  // Returns the first error, or an error for a field that was not read.
  Result<> Finish();

 private:
  static Result<> Convert(const nlohmann::json& field, bool& value);
  static Result<> Convert(const nlohmann::json& field, uint32_t& value);
  static Result<> Convert(const nlohmann::json& field, uint64_t& value);
  static Result<> Convert(const nlohmann::json& field, double& value);
  static Result<> Convert(const nlohmann::json& field, std::string& value);
  static Result<> Convert(const nlohmann::json& field, VolumeClass& value);
  // Accepts a positive number of seconds, up to a year.
  static Result<> Convert(const nlohmann::json& field, Duration& value);
  template <typename T>
  static Result<> Convert(const nlohmann::json& field, std::optional<T>& value) {
    return Convert(field, value.emplace());
  }

  // A null member yields an unset value.
  static Result<> Convert(const nlohmann::json& field,
                          std::map<std::string, std::optional<std::string>>& values);

  template <typename T>
  static Result<> Convert(const nlohmann::json& field, std::vector<T>& values) {
    if (!field.is_array()) return MakeError(ErrorCode::kInvalidArgument, "expected an array");
    for (const nlohmann::json& element : field) {
      if (Result<> converted = Convert(element, values.emplace_back()); !converted) {
        return converted;
      }
    }
    return {};
  }

  void SetError(std::string message);

  nlohmann::json fields_;
  Result<> result_;
};

// Returns `fallback` if the query has no parameter `name`. `parse` is Result<T>(std::string_view).
template <typename T, typename Parser>
Result<T> ReadQueryParameter(const HttpTarget& target, std::string_view name, T fallback,
                             Parser parse) {
  const auto found = target.query.find(name);
  if (found == target.query.end()) return fallback;
  Result<T> value = parse(found->second);
  if (value) return value;
  return MakeError(ErrorCode::kInvalidArgument, "invalid query parameter {}: {}", name,
                   value.error().message);
}

// Returns true if the query parameter `name` is `alternative` rather than `fallback` or absent.
Result<bool> ReadQuerySwitch(const HttpTarget& target, std::string_view name,
                             std::string_view fallback, std::string_view alternative);

}  // namespace spindown
