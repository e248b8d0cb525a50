#include "base/config/settings.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <functional>
#include <sstream>

#include "base/config/released_defaults.h"
#include "base/files.h"
#include "base/result_macros.h"
#include "base/text.h"

namespace spindown {
namespace {

constexpr std::array<std::string_view, 3> kLayoutKeys = {"disk.profile", "disk.extent_size",
                                                         "node.disk_count"};

struct Setting {
  SettingDescription description;
  std::function<Result<>(std::string_view text)> assign;
};

// Reduces the typed settings of a Config, which must outlive it, to their textual form.
class SettingCollector final : public SettingVisitor {
 public:
  explicit SettingCollector(Config& config) { config.VisitSettings(*this); }

  const std::vector<Setting>& settings() const { return settings_; }

  void VisitFlag(std::string_view key, bool& value, std::string_view help) override {
    static constexpr std::array<std::string_view, 2> kChoices = {"false", "true"};
    AddSetting(key, help, {.value = fmt::to_string(value), .allowed_values = "false, true"},
               [&value](std::string_view text) -> Result<> {
                 SPINDOWN_ASSIGN_OR_RETURN(const size_t index, ParseChoice(text, kChoices));
                 value = index != 0;
                 return {};
               });
  }

  void VisitCount(std::string_view key, uint32_t& value, Bounds<uint32_t> bounds,
                  std::string_view help) override {
    AddBoundedSetting<uint64_t>(key, help, value, {bounds.minimum, bounds.maximum},
                                {ParseUnsigned, FormatDecimal<uint64_t>},
                                [&value](uint64_t count) { value = count; });
  }

  void VisitNumber(std::string_view key, double& value, Bounds<double> bounds,
                   std::string_view help) override {
    AddBoundedSetting<double>(key, help, value, bounds, {ParseNumber, FormatDecimal<double>},
                              [&value](double number) { value = number; });
  }

  void VisitSize(std::string_view key, uint64_t& value, Bounds<uint64_t> bounds,
                 std::string_view help) override {
    AddBoundedSetting<uint64_t>(key, help, value, bounds, {ParseSize, FormatExactSize},
                                [&value](uint64_t size) { value = size; });
    settings_.back().description.is_quoted_in_toml = true;
  }

  void VisitDuration(std::string_view key, Duration& value, Bounds<Duration> bounds,
                     std::string_view help) override {
    const std::chrono::duration<double, std::nano> unit = key.ends_with("_ms") ? 1ms : 1000ms;
    AddBoundedSetting<double>(
        key, help, value / unit, {bounds.minimum / unit, bounds.maximum / unit},
        {ParseNumber, FormatDecimal<double>},
        [&value, unit](double count) { value = std::chrono::round<Duration>(count * unit); });
  }

  void VisitText(std::string_view key, std::string& value,
                 std::initializer_list<std::string_view> choices, std::string_view help) override {
    AddSetting(
        key, help,
        {.value = value,
         .is_quoted_in_toml = true,
         .allowed_values = choices.size() == 0 ? "text" : fmt::to_string(fmt::join(choices, ", "))},
        [&value, allowed = std::vector(choices)](std::string_view text) -> Result<> {
          if (!allowed.empty()) SPINDOWN_RETURN_IF_ERROR(ParseChoice(text, allowed));
          value = text;
          return {};
        });
  }

 private:
  template <typename T>
  struct Syntax {
    Result<T> (*parse)(std::string_view);
    std::string (*format)(T);
  };

  template <typename T>
  static std::string FormatDecimal(T value) {
    return fmt::to_string(value);
  }

  void AddSetting(std::string_view key, std::string_view help, SettingDescription description,
                  std::function<Result<>(std::string_view)> assign) {
    description.key = key;
    description.help = help;
    settings_.push_back({std::move(description), std::move(assign)});
  }

  template <typename T>
  void AddBoundedSetting(std::string_view key, std::string_view help, T value, Bounds<T> bounds,
                         Syntax<T> syntax, std::function<void(T)> store) {
    const std::string range =
        fmt::format("{} to {}", syntax.format(bounds.minimum), syntax.format(bounds.maximum));
    AddSetting(key, help, {.value = syntax.format(value), .allowed_values = range},
               [=](std::string_view text) -> Result<> {
                 SPINDOWN_ASSIGN_OR_RETURN(const T parsed, syntax.parse(text));
                 if (parsed < bounds.minimum || parsed > bounds.maximum) {
                   return MakeError(ErrorCode::kInvalidArgument, "{} is outside the range {}", text,
                                    range);
                 }
                 store(parsed);
                 return {};
               });
  }

