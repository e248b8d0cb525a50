#include "cli/evacuation.h"

#include <thread>

#include "base/result_macros.h"

namespace spindown {

Result<> WaitUntilEvacuated(const ClientOptions& options, const std::string& progress_target) {
  constexpr Duration kPollInterval = 250ms;
  SPINDOWN_ASSIGN_OR_RETURN(const auto client, options.Connect());
  for (std::string printed_line;; std::this_thread::sleep_for(kPollInterval)) {
    const Result<ApiJson> response = client->Call({.target = progress_target});
    if (HasError(response, ErrorCode::kConflict)) return ForwardError(response);
    if (!response) {
      return MakeError(response.error().code,
                       "{}; the operation is stored, so repeat the command to wait for it",
                       response.error().message);
    }
    const ApiJson& progress = *response;
    if (progress.at("is_complete") == true) return {};
    if (printed_line.empty()) {
      fmt::print(stderr, "The migration continues if this command is interrupted.\n");
    }
    const std::string reason = progress.at("blocked_reason");
    const std::string line = fmt::format(
        "Left to migrate: {} homes, {} log streams{}{}", progress.value("home_count", 0),
        progress.value("stream_count", 0), reason.empty() ? "" : "; ", reason);
    if (std::exchange(printed_line, line) != line) fmt::print(stderr, "{}\n", line);
  }
}

void PrintLosses(const ApiJson& response) {
  for (const ApiJson& volume : response.at("volumes")) {
    const std::string name = volume.at("name");
    const uint32_t working_count = volume.at("working_copies");
    if (volume.at("remaining_copies") == 0) {
      fmt::print("Volume {} has lost data: no copy remains.\n", name);
    } else if (working_count == 0) {
      fmt::print("Volume {} has lost a copy; the others are on failed nodes or disks.\n", name);
    } else {
      fmt::print("Volume {} has lost a copy; working copies left: {}.\n", name, working_count);
    }
  }
}

}  // namespace spindown
