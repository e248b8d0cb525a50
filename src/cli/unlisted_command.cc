#include "cli/client_commands.h"
#include "cli/client_options.h"
#include "cli/table.h"
#include "deployment/api_requests.h"

namespace spindown {
namespace {

struct UnlistedOptions : ClientOptions {
  std::string id;
  std::string name;
  bool should_accept_gaps = false;
  bool is_forced = false;
};

Result<> ListUnlisted(const ClientOptions& options) {
  return options.CallAndPrint({.target = "/v1/unlisted"}, [](const ApiJson& response) {
    fmt::print("{}",
               FormatTable(response.at("unlisted"), {{"ID", "id"},
                                                     {"SIZE", "size_bytes", FormatSizeValue},
                                                     {"MISSING", "missing_bytes", FormatSizeValue},
                                                     {"STORED", "stored_bytes", FormatSizeValue},
                                                     {"HOMES", "homes"},
                                                     {"LOGGERS", "loggers"}}));
  });
}

Result<> AdoptUnlisted(const UnlistedOptions& options) {
  const ApiRequest request =
      MakeAdoptionRequest(options.id, options.name, options.should_accept_gaps);
  return options.CallAndPrint(request, [&](const ApiJson&) {
    fmt::print(
        "Volume {0} serves the homes of {1}. It can lack the latest writes: check its file "
        "system.\n"
        "Once it has all its copies, run: spindown unlisted discard {1}\n",
        options.name, options.id);
  });
}

Result<> DiscardUnlisted(const UnlistedOptions& options) {
  return options.CallAndPrint(MakeDiscardRequest(options.id, options.is_forced),
                              [&](const ApiJson&) { fmt::print("Discarded {}.\n", options.id); });
}

void AddIdArgument(Command command, UnlistedOptions& options) {
  command.AddOption("ID", options.id, "An ID from `unlisted list`.").RequirePathSegment().Require();
}

}  // namespace

void AddUnlistedCommand(Command root) {
  const Command group = root.AddSubcommand(
      "unlisted", "Adopt or discard data that no volume lists after a metadata restore.");
  AddClientCommand(group, "list", ListUnlisted, "List the unlisted data of each former volume.");

  auto [adopt, adopt_options] = AddClientCommand(
      group, "adopt", AdoptUnlisted, "Create a volume from unlisted homes, which may be stale.");
  AddIdArgument(adopt, adopt_options);
  adopt.AddOption("NAME", adopt_options.name, "Name of the new volume.").Require();
  adopt.AddFlag("--accept-gaps", adopt_options.should_accept_gaps,
                "Proceed although some ranges have no home. Reads of them fail.");

  auto [discard, discard_options] = AddClientCommand(
      group, "discard", DiscardUnlisted, "Erase the unlisted homes and log records with this ID.");
  AddIdArgument(discard, discard_options);
  discard.AddFlag("--force", discard_options.is_forced,
                  "Erase homes although no adopted volume has all copies of their ranges.");
}

}  // namespace spindown
