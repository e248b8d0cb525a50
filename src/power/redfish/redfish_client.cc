#include "power/redfish/redfish_client.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <map>
#include <set>

#include "base/result_macros.h"
#include "base/text.h"
#include "power/system_uuid.h"

namespace spindown {
namespace {

using Json = nlohmann::json;

// The short timeout detects a silent BMC simulator promptly.
constexpr Duration kShortRequestTimeout = 3s;
constexpr Duration kLongRequestTimeout = 70s;
constexpr const char* kResetActionPath = "/Actions/#ComputerSystem.Reset";

// What the last reading of a ComputerSystem says about its reset.
struct ResetAction {
  BmcPowerState power_state = BmcPowerState::kOff;
  std::string url;
  std::vector<std::string> allowed_types;  // Empty if they are not listed.
  std::string info_path;                   // Of an ActionInfo resource that lists them.
};

// Lists the reset types that have the effect of `type` in `state`, the best first.
std::vector<std::string> ListEquivalentResets(ResetType type, BmcPowerState state) {
  switch (type) {
    case ResetType::kOn:
      return {"On", "ForceOn"};
    case ResetType::kForceRestart:
      if (state == BmcPowerState::kOff) return {"On", "ForceOn"};
      return {"ForceRestart", "PowerCycle", "GracefulRestart"};
    default:
      return {std::string(FormatEnum(type))};
  }
}

bool IsResetRedundant(ResetType type, BmcPowerState state) {
  using enum BmcPowerState;
  if (type == ResetType::kForceRestart) return false;
  return (state == kOn || state == kPoweringOn) == (type == ResetType::kOn);
}

// Fails with kCorrupt if `document` has no T at the JSON pointer `path`.
template <typename T>
Result<T> GetProperty(const Json& document, const std::string& path) {
  try {
    return document.at(Json::json_pointer(path)).get<T>();
  } catch (const Json::exception& exception) {
    return MakeError(ErrorCode::kCorrupt, "Redfish property {}: {}", path, exception.what());
  }
}

template <typename Enum>
Result<Enum> GetEnumProperty(const Json& document, const std::string& path) {
  SPINDOWN_ASSIGN_OR_RETURN(const std::string name, GetProperty<std::string>(document, path));
  if (const Result<Enum> value = ParseEnum<Enum>(name)) return *value;
  return MakeError(ErrorCode::kCorrupt, "Redfish property {} has the value \"{}\"", path, name);
}

Result<> ParseSimulatorMeters(const Json& meters, BmcReading& reading) {
  SPINDOWN_ASSIGN_OR_RETURN(reading.process_id, GetProperty<uint32_t>(meters, "/ProcessId"));
  SPINDOWN_ASSIGN_OR_RETURN(reading.watts, GetProperty<double>(meters, "/PowerWatts"));
  SPINDOWN_ASSIGN_OR_RETURN(reading.joules, GetProperty<double>(meters, "/EnergyJoules"));
  SPINDOWN_ASSIGN_OR_RETURN(const auto entries, GetProperty<Json::array_t>(meters, "/Disks"));
  for (const Json& entry : entries) {
    DiskMeterReading& disk = reading.disks.emplace_back();
    SPINDOWN_ASSIGN_OR_RETURN(disk.state, GetEnumProperty<DiskState>(entry, "/State"));
    SPINDOWN_ASSIGN_OR_RETURN(disk.watts, GetProperty<double>(entry, "/PowerWatts"));
    SPINDOWN_ASSIGN_OR_RETURN(disk.joules, GetProperty<double>(entry, "/EnergyJoules"));
    SPINDOWN_ASSIGN_OR_RETURN(disk.spin_up_count, GetProperty<uint64_t>(entry, "/SpinUpCount"));
  }
  return {};
}

ErrorCode GetErrorCode(unsigned http_status) {
  if (http_status == 401 || http_status == 403) return ErrorCode::kPermissionDenied;
  if (http_status == 409) return ErrorCode::kConflict;
  return http_status == 404 ? ErrorCode::kNotFound : ErrorCode::kUnavailable;
}

// Returns the part of `url` before its path.
std::string GetOrigin(const std::string& url) {
  return url.substr(0, url.find('/', std::string_view("https://").size()));
}

ResetAction ParseResetAction(std::string url, const Json& system, BmcPowerState power_state) {
  const Json action =
      GetProperty<Json::object_t>(system, kResetActionPath).value_or(Json::object_t());
  const std::string target = GetProperty<std::string>(action, "/target").value_or("");
  if (url.ends_with('/')) url.pop_back();
  return {
      .power_state = power_state,
      .url = target.starts_with('/') ? GetOrigin(url) + target : url.append(kRedfishResetSuffix),
      .allowed_types =
          GetProperty<std::vector<std::string>>(action, "/ResetType@Redfish.AllowableValues")
              .value_or(std::vector<std::string>()),
      .info_path = GetProperty<std::string>(action, "/@Redfish.ActionInfo").value_or("")};
}

class RedfishClient final : public BmcClient {
 public:
  explicit RedfishClient(BmcAccessProvider get_access) : get_access_(std::move(get_access)) {}

