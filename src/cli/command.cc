#include "cli/command.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cstdio>
#include <optional>

#include "base/text.h"

namespace spindown {
namespace {

constexpr int kExitSuccess = 0;
constexpr int kExitFailure = 1;
constexpr int kExitUsage = 2;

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

void PrintUsageError(const CLI::App& root, const CLI::ParseError& error) {
  const CLI::App* command = &root;
  std::string path = root.get_name();
  while (!command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
    path += " " + command->get_name();
  }
  // CLI11 reports a missing subcommand or option before the misspelled argument that causes it.
  const std::vector<std::string> unexpected = root.remaining(/*recurse=*/true);
  fmt::print(stderr, "spindown: {}\nRun `{} --help` for usage.\n",
             unexpected.empty() ? error.what()
                                : fmt::format("unexpected argument '{}'", unexpected.front()),
             path);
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
  option_->check(MakeValidator([choices](std::string_view text) {
    return ParseChoice(text, std::vector<std::string_view>(choices.begin(), choices.end()));
  }));
  return SetValueName(fmt::to_string(fmt::join(choices, "|")));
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
  option_->envname(name);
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

CommandDescription Command::Describe() const {
  CommandDescription description{.name = app_->get_name(), .help = app_->get_description()};
  for (const CLI::Option* option : app_->get_options()) {
    if (option == app_->get_help_ptr()) continue;
    description.options.push_back(
        {.name = option->get_name(),
         .value_name = option->get_expected_max() == 0 ? "" : option->get_type_name(),
         .default_value = option->get_default_str(),
         .help = option->get_description(),
         .is_required = option->get_required()});
  }
  for (CLI::App* subcommand : app_->get_subcommands({})) {
    description.subcommands.push_back(Command(*subcommand).Describe());
  }
  return description;
}

int RunCommandLine(int argument_count, const char* const* arguments,
                   const std::function<void(Command root)>& add_commands) {
  CLI::App app("Block storage cluster that puts idle disks and servers to sleep.", "spindown");
  app.set_version_flag("--version", "spindown " SPINDOWN_VERSION);
  add_commands(Command(app));
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::Success& request) {
    app.exit(request);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    PrintUsageError(app, error);
    return kExitUsage;
  } catch (const std::exception& error) {
    fmt::print(stderr, "spindown: {}\n", error.what());
    return kExitFailure;
  }
  if (std::fflush(stdout) == 0) return kExitSuccess;
  std::perror("spindown: cannot write to standard output");
  return kExitFailure;
}

}  // namespace spindown
