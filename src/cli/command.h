#pragma once

// The command tree. It wraps CLI11, which takes many seconds to compile in each file that includes
// it, so that only command.cc does.

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "cli/command_description.h"

namespace CLI {
class App;
class Option;
}  // namespace CLI

namespace spindown {

// A non-owning handle that constrains an option. A violated constraint is a usage error.
class Option {
 public:
  explicit Option(CLI::Option& option) : option_(&option) {}

  Option& Require();
  Option& RequireRange(double minimum, double maximum);
  Option& RequireChoice(const std::vector<std::string>& choices);
  // Rejects a value that is empty or has a slash.
  Option& RequirePathSegment();
  Option& Exclude(Option other);
  // Makes each occurrence of a list option take exactly one value.
  Option& RequireSingleValue();
  // Sets the placeholder for the value in the help text, such as "FILE".
  Option& SetValueName(const std::string& name);
  // Takes the value from the environment variable `name` if the option is absent.
  Option& SetEnvironmentVariable(const std::string& name);
  // Documents the option apart from those that are specific to its command.
  Option& MarkAsClientOption();

 private:
  CLI::Option* option_;
};

// A non-owning handle of a command. A command has either subcommands or an action.
class Command {
 public:
  using Action = std::function<Result<>()>;

  explicit Command(CLI::App& app) : app_(&app) {}

  Command AddSubcommand(const std::string& name, const std::string& help);

  // A `name` without dashes is a positional argument. The initial `value` is the default, and
  // `value` must live as long as the action. T is std::string, uint32_t, uint64_t or double, a
  // std::optional of one of them, or std::vector<std::string>.
  template <typename T>
  Option AddOption(const std::string& name, T& value, const std::string& help);
  Option AddFlag(const std::string& name, bool& value, const std::string& help);

  // The action runs after the whole command line is parsed. Its error is printed to standard error,
  // and yields exit code 2 for kInvalidArgument and 1 otherwise.
  void SetAction(Action action);

  // Sets an action that receives an Options object, and returns that object for AddOption.
  template <typename Options>
  Options& BindAction(Result<> (*action)(const Options&)) {
    auto options = std::make_shared<Options>();
    SetAction([options, action] { return action(*options); });
    return *options;
  }

  CommandDescription Describe() const;

 private:
  CLI::App* app_;
};

// Builds the tree with `add_commands`, runs the selected action and returns the exit code.
int RunCommandLine(int argument_count, const char* const* arguments,
                   const std::function<void(Command root)>& add_commands);

}  // namespace spindown
