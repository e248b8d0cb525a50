#include "cli/config_command.h"

#include "base/config/settings.h"
#include "base/result_macros.h"
#include "cli/config_options.h"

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

}  // namespace

void AddConfigCommand(Command root) {
  Command command =
      root.AddSubcommand("config", "Inspect settings.")
          .AddSubcommand("list", "Validate settings, and list each with its value and meaning.");
  command.BindAction(ListSettings).AddTo(command);
}

}  // namespace spindown
