#include "cli/evacuation.h"

#include <thread>

#include "base/result_macros.h"

namespace spindown {

Result<ApiJson> WaitUntilEvacuated(const ClientOptions& options, const ApiRequest& request) {
  constexpr Duration kPollInterval = 500ms;
  SPINDOWN_ASSIGN_OR_RETURN(const auto client, options.Connect());
  uint64_t reported_count = 0;
  while (true) {
    SPINDOWN_ASSIGN_OR_RETURN(ApiJson response, client->Call(request));
    const uint64_t home_count = response.at("home_count");
    if (home_count == 0 && response.at("live_log_bytes") == 0 &&
        response.value("replacement", ApiJson()) != "evacuating") {
      return response;
    }
    if (reported_count == 0 && home_count > 0) {
      fmt::print(stderr,
                 "The migration continues if this command is interrupted. It needs free space on "
                 "other disks.\n");
    }
    if (std::exchange(reported_count, home_count) != home_count) {
      fmt::print(stderr, "Homes left to migrate: {}\n", home_count);
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace spindown
