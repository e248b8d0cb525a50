#include "cli/power_request.h"

#include <absl/strings/ascii.h>
#include <sys/utsname.h>

#include <cstdlib>

#include "base/files.h"

namespace spindown {
namespace {

std::string GetUpsName() {
  const char* const name = std::getenv("UPSNAME");
  return name == nullptr ? "" : name;
}

}  // namespace

void PowerRequestOptions::AddSourceOption(Command command, std::string_view default_description) {
  command
      .AddOption("--source", source,
                 fmt::format("Owner of the request. Default: {}.", default_description))
      .SetValueName("NAME");
}

bool PowerRequestOptions::HasNamedSource() const {
  return !source.empty() || !GetUpsName().empty();
}

PowerOrigin PowerRequestOptions::MakeOrigin() const {
  utsname system{};
  uname(&system);
  const std::string host = std::data(system.nodename);
  const std::string default_source = GetUpsName().empty() ? host : host + "/" + GetUpsName();
  std::string boot_id = ReadFile("/proc/sys/kernel/random/boot_id").value_or("");
  absl::StripAsciiWhitespace(&boot_id);
  return {.source = source.empty() ? default_source : source,
          .host = host,
          .boot_id = boot_id,
          .monotonic_ns =
              static_cast<uint64_t>(std::chrono::steady_clock::now().time_since_epoch() / 1ns)};
}

}  // namespace spindown
