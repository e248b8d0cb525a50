#include "cli/client_commands.h"
#include "cli/client_options.h"
#include "cli/status_output.h"

namespace spindown {
namespace {

struct EventOptions : ClientOptions {
  std::optional<uint64_t> after_sequence;
  uint32_t limit = 100;
};

Result<> ListEvents(const EventOptions& options) {
  std::string target = fmt::format("/v1/events?limit={}", options.limit);
  if (options.after_sequence) target += fmt::format("&after={}", *options.after_sequence);
  return options.CallAndPrint({.target = target}, PrintEventTable);
}

}  // namespace

void AddEventsCommand(Command root) {
  auto [command, options] = AddClientCommand(
      root, "events", ListEvents, "List sleeps, wake-ups, power-offs and failovers with reasons.");
  command.AddOption("--after", options.after_sequence, "List the events after this number.");
  command.AddOption("--limit", options.limit, "Maximum number of events.");
}

}  // namespace spindown
