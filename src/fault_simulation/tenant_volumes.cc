#include "fault_simulation/tenant_volumes.h"

#include <algorithm>

#include "deployment/api_requests.h"
#include "fault_simulation/node_commands.h"
#include "fault_simulation/simulated_session.h"
#include "metadata/connection_list.h"
#include "metadata/export_name.h"
#include "metadata/retention_records.h"

namespace spindown::fault_simulation {
namespace {

constexpr uint64_t kVolumeSize = 16 * kKiB;
constexpr uint64_t kNameCount = 2;
constexpr std::string_view kClosedName = "tenant0";
constexpr Duration kUnlistDelay = 100ms;
constexpr Duration kPollInterval = 1s;
constexpr Duration kUnlistedTimeout = 5min;
constexpr Duration kDiscardTimeout = 20min;

// An adoption waits for each unsearched disk. The operator gives up only those of a damaged
// machine.
Task<> DeclareUnsearchedDisksDestroyed(SimulationContext& context) {
  for (const UnlistedDataRecord& record : context.ListMetadata<UnlistedDataRecord>()) {
    if (!context.IsDamaged(record.id)) continue;
    for (const uint32_t index : record.unsearched_disks) {
      if (!context.HasChangedStorage(record.id) &&
          !context.cluster.GetServer(record.id).HasHadDiskFault(index)) {
        continue;
      }
      std::ignore = co_await DeclareDestroyed(context, {record.id, index});
    }
  }
}

}  // namespace

Task<std::optional<TenantVolumes::Tenant>> TenantVolumes::RecreateVolume() {
  const std::string name = fmt::format("tenant{}", context_.random.DrawBelow(kNameCount));
  if (auto entry = tenants_.extract(name)) co_await VerifyVolume(entry.mapped());
  if (FindVolume(name).id != 0) {
    std::ignore = co_await CallApi(context_, MakeVolumeDeletionRequest(name, /*is_forced=*/false));
    if (FindVolume(name).id != 0) co_return std::nullopt;
    context_.world.probes().RecordHit("tenant.deleted");
  }
  // Every read of a preallocated volume reaches a home.
  const VolumeCreationArguments arguments{.should_preallocate = context_.random.DrawBernoulli(0.7),
                                          .should_return_immediately = true};
  if (!co_await CallApi(context_, MakeVolumeCreationRequest(name, kVolumeSize, arguments))) {
    co_return std::nullopt;
  }

  Tenant tenant{FindVolume(name), fmt::format("{:>{}}", ++write_count_, kSectorSize)};
  const std::optional<std::string> data = co_await AccessSector(tenant.record, "");
  if (data && *data != std::string(kSectorSize, '\0')) {
    context_.ReportViolation("P2: the new volume {} does not read as zeros", tenant.record.id);
  }
  if (!co_await AccessSector(tenant.record, tenant.data)) co_return std::nullopt;
  co_return tenants_[name] = tenant;
}

Task<> TenantVolumes::ReclaimAndRelease(Tenant tenant) {
  tenants_.erase(tenant.record.name);
  const auto is_reclaimed = [&] {
    const auto state = context_.GetMetadata<VolumeState>(tenant.record.id);
    return std::ranges::all_of(state.runs.at(0).homes, [](const HomeRecord& home) {
      return home.is_readable && home.watermark > Version::Make(1, 0);
    });
  };
  while (!is_reclaimed()) {
    (co_await context_.cluster.WaitForLeader())->SetReclaimAll(true);
    co_await context_.clock.SleepFor(kPollInterval);
  }
}

Task<> TenantVolumes::RecoverUnlisted(Tenant tenant) {
  const std::string id = FormatUnlistedId({tenant.record.id, tenant.record.nonce});
  const AdoptionRequest request{.unlisted_id = id, .name = "adopted-" + id};
  const TimePoint deadline = context_.clock.GetTime() + kUnlistedTimeout;
  for (;; co_await context_.clock.SleepFor(kPollInterval)) {
    co_await DeclareUnsearchedDisksDestroyed(context_);
    std::ignore = co_await CallApi(
        context_, MakeAdoptionRequest(id, request.name, /*should_accept_gaps=*/false));
    tenant.record = FindVolume(request.name);
    if (tenant.record.id != 0) break;
    if (context_.clock.GetTime() < deadline) continue;
    // The API client reports a lack of space as kConflict.
    const Result<> adopted =
        co_await (co_await context_.cluster.WaitForLeader())->AdoptUnlistedVolume(request);
    if (adopted) co_return context_.ReportViolation("the API refuses the adoption of {}", id);
    if (HasError(adopted, ErrorCode::kNoSpace)) co_return;
    co_return context_.ReportViolation("P1: the unlisted homes of {} were not kept: {}", id,
                                       adopted.error().message);
  }
  context_.world.probes().RecordHit("tenant.adopted");
  const TimePoint discard_deadline = context_.clock.GetTime() + kDiscardTimeout;
  for (;; co_await context_.clock.SleepFor(kPollInterval)) {
    const auto discarded = co_await CallApi(context_, MakeDiscardRequest(id, /*is_forced=*/false));
    if (!HasError(discarded, ErrorCode::kConflict)) break;
    if (context_.clock.GetTime() < discard_deadline) continue;
    co_return context_.ReportViolation("the discard stays refused: {}", discarded.error().message);
  }
  tenants_[request.name] = tenant;
}

Task<> TenantVolumes::VerifyVolumes() {
  for (const auto& [name, tenant] : tenants_) co_await VerifyVolume(tenant);
}

Task<> TenantVolumes::VerifyVolume(Tenant tenant) {
  const std::optional<std::string> data = co_await AccessSector(tenant.record, "");
  if (data == tenant.data) co_return;
  // Another operator deletes volumes too.
  const auto deleted = context_.ListMetadata<DeletedVolumesRecord>();
  if (!data && deleted.at(0).ids.Contains(tenant.record.id)) co_return;
  context_.ReportViolation("P2: volume {} {}", tenant.record.id,
                           data ? "has lost its data" : "has vanished without a deletion");
}

Task<std::optional<std::string>> TenantVolumes::AccessSector(VolumeRecord record,
                                                             std::string data) {
  for (;; co_await context_.clock.SleepFor(kPollInterval)) {
    if (record.id == 0 || FindVolume(record.name).id != record.id) co_return std::nullopt;
    SimulatedGateway gateway(context_.cluster, "tenant-gateway:1");
    const ExportName name{record.name, FindVolume(record.name).fence_token};
    if (name.token != 0 && !context_.fenceable_names.contains(record.name)) {
      context_.ReportViolation("the name {} is fenced although its clients closed", record.name);
    }
    const auto fenceable_name = context_.fenceable_names.insert(record.name);
    auto connection = co_await gateway.client->Open(name.Format());
    if (!connection) continue;
    if (data.empty()) {
      const Result<Payload> read = co_await (*connection)->Read({0, kSectorSize});
      if (!read) continue;
      data = read->ToString();
    } else if (!co_await (*connection)->Write(0, Payload::FromBytes(data))) {
      continue;
    }
    // The gateway of any other name ends before it has unlisted its connection.
    if (record.name != kClosedName) co_return data;
    connection->reset();
    co_await context_.clock.SleepFor(kUnlistDelay);
    if (context_.GetMetadata<ConnectionListRecord>(record.id).connections.empty()) {
      context_.fenceable_names.erase(fenceable_name);
    }
    co_return data;
  }
}

VolumeRecord TenantVolumes::FindVolume(const std::string& name) {
  const auto volumes = context_.ListMetadata<VolumeRecord>();
  const auto found = std::ranges::find(volumes, name, &VolumeRecord::name);
  return found == volumes.end() ? VolumeRecord() : *found;
}

}  // namespace spindown::fault_simulation
