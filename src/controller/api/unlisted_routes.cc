#include "base/result_macros.h"
#include "controller/api/representations.h"
#include "controller/api/request_reader.h"
#include "controller/api/route.h"

namespace spindown {
namespace {

ApiJson DescribeUnlistedVolume(const std::string& id, const UnlistedVolume& volume) {
  std::set<std::string> homes;
  std::set<std::string> loggers;
  for (const auto& [node, data] : volume.parts) {
    (data.is_home() ? homes : loggers).insert(FormatNodeName(node));
  }
  return {{"id", id},
          {"size_bytes", volume.GetSize()},
          {"missing_bytes", volume.CountMissingBytes()},
          {"stored_bytes", volume.CountStoredBytes()},
          {"homes", homes},
          {"loggers", loggers}};
}

Result<ApiJson> ViewUnlisted(const Leader& leader, const ApiCall& /*call*/) {
  ApiJson volumes = ApiJson::array();
  for (const auto& [id, volume] : leader.unlisted().ListVolumes()) {
    volumes.push_back(DescribeUnlistedVolume(id, volume));
  }
  return ApiJson{{"unlisted", std::move(volumes)}};
}

Result<Future<Result<>>> AdoptVolume(Leader& leader, const ApiCall& call) {
  AdoptionRequest request{.unlisted_id = call.parameters[0]};
  BodyReader reader(call.body);
  reader.ReadRequired("name", request.name);
  reader.ReadOptional("accept_gaps", request.should_accept_gaps);
  SPINDOWN_RETURN_IF_ERROR(reader.Finish());
  return leader.AdoptUnlistedVolume(std::move(request));
}

Result<Future<Result<>>> DiscardVolume(Leader& leader, const ApiCall& call) {
  SPINDOWN_ASSIGN_OR_RETURN(const bool is_forced,
                            ReadQuerySwitch(call.target, "force", "false", "true"));
  return leader.DiscardUnlistedVolume(call.parameters[0], is_forced);
}

using enum ApiRole;

constexpr auto kRoutes = std::to_array<Route>({
    {"GET", "/v1/unlisted", kReadOnly, ServeCommand<RefreshReports, ViewUnlisted>},
    AcceptBody({"POST", "/v1/unlisted/{id}/adopt", kAdministrator, ServeCommand<AdoptVolume>}),
    {"DELETE", "/v1/unlisted/{id}", kAdministrator, ServeCommand<DiscardVolume>},
});

}  // namespace

std::span<const Route> GetUnlistedRoutes() { return kRoutes; }

}  // namespace spindown
