#pragma once

// The command tree as data, from which --help, the manuals and the completion script are generated.

#include <string>
#include <vector>

namespace spindown {

struct OptionDescription {
  std::string name;        // "--size", or "NAME" for a positional argument.
  std::string value_name;  // Empty for a flag or a positional argument.
  std::string default_value;
  std::string help;
  std::vector<std::string> choices;
  bool is_required = false;
  bool is_repeatable = false;
  bool is_client_option = false;  // Every command that calls the HTTP API has it.

  bool is_positional() const { return !name.starts_with('-'); }
};

struct CommandDescription {
  std::string name;
  std::string path;  // Such as "spindown volume create".
  std::string help;
  std::vector<OptionDescription> options;
  std::vector<CommandDescription> subcommands;
};

// Returns text such as "--size SIZE".
std::string FormatOptionSyntax(const OptionDescription& option);
// Returns the help text with the choices and the default.
std::string FormatOptionHelp(const OptionDescription& option);
// Returns text such as "spindown volume create NAME --size SIZE [OPTION]...".
std::string FormatUsage(const CommandDescription& command);
// Returns the output of --help.
std::string FormatHelp(const CommandDescription& command);

}  // namespace spindown
