#include <fmt/format.h>

#include "base/result_macros.h"
#include "cli/client_commands.h"
#include "cli/client_options.h"
#include "cli/status_output.h"

namespace spindown {
namespace {

Result<> ShowStatus(const ClientOptions& options) {
  const size_t limit = options.should_print_json ? ClientOptions::kPageSize : kMaxStatusRowCount;
  const std::string target = fmt::format("/v1/status?volume_limit={}", limit);
  SPINDOWN_ASSIGN_OR_RETURN(ApiJson status, options.Call({.target = target}));
  if (options.should_print_json && status.at("volumes").size() == limit) {
    SPINDOWN_ASSIGN_OR_RETURN(ApiJson list,
                              options.FetchPages("/v1/volumes", "volumes", /*is_cached=*/true));
    status["volumes"] = std::move(list.at("volumes"));
  }
  options.Print(status, PrintStatus);
  return {};
}

}  // namespace

void AddStatusCommand(Command root) {
  AddClientCommand(root, "status", ShowStatus, "Show power, gateways, nodes and volumes.");
}

}  // namespace spindown
