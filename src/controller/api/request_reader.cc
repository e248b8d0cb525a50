#include "controller/api/request_reader.h"

#include <array>
#include <utility>

#include "base/result_macros.h"

namespace spindown {
namespace {

template <typename T>
Result<> AssignIf(bool is_valid, const nlohmann::json& field, T& value, std::string_view expected) {
  if (is_valid) {
    field.get_to(value);
    return {};
  }
  return MakeError(ErrorCode::kInvalidArgument, "expected {}, not {:.80}", expected,
                   field.is_primitive() ? field.dump() : fmt::format("an {}", field.type_name()));
}

}  // namespace

BodyReader::BodyReader(std::string_view body)
    : fields_(nlohmann::json::parse(body, nullptr, /*allow_exceptions=*/false)) {
  if (fields_.is_object()) return;
  fields_ = nlohmann::json::object();
  SetError("the request body is not a JSON object");
}

Result<> BodyReader::Finish() {
  if (!fields_.empty()) SetError(fmt::format("unknown field {:?}", fields_.begin().key()));
  return result_;
}

Result<> BodyReader::Convert(const nlohmann::json& field, bool& value) {
  return AssignIf(field.is_boolean(), field, value, "true or false");
}

Result<> BodyReader::Convert(const nlohmann::json& field, uint32_t& value) {
  return AssignIf(field.is_number_unsigned() && std::in_range<uint32_t>(field.get<uint64_t>()),
                  field, value, "an unsigned 32-bit integer");
}

Result<> BodyReader::Convert(const nlohmann::json& field, uint64_t& value) {
  return AssignIf(field.is_number_unsigned(), field, value, "an unsigned integer");
}

Result<> BodyReader::Convert(const nlohmann::json& field, double& value) {
  return AssignIf(field.is_number(), field, value, "a number");
}

Result<> BodyReader::Convert(const nlohmann::json& field, std::string& value) {
  return AssignIf(field.is_string(), field, value, "a string");
}

Result<> BodyReader::Convert(const nlohmann::json& field,
                             std::map<std::string, std::optional<std::string>>& values) {
  if (!field.is_object()) return MakeError(ErrorCode::kInvalidArgument, "expected an object");
  for (const auto& [key, member] : field.items()) {
    std::optional<std::string>& value = values[key];
    if (!member.is_null()) SPINDOWN_RETURN_IF_ERROR(Convert(member, value));
  }
  return {};
}

Result<> BodyReader::Convert(const nlohmann::json& field, VolumeClass& value) {
  std::string name;
  SPINDOWN_RETURN_IF_ERROR(Convert(field, name));
  SPINDOWN_ASSIGN_OR_RETURN(value, ParseEnum<VolumeClass>(name));
  return {};
}

Result<> BodyReader::Convert(const nlohmann::json& field, Duration& value) {
  constexpr double kMaxSeconds = ToSeconds(std::chrono::days(366));
  double seconds = 0;
  SPINDOWN_RETURN_IF_ERROR(
      AssignIf(field.is_number() && field.get<double>() > 0 && field.get<double>() <= kMaxSeconds,
               field, seconds, "a positive number of seconds, at most a year"));
  value = FromSeconds(seconds);
  return {};
}

void BodyReader::SetError(std::string message) {
  if (result_) result_ = std::unexpected(Error{ErrorCode::kInvalidArgument, std::move(message)});
}

Result<bool> ReadQuerySwitch(const HttpTarget& target, std::string_view name,
                             std::string_view fallback, std::string_view alternative) {
  return ReadQueryParameter(target, name, false, [&](std::string_view text) -> Result<bool> {
    SPINDOWN_RETURN_IF_ERROR(ParseChoice(text, std::array{fallback, alternative}));
    return text == alternative;
  });
}

}  // namespace spindown
