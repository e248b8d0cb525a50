#include "cli/command_description.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

namespace spindown {
namespace {

constexpr size_t kLineWidth = 100;
constexpr size_t kTermColumnWidth = 27;

// Returns `term`, and `text` wrapped in a second column.
std::string FormatEntry(const std::string& term, const std::string& text) {
  std::string entry;
  std::string line = fmt::format("{:{}}", "  " + term + " ", kTermColumnWidth);
  for (const std::string& word : std::vector<std::string>(absl::StrSplit(text, ' '))) {
    if (line.size() + word.size() >= kLineWidth) {
      entry += line + "\n";
      line.assign(kTermColumnWidth, ' ');
    }
    line += " " + word;
  }
  return entry + line + "\n";
}

std::string FormatSection(std::string_view heading, const std::string& entries) {
  return entries.empty() ? "" : fmt::format("\n{}:\n{}", heading, entries);
}

}  // namespace

std::string FormatOptionSyntax(const OptionDescription& option) {
  return fmt::format("{}{}{}{}", option.name, option.value_name.empty() ? "" : " ",
                     option.value_name, option.is_repeatable ? "..." : "");
}

std::string FormatOptionHelp(const OptionDescription& option) {
  std::string help = option.help;
  if (!option.choices.empty()) help += fmt::format(" Values: {}.", fmt::join(option.choices, ", "));
  if (!option.default_value.empty()) help += fmt::format(" Default: {}.", option.default_value);
  return help;
}

std::string FormatUsage(const CommandDescription& command) {
  if (!command.subcommands.empty()) return command.path + " COMMAND";
  std::string arguments;
  std::string options;
  bool has_optional_options = false;
  for (const OptionDescription& option : command.options) {
    const std::string syntax = FormatOptionSyntax(option);
    if (option.is_positional()) {
      arguments += option.is_required ? " " + syntax : " [" + syntax + "]";
    } else if (option.is_required) {
      options += " " + syntax;
    } else {
      has_optional_options = true;
    }
  }
  return command.path + arguments + options + (has_optional_options ? " [OPTION]..." : "");
}

std::string FormatHelp(const CommandDescription& command) {
  std::string commands;
  for (const CommandDescription& subcommand : command.subcommands) {
    commands += FormatEntry(subcommand.name, subcommand.help);
  }
  std::string options;
  std::string client_options;
  for (const OptionDescription& option : command.options) {
    std::string& section = option.is_client_option ? client_options : options;
    section += FormatEntry(FormatOptionSyntax(option), FormatOptionHelp(option));
  }
  return fmt::format("Usage: {}\n\n{}\n{}{}{}", FormatUsage(command), command.help,
                     FormatSection("Commands", commands), FormatSection("Arguments", options),
                     FormatSection("Client options", client_options));
}

}  // namespace spindown
