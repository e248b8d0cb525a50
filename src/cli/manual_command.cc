#include "cli/manual_command.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "base/config/settings.h"

namespace spindown {
namespace {

constexpr std::string_view kConventions =
    "Exit codes are 0 for success, 1 for failure and 2 for invalid usage. Errors and progress go\n"
    "to standard error. The size suffixes K, M, G and T are powers of 1,024.";
constexpr std::string_view kClientOptionScope =
    "The commands status, volume, snapshot, backup, power, node, disk, unlisted, config, events "
    "and\n"
    "replay call the HTTP API, and accept these options.";

// Returns `command` and its descendants in depth-first order.
std::vector<CommandDescription> FlattenCommands(const CommandDescription& command) {
  std::vector<CommandDescription> commands = {command};
  for (const CommandDescription& subcommand : command.subcommands) {
    std::ranges::move(FlattenCommands(subcommand), std::back_inserter(commands));
  }
  return commands;
}

struct ManualSection {
  std::string heading;
  std::string usage;
  std::string help;
  std::vector<OptionDescription> options;
};

// Returns a section for the client options, and one for each command that has an action.
std::vector<ManualSection> ListSections(const CommandDescription& root) {
  std::vector<ManualSection> sections = {
      {.heading = "Client options", .help = std::string(kClientOptionScope)}};
  for (const CommandDescription& command : FlattenCommands(root)) {
    if (!command.subcommands.empty()) continue;
    ManualSection section = {
        .heading = command.path, .usage = FormatUsage(command), .help = command.help};
    std::vector<OptionDescription> client_options;
    for (const OptionDescription& option : command.options) {
      (option.is_client_option ? client_options : section.options).push_back(option);
    }
    if (!client_options.empty()) sections.front().options = std::move(client_options);
    sections.push_back(std::move(section));
  }
  return sections;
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
  for (const ManualSection& section : ListSections(root)) {
    fmt::print(".SS {}\n{}\n", EscapeRoff(section.usage.empty() ? section.heading : section.usage),
               EscapeRoff(section.help));
    for (const OptionDescription& option : section.options) {
      fmt::print(".TP\n.B {}\n{}\n", EscapeRoff(FormatOptionSyntax(option)),
                 EscapeRoff(FormatOptionHelp(option)));
    }
  }
  fmt::print(".SH SEE ALSO\n/usr/share/doc/spindown/README.md\n");
}

void PrintCommandReference(const CommandDescription& root) {
  fmt::print("# Commands\n\n<!-- `make docs` generates this file. -->\n\n{}\n", kConventions);
  for (const ManualSection& section : ListSections(root)) {
    fmt::print("\n## {}\n\n{}\n", section.heading, section.help);
    if (!section.usage.empty()) fmt::print("\n    {}\n", section.usage);
    if (!section.options.empty()) fmt::print("\n| Argument | Meaning |\n| --- | --- |\n");
    for (const OptionDescription& option : section.options) {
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

void PrintCandidates(const std::string& context, const std::vector<std::string>& words) {
  fmt::print("    ['{}']='{}'\n", context, fmt::join(words, " "));
}

void PrintBashCompletion(const CommandDescription& root) {
  fmt::print("_complete_spindown() {{\n  local -A candidates=(\n");
  for (const CommandDescription& command : FlattenCommands(root)) {
    std::vector<std::string> words = {"--help"};
    for (const auto& subcommand : command.subcommands) words.push_back(subcommand.name);
    for (const OptionDescription& option : command.options) {
      if (option.is_positional()) {
        words.insert(words.end(), option.choices.begin(), option.choices.end());
        continue;
      }
      words.push_back(option.name);
      // Without choices, Bash completes the value as a file name.
      if (!option.value_name.empty()) {
        PrintCandidates(command.path + " " + option.name, option.choices);
      }
    }
    PrintCandidates(command.path, words);
  }
  fmt::print("{}", R"script(  )
  local path=spindown word
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    if [[ $word != -* && -n ${candidates["$path $word"]-} ]]; then path+=" $word"; fi
  done
  word=${COMP_WORDS[COMP_CWORD - 1]}
  if [[ -n ${candidates["$path $word"]+defined} ]]; then path+=" $word"; fi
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
