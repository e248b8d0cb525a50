#include "power/redfish/redfish_client.h"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <map>

#include "base/result_macros.h"
#include "base/text.h"
#include "power/system_uuid.h"

namespace spindown {
namespace {

using Json = nlohmann::json;

constexpr Duration kRequestTimeout = 3s;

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
  return http_status == 404 ? ErrorCode::kNotFound : ErrorCode::kUnavailable;
}

// Returns the part of `url` before its path.
std::string GetOrigin(const std::string& url) {
  return url.substr(0, url.find('/', std::string_view("https://").size()));
}

class RedfishClient final : public BmcClient {
 public:
  explicit RedfishClient(BmcAccessProvider get_access) : get_access_(std::move(get_access)) {}

  Task<Result<BmcReading>> GetReading(std::string bmc_url) override {
    const Result<Json> system = co_await SendRequest(bmc_url, {});
    if (!system) co_return ForwardError(system);
    const auto power_state = GetEnumProperty<BmcPowerState>(*system, "/PowerState");
    if (!power_state) co_return ForwardError(power_state);

    BmcReading reading{.power_state = *power_state};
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
    if (reading.watts < 0 || (reading.watts == 0 && *power_state != BmcPowerState::kOff)) {
      reading.has_watts = false;
    }
    co_return reading;
  }

  Task<Result<>> ResetSystem(std::string bmc_url, ResetType type) override {
    if (bmc_url.ends_with('/')) bmc_url.pop_back();
    const Result<Json> response =
        co_await SendRequest(bmc_url.append(kRedfishResetSuffix),
                             {.method = "POST",
                              .headers = {{"content-type", "application/json"}},
                              .body = Json{{"ResetType", FormatEnum(type)}}.dump()});
    if (!response) co_return ForwardError(response);
    co_return {};
  }

 private:
  Task<Result<double>> GetChassisWatts(std::string origin, const Json& system) {
    const Result<Json> chassis = co_await FollowLink(origin, system, "/Links/Chassis/0");
    if (!chassis) co_return ForwardError(chassis);
    const auto systems = GetProperty<Json::array_t>(*chassis, "/Links/ComputerSystems");
    if (systems && systems->size() > 1) {
      co_return MakeError(ErrorCode::kNotFound, "{} systems share the power sensor of the chassis",
                          systems->size());
    }
    // Redfish 2020.4 deprecates Power, and some newer BMCs omit it.
    const bool has_power = chassis->contains("Power");
    const Result<Json> sensors =
        co_await FollowLink(origin, *chassis, has_power ? "/Power" : "/EnvironmentMetrics");
    if (!sensors) co_return ForwardError(sensors);
    co_return GetProperty<double>(
        *sensors, has_power ? "/PowerControl/0/PowerConsumedWatts" : "/PowerWatts/Reading");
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
      response = co_await access->http.Send(origin, request, kRequestTimeout);
      if (response && response->status == 401) continue;
      if (response) accepted_password = password;
      break;
    }
    co_return response;
  }

  BmcAccessProvider get_access_;
  std::map<std::string, std::string> accepted_passwords_;  // By origin.
};

}  // namespace

std::unique_ptr<BmcClient> MakeRedfishClient(BmcAccessProvider get_access) {
  return std::make_unique<RedfishClient>(std::move(get_access));
}

}  // namespace spindown
