#include "cli/command.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstdio>
#include <nlohmann/json.hpp>
#include <optional>

#include "base/text.h"

namespace spindown {
namespace {

constexpr int kExitSuccess = 0;
constexpr int kExitFailure = 1;
constexpr int kExitUsage = 2;
constexpr const char* kClientOptionGroup = "client";

template <typename Parser>
CLI::Validator MakeValidator(Parser parse) {
  return CLI::Validator(
      [parse](const std::string& text) {
        const auto parsed = parse(text);
        return parsed ? std::string() : parsed.error().message;
      },
      "");
}

// CLI11 reads a leading zero as an octal prefix, and wraps negative numbers around.
std::string NormalizeUnsigned(std::string& text) {
  const Result<uint64_t> value = ParseUnsigned(text);
  if (!value) return value.error().message;
  text = fmt::to_string(*value);
  return {};
}

template <typename T, typename Value>
constexpr bool kHolds = std::is_same_v<T, Value> || std::is_same_v<T, std::optional<Value>>;

OptionDescription DescribeOption(const CLI::Option& option) {
  // With the validator of RequireChoice, CLI11 returns "VALUE_NAME:|first|second".
  const std::pair<std::string, std::string> type = absl::StrSplit(option.get_type_name(), ":|");
  return {.name = option.get_name(),
          .value_name = option.get_expected_max() == 0 ? "" : type.first,
          .default_value = option.get_default_str(),
          .help = option.get_description(),
          .choices = absl::StrSplit(type.second, '|', absl::SkipEmpty()),
          .is_required = option.get_required(),
          .is_repeatable = option.get_expected_max() > 1,
          .is_client_option = option.get_group() == kClientOptionGroup};
}

std::string GetCommandPath(const CLI::App& command) {
  const CLI::App* parent = command.get_parent();
  return (parent != nullptr ? GetCommandPath(*parent) + " " : "") + command.get_name();
}

CommandDescription DescribeCommand(const CLI::App& command) {
  CommandDescription description{.name = command.get_name(),
                                 .path = GetCommandPath(command),
                                 .help = command.get_description()};
  for (const CLI::Option* option : command.get_options()) {
    if (option != command.get_help_ptr()) description.options.push_back(DescribeOption(*option));
  }
  for (const CLI::App* subcommand : command.get_subcommands({})) {
    description.subcommands.push_back(DescribeCommand(*subcommand));
  }
  return description;
}

// CLI11 reports a missing subcommand or option before the misspelled argument that causes it.
std::string DescribeUsageError(const CommandDescription& command,
                               const std::vector<std::string>& unexpected_arguments,
                               const CLI::ParseError& error) {
  std::vector<std::string> names;
  std::ranges::transform(command.subcommands, std::back_inserter(names), &CommandDescription::name);
  const std::string choices = fmt::format("expected one of {}", fmt::join(names, ", "));
  if (unexpected_arguments.empty()) {
    return names.empty() ? error.what() : "a command is required; " + choices;
  }
  const std::string& argument = unexpected_arguments.front();
  if (!names.empty()) return fmt::format("unknown command '{}'; {}", argument, choices);
  const std::string name = argument.substr(0, argument.find('='));
  if (name.starts_with('-') &&
      std::ranges::count(command.options, name, &OptionDescription::name) > 0) {
    return fmt::format("{} must follow `{}`", name, command.path);
  }
  return fmt::format("unexpected argument '{}'", argument);
}

void PrintUsageError(const CLI::App& root, const CLI::ParseError& error) {
  const CLI::App* selected = &root;
  while (!selected->get_subcommands().empty()) selected = selected->get_subcommands().front();
  const CommandDescription command = DescribeCommand(*selected);
  fmt::print(stderr, "spindown: {}\nUsage: {}\nRun `{} --help` for details.\n",
             DescribeUsageError(command, root.remaining(/*recurse=*/true), error),
             FormatUsage(command), command.path);
}

// Is silent if the reader of the output, such as `head`, has exited. Event loops ignore SIGPIPE.
void PrintException(const std::exception& error) {
  const auto* system_error = dynamic_cast<const std::system_error*>(&error);
  if (system_error != nullptr && system_error->code() == std::errc::broken_pipe) return;
  std::fprintf(stderr, "spindown: %s\n", error.what());
  if (dynamic_cast<const nlohmann::json::out_of_range*>(&error) != nullptr) {
    std::fputs("The controllers may run another release than this command.\n", stderr);
  }
}

// Rewrites `help COMMAND` as `COMMAND --help`, and returns the reverse order that CLI11 requires.
std::vector<std::string> PrepareArguments(std::vector<std::string> arguments) {
  if (!arguments.empty() && arguments.front() == "help") {
    arguments.erase(arguments.begin());
    arguments.emplace_back("--help");
  }
  std::ranges::reverse(arguments);
  return arguments;
}

}  // namespace

Option& Option::Require() {
  option_->required()->default_str("");
  return *this;
}

Option& Option::RequireRange(double minimum, double maximum) {
  option_->check(MakeValidator([minimum, maximum](std::string_view text) -> Result<> {
    const Result<double> value = ParseNumber(text);
    if (value && *value >= minimum && *value <= maximum) return {};
    return MakeError(ErrorCode::kInvalidArgument, "{} is outside the range {} to {}", text, minimum,
                     maximum);
  }));
  return *this;
}

Option& Option::RequireChoice(const std::vector<std::string>& choices) {
  CLI::Validator validator = MakeValidator([choices](std::string_view text) {
    return ParseChoice(text, std::vector<std::string_view>(choices.begin(), choices.end()));
  });
  option_->check(validator.description(fmt::format("|{}", fmt::join(choices, "|"))));
  return *this;
}

Option& Option::RequirePathSegment() {
  option_->check(MakeValidator([](std::string_view text) -> Result<> {
    if (!text.empty() && !text.contains('/')) return {};
    return MakeError(ErrorCode::kInvalidArgument, "'{}' is empty or contains '/'", text);
  }));
  return *this;
}

Option& Option::Exclude(Option other) {
  option_->excludes(other.option_);
  return *this;
}

Option& Option::RequireSingleValue() {
  option_->allow_extra_args(false);
  return *this;
}

Option& Option::SetValueName(const std::string& name) {
  option_->type_name(name);
  return *this;
}

Option& Option::SetEnvironmentVariable(const std::string& name) {
  option_->envname(name)->default_str("$" + name);
  return *this;
}

Option& Option::MarkAsClientOption() {
  option_->group(kClientOptionGroup);
  return *this;
}

Command Command::AddSubcommand(const std::string& name, const std::string& help) {
  app_->require_subcommand(1);
  return Command(*app_->add_subcommand(name, help));
}

template <typename T>
Option Command::AddOption(const std::string& name, T& value, const std::string& help) {
  CLI::Option& option = *app_->add_option(name, value, help);
  if constexpr (kHolds<T, uint32_t> || kHolds<T, uint64_t>) {
    option.transform(CLI::Validator(NormalizeUnsigned, ""))->type_name("N");
  } else if constexpr (kHolds<T, double>) {
    option.check(MakeValidator(ParseNumber))->type_name("NUMBER");
  }
  if constexpr (std::is_arithmetic_v<T> || std::is_same_v<T, std::string>) {
    if (value != T{}) option.default_str(fmt::to_string(value));
  }
  if (option.get_positional()) option.type_name("");
  return Option(option);
}

using Text = const std::string&;
template Option Command::AddOption(Text, std::string&, Text);
template Option Command::AddOption(Text, uint32_t&, Text);
template Option Command::AddOption(Text, uint64_t&, Text);
template Option Command::AddOption(Text, double&, Text);
template Option Command::AddOption(Text, std::optional<std::string>&, Text);
template Option Command::AddOption(Text, std::optional<uint32_t>&, Text);
template Option Command::AddOption(Text, std::optional<uint64_t>&, Text);
template Option Command::AddOption(Text, std::optional<double>&, Text);
template Option Command::AddOption(Text, std::vector<std::string>&, Text);

Option Command::AddFlag(const std::string& name, bool& value, const std::string& help) {
  return Option(*app_->add_flag(name, value, help));
}

void Command::SetAction(Action action) {
  app_->final_callback([action = std::move(action)] {
    const Result<> result = action();
    if (result) return;
    std::fflush(stdout);
    fmt::print(stderr, "spindown: {}\n", result.error().message);
    throw CLI::RuntimeError(HasError(result, ErrorCode::kInvalidArgument) ? kExitUsage
                                                                          : kExitFailure);
  });
}

CommandDescription Command::Describe() const { return DescribeCommand(*app_); }

int RunCommandLine(int argument_count, const char* const* arguments,
                   const std::function<void(Command root)>& add_commands) {
  CLI::App app("Block storage cluster that puts idle disks and servers to sleep.", "spindown");
  app.set_version_flag("--version", "spindown " SPINDOWN_VERSION, "Print the version.");
  app.formatter_fn([](const CLI::App* command, const std::string&, CLI::AppFormatMode) {
    return FormatHelp(DescribeCommand(*command));
  });
  add_commands(Command(app));
  try {
    app.parse(PrepareArguments({arguments + 1, arguments + argument_count}));
  } catch (const CLI::Success& request) {
    app.exit(request);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    PrintUsageError(app, error);
    return kExitUsage;
  } catch (const std::exception& error) {
    PrintException(error);
    return kExitFailure;
  }
  if (std::fflush(stdout) == 0) return kExitSuccess;
  PrintException(fmt::system_error(errno, "cannot write to standard output"));
  return kExitFailure;
}

}  // namespace spindown
