#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/config/config.h"
#include "cli/command.h"

namespace spindown {

// The options that change settings. It must not move after it is added to a command.
class ConfigOptions {
 public:
  // Adds --config and --set. With `accepts_lists`, one --set takes several assignments, and so also
  // consumes a following "--".
  void AddTo(Command command, bool accepts_lists = false);
  // Adds the option `name` as a shorthand for `--set key=VALUE`. `defaults` is for the help text.
  void AddShorthand(Command command, const std::string& name, const std::string& key,
                    const Config& defaults = {});

  // Applies the file, the shorthands and then the assignments to `config`, and validates it.
  Result<Config> Apply(Config config = {}) const;

 private:
  std::optional<std::string> config_path_;
  std::map<std::string, std::optional<std::string>> shorthand_values_;
  std::vector<std::string> assignments_;
};

}  // namespace spindown
