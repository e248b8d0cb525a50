#include "cli/client_commands.h"
#include "cli/client_options.h"
#include "cli/status_output.h"

namespace spindown {
namespace {

Result<> ShowStatus(const ClientOptions& options) {
  return options.CallAndPrint({.target = "/v1/status"}, PrintStatus);
}

}  // namespace

void AddStatusCommand(Command root) {
  AddClientCommand(root, "status", ShowStatus, "Show power, gateways, nodes and volumes.");
}

}  // namespace spindown
