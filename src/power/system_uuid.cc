#include "power/system_uuid.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace spindown {

Result<std::string> ParseSystemUuid(std::string_view text) {
  constexpr std::string_view kPattern = "xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx";
  std::string uuid(text);
  absl::StripAsciiWhitespace(&uuid);
  absl::AsciiStrToLower(&uuid);
  const bool is_well_formed = std::ranges::equal(uuid, kPattern, [](char actual, char expected) {
    return expected == 'x' ? absl::ascii_isxdigit(actual) : actual == expected;
  });
  if (is_well_formed && uuid.find_first_not_of("0-") != std::string::npos &&
      uuid.find_first_not_of("f-") != std::string::npos) {
    return uuid;
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "{:?} is not a system UUID; expected {}, neither all 0 nor all f", text,
                   kPattern);
}

}  // namespace spindown
