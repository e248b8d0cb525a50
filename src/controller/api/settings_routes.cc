#include "base/config/setting_scope.h"
#include "controller/api/representations.h"
#include "controller/api/route.h"

namespace spindown {
namespace {

Result<ApiJson> ViewSettings(const Leader& leader, const ApiCall& /*call*/) {
  std::vector<ClusterSetting> settings = leader.settings().settings();
  settings.push_back(
      {"policy.name", leader.planner().policy_name(), leader.planner().is_policy_overridden()});
  ApiJson rows = ApiJson::array();
  for (const auto& [key, value, is_override] : settings) {
    rows.push_back({{"key", key},
                    {"value", value},
                    {"is_override", is_override},
                    {"is_online", GetSettingScope(key) == SettingScope::kOnline}});
  }
  return ApiJson{{"settings", std::move(rows)}};
}

Result<Future<Result<>>> ChangeSettings(Leader& leader, const ApiCall& call) {
  const auto body = nlohmann::json::parse(call.body, nullptr, /*allow_exceptions=*/false);
  const auto is_valid = [](const nlohmann::json& value) {
    return value.is_string() || value.is_null();
  };
  if (!body.is_object() || !std::ranges::all_of(body, is_valid)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the body must be a JSON object whose values are strings or null");
  }
  SettingChanges changes;
  for (const auto& [key, value] : body.items()) {
    changes[key] = value.is_null() ? std::nullopt : std::optional(value.get<std::string>());
  }
  return leader.ChangeSettings(std::move(changes));
}

constexpr auto kRoutes = std::to_array<Route>({
    {"GET", "/v1/settings", ApiRole::kReadOnly, ServeView<ViewSettings>},
    AcceptBody({"PATCH", "/v1/settings", ApiRole::kAdministrator,
                ServeCommand<ChangeSettings, ViewSettings>}),
});

}  // namespace

std::span<const Route> GetSettingsRoutes() { return kRoutes; }

}  // namespace spindown