  std::vector<Setting> settings_;
};

std::string FormatTomlValue(const toml::node& node) {
  // toml++ would print 0.7 with 17 digits.
  if (const auto* number = node.as_floating_point()) return fmt::to_string(number->get());
  std::ostringstream stream;
  stream << toml::toml_formatter(node, toml::format_flags::none);
  return stream.str();
}

Result<> ApplyTomlTable(Config& config, const toml::table& table, const std::string& key_prefix,
                        std::string_view source_name, ReleasedDefaults released_defaults) {
  for (const auto& [name, node] : table) {
    const std::string key = key_prefix + std::string(name.str());
    if (const toml::table* section = node.as_table()) {
      SPINDOWN_RETURN_IF_ERROR(
          ApplyTomlTable(config, *section, key + ".", source_name, released_defaults));
      continue;
    }
    const std::string value = node.is_string() ? node.as_string()->get() : FormatTomlValue(node);
    if (released_defaults == ReleasedDefaults::kSkip && FindReleasedDefault(key) == value) continue;
    if (const Result<> applied = ApplySetting(config, key, value); !applied) {
      return MakeError(ErrorCode::kInvalidArgument, "{}:{}: {}", source_name,
                       node.source().begin.line, applied.error().message);
    }
  }
  return {};
}

}  // namespace

Result<> ApplySetting(Config& config, std::string_view key, std::string_view value) {
  const SettingCollector collector(config);
  for (const Setting& setting : collector.settings()) {
    if (setting.description.key != key) continue;
    const Result<> assigned = setting.assign(value);
    if (assigned) return {};
    return MakeError(ErrorCode::kInvalidArgument, "{}: {}", key, assigned.error().message);
  }
  if (FindReleasedDefault(key)) {
    fmt::print(stderr, "Warning: the setting {} no longer exists and has no effect\n", key);
    return {};
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "{}: unknown setting; `spindown config list` lists the settings", key);
}

Result<> ApplyAssignments(Config& config, std::span<const std::string> assignments) {
  for (const std::string_view assignment : assignments) {
    const size_t separator = assignment.find('=');
    if (separator == std::string_view::npos) {
      return MakeError(ErrorCode::kInvalidArgument, "setting '{}' does not have the form KEY=VALUE",
                       assignment);
    }
    SPINDOWN_RETURN_IF_ERROR(
        ApplySetting(config, assignment.substr(0, separator), assignment.substr(separator + 1)));
  }
  return {};
}

Result<> ApplyToml(Config& config, std::string_view document, std::string_view source_name,
                   ReleasedDefaults released_defaults) {
  try {
    return ApplyTomlTable(config, toml::parse(document), "", source_name, released_defaults);
  } catch (const toml::parse_error& error) {
    return MakeError(ErrorCode::kInvalidArgument, "{}:{}: {}", source_name,
                     error.source().begin.line, error.description());
  }
}

Result<> ApplyTomlFile(Config& config, const std::string& path,
                       ReleasedDefaults released_defaults) {
  SPINDOWN_ASSIGN_OR_RETURN(const std::string document, ReadFile(path));
  return ApplyToml(config, document, path, released_defaults);
}

Result<> ValidateConfig(const Config& config) {
  if (config.controller.failure_timeout < 2 * config.node.heartbeat_interval) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "controller.failure_timeout_ms ({}) must be at least twice node.heartbeat_interval_ms ({})",
        config.controller.failure_timeout / 1ms, config.node.heartbeat_interval / 1ms);
  }
  if (const NetworkConfig& network = config.network;
      network.round_trip_p99 > 0s && network.round_trip_p99 < network.round_trip) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "network.round_trip_p99_ms ({}) must be 0 or at least network.round_trip_ms ({})",
        network.round_trip_p99 / 1.0ms, network.round_trip / 1.0ms);
  }
  return {};
}

std::vector<SettingDescription> DescribeSettings(Config config) {
  const SettingCollector collector(config);
  std::vector<SettingDescription> descriptions;
  std::ranges::transform(collector.settings(), std::back_inserter(descriptions),
                         &Setting::description);
  return descriptions;
}

std::string FormatToml(const Config& config) {
  std::string document;
  const std::vector<SettingDescription> defaults = DescribeSettings({});
  for (size_t index = 0; const SettingDescription& setting : DescribeSettings(config)) {
    const bool is_default = setting.value == defaults[index++].value;
    if (is_default && std::ranges::count(kLayoutKeys, setting.key) == 0) continue;
    document += fmt::format(
        "{} = {}\n", setting.key,
        setting.is_quoted_in_toml ? FormatTomlValue(toml::value(setting.value)) : setting.value);
  }
  return document;
}

}  // namespace spindown