  Task<Result<BmcReading>> GetReading(std::string bmc_url) override {
    const Result<Json> system = co_await ReadSystem(bmc_url);
    if (!system) co_return ForwardError(system);

    BmcReading reading{.power_state = reset_actions_.at(bmc_url).power_state};
    // A reset must follow its caller's checks without a further slow request.
    co_await ListAllowedTypes(reset_actions_.at(bmc_url));
    reading.system_uuid =
        ParseSystemUuid(GetProperty<std::string>(*system, "/UUID").value_or("")).value_or("");
    if (const auto meters = GetProperty<Json::object_t>(*system, "/Oem/Spindown")) {
      const Result<> parsed = ParseSimulatorMeters(*meters, reading);
      if (!parsed) co_return ForwardError(parsed);
    } else {
      // The power state is useful even if the BMC has no power sensor.
      const Result<double> watts = co_await GetChassisWatts(GetOrigin(bmc_url), *system);
      if (watts) reading.watts = *watts;
      reading.has_watts = watts.has_value();
      reading.has_joules = false;
    }
    // A powered server cannot draw 0 W, so such a value comes from a failed sensor.
    if (reading.watts < 0 || (reading.watts == 0 && reading.power_state != BmcPowerState::kOff)) {
      reading.has_watts = false;
    }
    co_return reading;
  }

  Task<Result<>> ResetSystem(std::string bmc_url, ResetType type) override {
    // Many BMCs refuse to restart a server that is off.
    const auto known = reset_actions_.find(bmc_url);
    if (known == reset_actions_.end() ||
        (type == ResetType::kForceRestart && known->second.power_state == BmcPowerState::kOff)) {
      if (const auto system = co_await ReadSystem(bmc_url); !system) co_return ForwardError(system);
    }
    const ResetAction action = reset_actions_.at(bmc_url);
    const Result<std::string> type_name = co_await SelectResetType(action, type);
    if (!type_name) co_return ForwardError(type_name);
    const Result<Json> response =
        co_await SendRequest(action.url, {.method = "POST",
                                          .headers = {{"content-type", "application/json"}},
                                          .body = Json{{"ResetType", *type_name}}.dump()});
    if (response) co_return {};
    if (HasError(response, ErrorCode::kConflict) && (co_await ReadSystem(bmc_url)).has_value() &&
        IsResetRedundant(type, reset_actions_.at(bmc_url).power_state)) {
      co_return {};
    }
    co_return ForwardError(response);
  }

 private:
  // Updates `reset_actions_`.
  Task<Result<Json>> ReadSystem(std::string url) {
    Result<Json> system = co_await SendRequest(url, {});
    if (!system) co_return ForwardError(system);
    const auto power_state = GetEnumProperty<BmcPowerState>(*system, "/PowerState");
    if (!power_state) co_return ForwardError(power_state);
    reset_actions_[url] = ParseResetAction(url, *system, *power_state);
    if (system->contains(Json::json_pointer("/Oem/Spindown"))) {
      slow_origins_.erase(GetOrigin(url));
    } else {
      slow_origins_.insert(GetOrigin(url));
    }
    co_return system;
  }

  // Returns an empty list if the types are unknown.
  Task<std::vector<std::string>> ListAllowedTypes(ResetAction action) {
    if (!action.allowed_types.empty() || !action.info_path.starts_with('/')) {
      co_return action.allowed_types;
    }
    const std::string url = GetOrigin(action.url) + action.info_path;
    if (const auto cached = action_infos_.find(url); cached != action_infos_.end()) {
      co_return cached->second;
    }
    const Result<Json> info = co_await SendRequest(url, {});
    if (IsTransportError(info)) co_return {};
    std::vector<std::string>& allowed = action_infos_[url];
    const auto parameters = GetProperty<Json::array_t>(info ? *info : Json(), "/Parameters");
    for (const Json& parameter : parameters.value_or(Json::array_t())) {
      if (GetProperty<std::string>(parameter, "/Name").value_or("") != "ResetType") continue;
      allowed =
          GetProperty<std::vector<std::string>>(parameter, "/AllowableValues").value_or(allowed);
    }
    co_return allowed;
  }

