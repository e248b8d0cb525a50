#include "simulator/hardware/bmc/redfish_service.h"

#include <openssl/crypto.h>
#include <nlohmann/json.hpp>

#include <optional>

#include "base/text.h"

namespace spindown {
namespace {

using Json = nlohmann::json;

constexpr std::string_view kRootPath = "/redfish/v1";
constexpr std::string_view kSystemsPath = "/redfish/v1/Systems";
constexpr std::string_view kChassisPath = "/redfish/v1/Chassis";

// A path within a member of a collection.
struct MemberPath {
  std::string_view id;
  ServerPowerModel& model;
  std::string_view suffix;
};

std::optional<MemberPath> ParseMemberPath(std::string_view path, std::string_view collection,
                                          const RedfishSystems& systems) {
  if (!path.starts_with(fmt::format("{}/", collection))) return std::nullopt;
  path.remove_prefix(collection.size() + 1);
  const std::string_view id = path.substr(0, path.find('/'));
  const auto entry = systems.find(id);
  if (entry == systems.end()) return std::nullopt;
  return MemberPath{id, *entry->second, path.substr(id.size())};
}

HttpResponse MakeResponse(unsigned status, const Json& body) {
  return {.status = status,
          .headers = {{"content-type", "application/json"}},
          .body = body.dump(-1, ' ', false, Json::error_handler_t::replace)};
}

// `message_key` is from the Redfish Base message registry.
HttpResponse MakeErrorResponse(unsigned status, std::string_view message_key,
                               const std::string& message) {
  return MakeResponse(
      status,
      {{"error", {{"code", fmt::format("Base.1.15.{}", message_key)}, {"message", message}}}});
}

HttpResponse RejectMethod(const std::string& allowed_method) {
  HttpResponse response = MakeErrorResponse(
      405, "OperationNotAllowed", fmt::format("The resource allows only {}.", allowed_method));
  response.headers["allow"] = allowed_method;
  return response;
}

Json MakeLink(std::string_view path) { return {{"@odata.id", path}}; }

Json MakeResource(std::string_view path, std::string_view type, std::string_view id) {
  return {{"@odata.id", path}, {"@odata.type", type}, {"Id", id}, {"Name", id}};
}

Json BuildServiceRoot() {
  Json root = MakeResource("/redfish/v1/", "#ServiceRoot.v1_5_0.ServiceRoot", "RootService");
  root["RedfishVersion"] = "1.6.0";
  root["Systems"] = MakeLink(kSystemsPath);
  root["Chassis"] = MakeLink(kChassisPath);
  return root;
}

Json BuildCollection(std::string_view path, std::string_view type, const RedfishSystems& systems) {
  Json members = Json::array();
  for (const auto& [id, model] : systems) {
    members.push_back(MakeLink(fmt::format("{}/{}", path, id)));
  }
  return {{"@odata.id", path},
          {"@odata.type", fmt::format("#{0}.{0}", type)},
          {"Name", type},
          {"Members@odata.count", systems.size()},
          {"Members", std::move(members)}};
}

Json BuildSystem(std::string_view path, const MemberPath& member) {
  const BmcReading reading = member.model.GetReading();
  Json disks = Json::array();
  for (const DiskMeterReading& disk : reading.disks) {
    disks.push_back({{"State", FormatEnum(disk.state)},
                     {"PowerWatts", disk.watts},
                     {"EnergyJoules", disk.joules},
                     {"SpinUpCount", disk.spin_up_count}});
  }
  Json system = MakeResource(path, "#ComputerSystem.v1_5_0.ComputerSystem", member.id);
  system["SystemType"] = "Physical";
  system["UUID"] = member.model.system_uuid();
  system["PowerState"] = FormatEnum(reading.power_state);
  system["Links"]["Chassis"].push_back(MakeLink(fmt::format("{}/{}", kChassisPath, member.id)));
  system["Actions"]["#ComputerSystem.Reset"] = {
      {"target", fmt::format("{}{}", path, kRedfishResetSuffix)},
      {"ResetType@Redfish.AllowableValues", GetEnumNames(ResetType{})}};
  system["Oem"]["Spindown"] = {{"@odata.type", "#SpindownMeters.v1_0_0.SpindownMeters"},
                               {"ProcessId", reading.process_id},
                               {"PowerWatts", reading.watts},
                               {"EnergyJoules", reading.joules},
                               {"Disks", std::move(disks)}};
  return system;
}

Json BuildChassis(std::string_view path, const MemberPath& member) {
  Json chassis = MakeResource(path, "#Chassis.v1_8_0.Chassis", member.id);
  chassis["ChassisType"] = "RackMount";
  chassis["PowerState"] = FormatEnum(member.model.power_state());
  chassis["Power"] = MakeLink(fmt::format("{}/Power", path));
  chassis["Links"]["ComputerSystems"].push_back(
      MakeLink(fmt::format("{}/{}", kSystemsPath, member.id)));
  return chassis;
}

Json BuildPower(std::string_view path, const MemberPath& member) {
  Json power = MakeResource(path, "#Power.v1_5_0.Power", "Power");
  power["PowerControl"].push_back({{"@odata.id", fmt::format("{}#/PowerControl/0", path)},
                                   {"MemberId", "0"},
                                   {"PowerConsumedWatts", member.model.GetReading().watts}});
  return power;
}

// Returns null for an unknown `path`.
Json BuildResource(std::string_view path, const RedfishSystems& systems) {
  if (path == "/redfish") return {{"v1", "/redfish/v1/"}};
  if (path == kRootPath) return BuildServiceRoot();
  if (path == kSystemsPath) return BuildCollection(path, "ComputerSystemCollection", systems);
  if (path == kChassisPath) return BuildCollection(path, "ChassisCollection", systems);
  if (const auto system = ParseMemberPath(path, kSystemsPath, systems)) {
    if (system->suffix.empty()) return BuildSystem(path, *system);
  }
  if (const auto chassis = ParseMemberPath(path, kChassisPath, systems)) {
    if (chassis->suffix.empty()) return BuildChassis(path, *chassis);
    if (chassis->suffix == "/Power") return BuildPower(path, *chassis);
  }
  return nullptr;
}

HttpResponse ResetSystem(const HttpRequest& request, ServerPowerModel& model) {
  if (request.method != "POST") return RejectMethod("POST");
  const Json body = Json::parse(request.body, nullptr, /*allow_exceptions=*/false);
  if (!body.is_object()) {
    return MakeErrorResponse(400, "MalformedJSON", "The request body is not a JSON object.");
  }
  const auto name = body.find("ResetType");
  if (name == body.end() || !name->is_string()) {
    return MakeErrorResponse(400, "ActionParameterMissing", "The string ResetType is required.");
  }
  const Result<ResetType> type = ParseEnum<ResetType>(name->get<std::string>());
  if (!type) return MakeErrorResponse(400, "ActionParameterValueNotInList", type.error().message);
  model.Reset(*type);
  return {.status = 204};
}

bool IsAuthenticated(const HttpRequest& request, const BmcCredentials& credentials) {
  const auto header = request.headers.find("authorization");
  const std::string expected = credentials.FormatAuthorization();
  return header != request.headers.end() && header->second.size() == expected.size() &&
         CRYPTO_memcmp(header->second.data(), expected.data(), expected.size()) == 0;
}

HttpResponse RouteRequest(const HttpRequest& request, const BmcCredentials& credentials,
                          const RedfishSystems& systems) {
  const Result<HttpTarget> target = ParseHttpTarget(request.target);
  if (!target) return MakeErrorResponse(400, "GeneralError", target.error().message);
  std::string_view path = target->path;
  if (path.ends_with('/')) path.remove_suffix(1);

  // The specification makes the version list and the service root public.
  if (path != "/redfish" && path != kRootPath && !IsAuthenticated(request, credentials)) {
    HttpResponse response = MakeErrorResponse(401, "NoValidSession", "Invalid credentials.");
    response.headers["www-authenticate"] = R"(Basic realm="Redfish")";
    return response;
  }
  const auto system = ParseMemberPath(path, kSystemsPath, systems);
  if (system && system->suffix == kRedfishResetSuffix) return ResetSystem(request, system->model);
  const Json resource = BuildResource(path, systems);
  if (resource.is_null()) {
    return MakeErrorResponse(404, "ResourceMissingAtURI", fmt::format("No resource at {}.", path));
  }
  return request.method == "GET" ? MakeResponse(200, resource) : RejectMethod("GET");
}

}  // namespace

HttpResponse HandleRedfishRequest(const HttpRequest& request, const BmcCredentials& credentials,
                                  const RedfishSystems& systems) {
  HttpResponse response = RouteRequest(request, credentials, systems);
  response.headers["odata-version"] = "4.0";
  response.headers["cache-control"] = "no-store";
  if (response.status == 200) response.headers["allow"] = "GET";
  return response;
}

}  // namespace spindown
