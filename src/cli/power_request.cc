#include "cli/power_request.h"

#include <absl/strings/ascii.h>
#include <sys/utsname.h>

#include <cstdlib>
#include <thread>

#include "base/files.h"
#include "base/result_macros.h"

namespace spindown {
namespace {

using std::chrono::steady_clock;

constexpr Duration kRetryInterval = 100ms;

std::string GetUpsName() {
  const char* const name = std::getenv("UPSNAME");
  return name == nullptr ? "" : name;
}

}  // namespace

void PowerRequestOptions::AddSourceOption(Command command) {
  command
      .AddOption("--source", source,
                 "Owner of the request. Default: the host name, and $UPSNAME if set.")
      .SetValueName("NAME");
}

bool PowerRequestOptions::HasNamedSource() const {
  return !source.empty() || !GetUpsName().empty();
}

std::string PowerRequestOptions::MakeOriginQuery() const {
  utsname system{};
  uname(&system);
  const std::string host = std::data(system.nodename);
  const std::string default_source = GetUpsName().empty() ? host : host + "/" + GetUpsName();
  std::string query =
      fmt::format("?source={}&host={}&monotonic_ns={}",
                  EncodeUrlComponent(source.empty() ? default_source : source),
                  EncodeUrlComponent(host), steady_clock::now().time_since_epoch() / 1ns);
  if (Result<std::string> boot_id = ReadFile("/proc/sys/kernel/random/boot_id")) {
    absl::StripAsciiWhitespace(&*boot_id);
    query += "&boot_id=" + *boot_id;
  }
  return query;
}

Result<ApiJson> PowerRequestOptions::CallUntilDelivered(
    Duration timeout, const std::function<ApiRequest(Duration elapsed)>& make_request) const {
  SPINDOWN_ASSIGN_OR_RETURN(const auto client, Connect());
  const TimePoint start_time = steady_clock::now();
  for (Duration elapsed{};;) {
    ApiRequest request = make_request(elapsed);
    request.retry_timeout = 0s;
    Result<ApiJson> response = client->Call(request);
    if (!HasError(response, ErrorCode::kUnavailable) && !HasError(response, ErrorCode::kTimeout) &&
        !HasError(response, ErrorCode::kNotLeader)) {
      return response;
    }
    if (elapsed == 0s) {
      fmt::print(stderr, "Retrying for {:g} s: {}\n", ToSeconds(timeout), response.error().message);
    }
    std::this_thread::sleep_for(kRetryInterval);
    elapsed = steady_clock::now() - start_time;
    if (elapsed >= timeout) return response;
  }
}

}  // namespace spindown
