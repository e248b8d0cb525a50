#include "cli/manual_command.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "base/config/settings.h"

namespace spindown {
namespace {

constexpr std::string_view kConventions =
    "Exit codes are 0 for success, 1 for failure and 2 for invalid usage. Errors and progress go\n"
    "to standard error. The size suffixes K, M, G and T are powers of 1,024. The environment\n"
    "variables SPINDOWN_DIR, SPINDOWN_TOKEN_FILE and SPINDOWN_CA_FILE supply defaults for the\n"
    "cluster directory, the token file and the CA file.";

// Returns `command` and its descendants in depth-first order, each named by its full path.
std::vector<CommandDescription> FlattenCommands(const CommandDescription& command) {
  std::vector<CommandDescription> commands = {command};
  for (CommandDescription subcommand : command.subcommands) {
    subcommand.name = command.name + " " + subcommand.name;
    std::ranges::move(FlattenCommands(subcommand), std::back_inserter(commands));
  }
  return commands;
}

std::string FormatOptionSyntax(const OptionDescription& option) {
  return option.value_name.empty() ? option.name : option.name + " " + option.value_name;
}

std::string FormatOptionHelp(const OptionDescription& option) {
  if (option.is_required) return option.help + " Required.";
  if (option.default_value.empty()) return option.help;
  return fmt::format("{} Default: {}.", option.help, option.default_value);
}

std::string EscapeRoff(const std::string& text) {
  return "\\&" + absl::StrReplaceAll(text, {{"\\", "\\e"}, {"-", "\\-"}, {"`", "\\(aq"}});
}

std::string EscapeTableCell(const std::string& text) {
  return absl::StrReplaceAll(text, {{"|", "\\|"}});
}

void PrintManPage(const CommandDescription& root) {
  fmt::print(
      ".TH SPINDOWN 1\n.SH NAME\nspindown \\- {}\n.SH SYNOPSIS\n.B spindown\n"
      "COMMAND [OPTION]...\n.SH DESCRIPTION\n{}\n.SH COMMANDS\n",
      root.help, kConventions);
  for (const CommandDescription& command : FlattenCommands(root)) {
    if (!command.subcommands.empty()) continue;
    fmt::print(".SS {}\n{}\n", EscapeRoff(command.name), EscapeRoff(command.help));
    for (const OptionDescription& option : command.options) {
      fmt::print(".TP\n.B {}\n{}\n", EscapeRoff(FormatOptionSyntax(option)),
                 EscapeRoff(FormatOptionHelp(option)));
    }
  }
  fmt::print(".SH SEE ALSO\n/usr/share/doc/spindown/README.md\n");
}

void PrintCommandReference(const CommandDescription& root) {
  fmt::print("# Commands\n\n<!-- `make docs` generates this file. -->\n\n{}\n", kConventions);
  for (const CommandDescription& command : FlattenCommands(root)) {
    if (!command.subcommands.empty()) continue;
    fmt::print("\n## {}\n\n{}\n", command.name, command.help);
    if (!command.options.empty()) fmt::print("\n| Argument | Meaning |\n| --- | --- |\n");
    for (const OptionDescription& option : command.options) {
      fmt::print("| `{}` | {} |\n", EscapeTableCell(FormatOptionSyntax(option)),
                 EscapeTableCell(FormatOptionHelp(option)));
    }
  }
}

void PrintSettingReference(const CommandDescription& /*root*/) {
  fmt::print(
      "# Settings\n\n<!-- `make docs` generates this file. -->\n\n"
      "[Configuration](configuration.md) explains how to set them.\n");
  std::string current_section;
  for (const SettingDescription& setting : DescribeSettings({})) {
    const std::string section = setting.key.substr(0, setting.key.find('.'));
    if (std::exchange(current_section, section) != section) {
      fmt::print("\n## {}\n\n| Key | Default | Values | Meaning |\n| --- | --- | --- | --- |\n",
                 section);
    }
    fmt::print("| `{}` | {} | {} | {} |\n", setting.key, setting.value, setting.allowed_values,
               EscapeTableCell(setting.help));
  }
}

void PrintBashCompletion(const CommandDescription& root) {
  fmt::print("_complete_spindown() {{\n  local -A candidates=(\n");
  for (const CommandDescription& command : FlattenCommands(root)) {
    std::vector<std::string> words = {"--help"};
    for (const auto& subcommand : command.subcommands) words.push_back(subcommand.name);
    for (const OptionDescription& option : command.options) {
      if (option.name.starts_with('-')) words.push_back(option.name);
    }
    fmt::print("    ['{}']='{}'\n", command.name, fmt::join(words, " "));
  }
  fmt::print("{}", R"script(  )
  local path=spindown word
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    if [[ -n ${candidates["$path $word"]-} ]]; then path+=" $word"; fi
  done
  mapfile -t COMPREPLY < <(compgen -W "${candidates[$path]}" -- "${COMP_WORDS[COMP_CWORD]}")
}
complete -o default -F _complete_spindown spindown
)script");
}

}  // namespace

void AddManualCommand(Command root) {
  Command group = root.AddSubcommand("manual", "Print generated documentation.");
  const auto add_format = [&](const char* name, auto print, const char* help) {
    group.AddSubcommand(name, help).SetAction([root, print] {
      print(root.Describe());
      return Result<>();
    });
  };
  add_format("man-page", PrintManPage, "Print the manual page in roff format.");
  add_format("commands", PrintCommandReference, "Print the command reference as Markdown.");
  add_format("settings", PrintSettingReference, "Print the settings reference as Markdown.");
  add_format("bash-completion", PrintBashCompletion, "Print the completion script for Bash.");
}

}  // namespace spindown
