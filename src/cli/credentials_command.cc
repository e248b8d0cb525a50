#include "cli/credentials_command.h"

#include <absl/strings/str_split.h>

#include "base/result_macros.h"
#include "deployment/credentials.h"

namespace spindown {
namespace {

struct CredentialsOptions {
  std::string directory;
  std::vector<std::string> hosts;
  std::vector<std::string> clients;
};

Result<> CreateCredentials(const CredentialsOptions& options) {
  SPINDOWN_RETURN_IF_ERROR(CreateClusterCredentials(options.directory));
  fmt::print("{}\n", options.directory);
  for (const std::string& names : options.hosts) {
    SPINDOWN_ASSIGN_OR_RETURN(const auto directory,
                              CreateHostCredentials(options.directory, absl::StrSplit(names, ',')));
    fmt::print("{}\n", directory.string());
  }
  for (const std::string& name : options.clients) {
    SPINDOWN_ASSIGN_OR_RETURN(const auto directory,
                              CreateClientCredentials(options.directory, name));
    fmt::print("{}\n", directory.string());
  }
  return {};
}

}  // namespace

void AddCredentialsCommand(Command root) {
  Command command =
      root.AddSubcommand("credentials", "Create certificates, tokens and passwords.")
          .AddSubcommand("create",
                         "Create the CAs, API tokens and BMC password if they are missing, issue "
                         "certificates, and print the directories.");
  CredentialsOptions& options = command.BindAction(CreateCredentials);
  command.AddOption("--dir", options.directory, "Directory of the credentials.")
      .SetValueName("DIR")
      .Require();
  command.AddOption("--host", options.hosts, "DNS names and IP addresses of one cluster host.")
      .SetValueName("NAME[,NAME]");
  command.AddOption("--client", options.clients, "Name of an NBD client.").SetValueName("NAME");
}

}  // namespace spindown
