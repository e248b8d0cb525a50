#include "cli/config_command.h"

#include "base/config/settings.h"
#include "base/result_macros.h"
#include "cli/client_options.h"
#include "cli/config_options.h"
#include "cli/table.h"

namespace spindown {
namespace {

Result<> ListSettings(const ConfigOptions& options) {
  SPINDOWN_ASSIGN_OR_RETURN(const Config config, options.Apply());
  for (const SettingDescription& setting : DescribeSettings(config)) {
    fmt::print("{}={}\n    {} Values: {}.\n", setting.key, setting.value, setting.help,
               setting.allowed_values);
  }
  return {};
}

struct ChangeOptions : ClientOptions {
  std::vector<std::string> arguments;
};

void PrintSettings(const ApiJson& response) {
  fmt::print("{}", FormatTable(response.at("settings"), {{"KEY", "key"},
                                                         {"VALUE", "value"},
                                                         {"ONLINE", "is_online"},
                                                         {"SET", "is_override"}}));
}

Result<> ShowSettings(const ClientOptions& options) {
  return options.CallAndPrint({.target = "/v1/settings"}, PrintSettings);
}

Result<> SendChanges(const ClientOptions& options, const ApiJson& changes) {
  return options.CallAndPrint({"PATCH", "/v1/settings", changes}, [&](const ApiJson& response) {
    for (const ApiJson& row : response.at("settings")) {
      const std::string key = row.at("key");
      if (changes.contains(key)) fmt::print("{}={}\n", key, FormatValue(row.at("value")));
    }
  });
}

Result<> SetSettings(const ChangeOptions& options) {
  Config validated;
  SPINDOWN_RETURN_IF_ERROR(ApplyAssignments(validated, options.arguments));
  ApiJson changes;
  for (const std::string& assignment : options.arguments) {
    const size_t separator = assignment.find('=');
    changes[assignment.substr(0, separator)] = assignment.substr(separator + 1);
  }
  return SendChanges(options, changes);
}

Result<> UnsetSettings(const ChangeOptions& options) {
  ApiJson changes;
  for (const std::string& key : options.arguments) changes[key] = nullptr;
  return SendChanges(options, changes);
}

}  // namespace

void AddConfigCommand(Command root) {
  Command group = root.AddSubcommand("config", "Inspect and change settings.");
  Command list =
      group.AddSubcommand("list", "Validate settings, and list each with its value and meaning.");
  list.BindAction(ListSettings).AddTo(list);
  AddClientCommand(group, "show", ShowSettings, "List the settings of a running cluster.");
  auto [set, set_options] =
      AddClientCommand(group, "set", SetSettings, "Change settings online, for the whole cluster.");
  set.AddOption("SETTING", set_options.arguments, "KEY=VALUE.").Require();
  auto [unset, unset_options] =
      AddClientCommand(group, "unset", UnsetSettings, "Return to the controller's own value.");
  unset.AddOption("KEY", unset_options.arguments, "Key of a setting.").Require();
}

}  // namespace spindown
