#include "fault_simulation/rename_checker.h"

#include "deployment/api_requests.h"
#include "fault_simulation/simulated_session.h"
#include "metadata/export_name.h"

namespace spindown::fault_simulation {
namespace {

constexpr uint64_t kVolumeSize = 16 * kKiB;

Task<Result<ApiJson>> CreateVolume(SimulationContext& context, std::string name, std::string key) {
  ApiRequest request =
      MakeVolumeCreationRequest(name, kVolumeSize, {.should_return_immediately = true});
  request.body["idempotency_key"] = std::move(key);
  request.is_idempotent = true;
  co_return co_await CallApi(context, std::move(request));
}

Task<> CheckNames(SimulationContext& context, std::string old_name, std::string new_name) {
  const Result<ApiJson> first = co_await CreateVolume(context, old_name, "first");
  if (!first) co_return;
  const auto record = context.GetMetadata<VolumeRecord>(first->at("id").get<VolumeId>());
  const Result<ApiJson> repeated = co_await CreateVolume(context, old_name, "first");
  // Another operator deletes volumes too.
  if (record.id == 0 || context.GetMetadata<VolumeRecord>(record.id).id == 0) co_return;
  if (repeated ? repeated->at("id") != record.id
               : repeated.error().message.contains("already exists")) {
    context.ReportViolation("rename: a repeated creation has not found volume {}", record.id);
  }

  // The response can be lost.
  std::ignore = co_await CallApi(context, MakeRenameRequest(old_name, new_name));
  if (context.GetMetadata<VolumeRecord>(record.id).name != new_name) co_return;
  if (!co_await CreateVolume(context, old_name, "second")) co_return;
  context.world.probes().RecordHit("rename.reused_name");
  SimulatedGateway gateway(context.cluster, "rename-gateway:1");
  for (const ExportName& name : {ExportName{old_name}, MakeUniqueExportName(record)}) {
    const Result<VolumeDescription> opened = co_await gateway.client->Describe(name.Format());
    if (opened) context.ReportViolation("rename: the earlier name {} is accepted", name.Format());
  }
}

}  // namespace

Task<> CheckRename(SimulationContext& context) {
  const uint64_t suffix = context.random();
  const std::array names = {fmt::format("old-{:x}", suffix), fmt::format("new-{:x}", suffix)};
  co_await CheckNames(context, names[0], names[1]);
  for (const std::string& name : names) {
    std::ignore = co_await CallApi(context, MakeVolumeDeletionRequest(name, /*is_forced=*/false));
  }
}

}  // namespace spindown::fault_simulation
