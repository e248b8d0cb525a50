#include "deployment/api_response.h"

namespace spindown {
namespace {

ErrorCode GetErrorCode(unsigned status) {
  switch (status) {
    case 307:
      return ErrorCode::kNotLeader;
    case 400:
      return ErrorCode::kInvalidArgument;
    case 401:
    case 403:
      return ErrorCode::kPermissionDenied;
    case 404:
      return ErrorCode::kNotFound;
    case 503:
      return ErrorCode::kUnavailable;
    default:
      return ErrorCode::kConflict;
  }
}

}  // namespace

Result<ApiJson> ParseApiObject(const std::string& text) {
  ApiJson parsed = ApiJson::parse(text, nullptr, /*allow_exceptions=*/false);
  if (parsed.is_object()) return parsed;
  return MakeError(ErrorCode::kCorrupt, "the server's response is not a JSON object");
}

Result<std::string> TakeApiBody(HttpResponse response) {
  if (response.status / 100 == 2) return std::move(response.body);
  const ApiJson::json_pointer message_pointer("/error/message");
  const ApiJson body = ParseApiObject(response.body).value_or(ApiJson::object());
  return MakeError(GetErrorCode(response.status), "{}",
                   body.value(message_pointer, fmt::format("HTTP status {}", response.status)));
}

}  // namespace spindown