  Task<Result<std::string>> SelectResetType(ResetAction action, ResetType type) {
    const std::vector<std::string> allowed = co_await ListAllowedTypes(action);
    for (const std::string& name : ListEquivalentResets(type, action.power_state)) {
      if (allowed.empty() || std::ranges::count(allowed, name) > 0) co_return name;
    }
    co_return MakeError(ErrorCode::kInvalidArgument, "{} does not allow {}, only {}", action.url,
                        FormatEnum(type), fmt::join(allowed, ", "));
  }

  Task<Result<double>> GetChassisWatts(std::string origin, const Json& system) {
    const Result<Json> chassis = co_await FollowLink(origin, system, "/Links/Chassis/0");
    if (!chassis) co_return ForwardError(chassis);
    const auto systems = GetProperty<Json::array_t>(*chassis, "/Links/ComputerSystems");
    if (systems && systems->size() > 1) {
      co_return MakeError(ErrorCode::kNotFound, "{} systems share the power sensor of the chassis",
                          systems->size());
    }
    // Redfish 2020.4 deprecates Power, and some newer BMCs omit it or leave it empty.
    Result<double> watts;
    for (const auto& [link, property] : {std::pair("/Power", "/PowerControl/0/PowerConsumedWatts"),
                                         std::pair("/EnvironmentMetrics", "/PowerWatts/Reading")}) {
      const Result<Json> sensors = co_await FollowLink(origin, *chassis, link);
      watts = sensors ? GetProperty<double>(*sensors, property) : ForwardError(sensors);
      if (watts) break;
    }
    co_return watts;
  }

  Task<Result<Json>> FollowLink(std::string origin, const Json& resource, std::string link) {
    const Result<std::string> path = GetProperty<std::string>(resource, link + "/@odata.id");
    if (!path) co_return ForwardError(path);
    if (!path->starts_with('/')) {
      co_return MakeError(ErrorCode::kCorrupt, "Redfish link \"{}\" is not a path", *path);
    }
    co_return co_await SendRequest(origin + *path, {});
  }

  // A response body that is not JSON yields a value without properties.
  Task<Result<Json>> SendRequest(std::string url, HttpRequest request) {
    const std::string origin = GetOrigin(url);
    request.target = url.substr(origin.size());
    request.headers["odata-version"] = "4.0";
    const auto response = co_await SendAuthorized(origin, std::move(request));
    if (!response) co_return ForwardError(response);
    if (response->status / 100 != 2) {
      co_return MakeError(GetErrorCode(response->status), "{} answered with HTTP status {}", url,
                          response->status);
    }
    co_return Json::parse(response->body, nullptr, /*allow_exceptions=*/false);
  }

  // Starts with the password that the BMC last accepted, because it locks an account after
  // failures.
  Task<Result<HttpResponse>> SendAuthorized(std::string origin, HttpRequest request) {
    Result<BmcAccess> access = get_access_(origin);
    if (!access) co_return ForwardError(access);
    std::string& accepted_password = accepted_passwords_[origin];
    std::ranges::stable_partition(
        access->passwords, [&](const auto& password) { return password == accepted_password; });
    Result<HttpResponse> response;
    for (const std::string& password : access->passwords) {
      request.headers["authorization"] =
          BmcCredentials{access->user_name, password}.FormatAuthorization();
      response = co_await access->http.Send(
          origin, request,
          slow_origins_.contains(origin) ? kLongRequestTimeout : kShortRequestTimeout);
      if (HasError(response, ErrorCode::kTimeout)) slow_origins_.insert(origin);
      if (response && response->status == 401) continue;
      if (response) accepted_password = password;
      break;
    }
    co_return response;
  }

  BmcAccessProvider get_access_;
  std::map<std::string, ResetAction> reset_actions_;              // By URL of the system.
  std::map<std::string, std::vector<std::string>> action_infos_;  // The allowed types, by URL.
  std::set<std::string> slow_origins_;
  std::map<std::string, std::string> accepted_passwords_;  // By origin.
};

}  // namespace

std::unique_ptr<BmcClient> MakeRedfishClient(BmcAccessProvider get_access) {
  return std::make_unique<RedfishClient>(std::move(get_access));
}

}  // namespace spindown
