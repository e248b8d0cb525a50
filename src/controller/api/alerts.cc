#include "controller/api/alerts.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/text.h"
#include "controller/api/capacity.h"
#include "controller/api/repair_status.h"
#include "controller/api/representations.h"
#include "controller/api/scrub_status.h"
#include "controller/membership/node_status.h"
#include "device/disk_profile.h"
#include "policy/caps/reserve_planner.h"
#include "policy/forecast/queue_model.h"

namespace spindown {
namespace {

constexpr std::chrono::days kMinCertificateLifetime{30};
constexpr Duration kMaxScheduleDelay = 10min;
constexpr double kMaxLogFill = 0.85;
constexpr double kMaxPlacedFraction = 0.85;
constexpr double kMaxOvercommittedFraction = 0.7;
constexpr size_t kMaxNamedVolumeCount = 100;
constexpr uint64_t kMaxDailySpinUpCount = 24;
constexpr uint64_t kMinWindowReadCount = 1000;

class AlertList {
 public:
  void AddWarning(std::string_view name, std::string_view summary, std::string detail = "") {
    Add({name, false, summary}, std::move(detail));
  }
  void AddCritical(std::string_view name, std::string_view summary, std::string detail = "") {
    Add({name, true, summary}, std::move(detail));
  }
  std::vector<Alert> TakeSorted() {
    std::ranges::stable_partition(alerts_, &Alert::is_critical);
    return std::move(alerts_);
  }

 private:
  void Add(const Alert& added, std::string detail) {
    auto alert = std::ranges::find(alerts_, added.name, &Alert::name);
    if (alert == alerts_.end()) alert = alerts_.insert(alert, added);
    if (!detail.empty()) alert->details.push_back(std::move(detail));
  }

  std::vector<Alert> alerts_;
};

void AddServiceAlerts(const Leader& leader, const EtcdHealth& etcd_health, AlertList& alerts) {
  if (!leader.store().IsTermConfirmed()) {
    alerts.AddCritical("MetadataStoreDown", "The leader cannot reach etcd");
  }
  for (const auto& [url, error] : etcd_health) {
    if (error.empty()) continue;
    alerts.AddWarning("EtcdMemberDown", "Unhealthy etcd members",
                      fmt::format("{} ({})", url, error));
  }
  for (const auto& [name, report] : leader.links().reports()) {
    if (!report.ListTargets().empty()) {
      alerts.AddWarning("LinkBroken", "Hosts cannot reach running peers", name);
    }
  }
  if (leader.standbys().ListApiUrls().empty()) {
    alerts.AddWarning("NoStandbyController", "Only one controller is running");
  }
  for (const auto& [name, gateway] : leader.gateways().gateways()) {
    if (!leader.gateways().IsRunning(gateway)) {
      alerts.AddCritical("GatewayDown", "Gateways are down", name);
    }
  }
}

void AddCertificateAlerts(std::span<const CertificateExpiryRecord> certificates, WallTime now,
                          AlertList& alerts) {
  for (const CertificateExpiryRecord& certificate : certificates) {
    if (certificate.expiry_time - now >= kMinCertificateLifetime) continue;
    alerts.AddWarning("CertificateExpires", "Certificates must be renewed",
                      fmt::format("{} (valid until {})", certificate.host,
                                  FormatApiTime(certificate.expiry_time)));
  }
}

void AddPowerAlerts(const Leader& leader, AlertList& alerts) {
  if (leader.is_emergency()) {
    return alerts.AddCritical("PowerEmergency", "Power emergency: the cluster admits no writes");
  }
  const uint32_t powered_count = leader.cluster().CountPoweredNodes();
  if (const std::optional<PowerCap>& cap = leader.limits().cap()) {
    if (!cap->Allows(powered_count, leader.meter().GetClusterWatts())) {
      alerts.AddCritical("PowerCapExceeded", "The power cap is not met",
                         leader.plan().cap_obstacle);
    }
    if (!cap->max_watts) return;
    for (const NodeId node : leader.meter().FindUnmeteredNodes()) {
      alerts.AddWarning("PowerCapUnmetered", "The watt cap relies on estimates",
                        FormatNodeName(node));
    }
    return;
  }
  const PolicyConfig& policy = leader.environment().config().policy;
  const uint32_t reserve_count = leader.caps().GetShedReserve().machine_count;
  if (IsReserveScheduled(policy, leader.observation().wall_time) &&
      100 * reserve_count < policy.shed_reserve_percent * powered_count) {
    alerts.AddWarning("ShedReserveLow", "The shed reserve is too small",
                      fmt::format("{} of {} powered servers", reserve_count, powered_count));
  }
}

void AddNodeAlerts(const Leader& leader, const NodeEntry& node, AlertList& alerts) {
  const NodeStatus status = GetNodeStatus(leader.view(), node);
  const std::string name = FormatNodeName(node.id());
  const auto explain = [&](std::string_view reason) {
    return fmt::format("{} ({})", name, reason);
  };
  if (status.power_state == NodePowerState::kFailed) {
    alerts.AddWarning("NodeFailed", "Failed nodes", explain(status.reason));
  }
  if (node.observation.is_slow) {
    alerts.AddWarning("NodeSlow", "Nodes are slower than their peers", name);
  }
  if (node.is_bmc_silent) {
    alerts.AddWarning("BmcSilent", "BMCs do not answer", explain(node.bmc_error));
  }
  if (node.observation.is_bmc_rejected) {
    alerts.AddWarning("BmcRejected", "BMCs may belong to other servers", explain(node.bmc_error));
  }
  if (status.max_log_fill_fraction > kMaxLogFill) {
    alerts.AddWarning("LogAlmostFull", "Logs are almost full", name);
  }
  for (uint32_t index = 0; index < node.observation.disks.size(); ++index) {
    const auto get_name = [&] { return fmt::format("disk {} of {}", index, name); };
    if (node.observation.disks[index].state == DiskState::kFailed) {
      alerts.AddWarning("DiskFailed", "Failed disks", get_name());
    }
    if (node.observation.IsDiskSlow(index)) {
      alerts.AddWarning("DiskSlow", "Disks are slower than their peers", get_name());
    }
    if (leader.timeline().CountDailySpinUps(node, index) > kMaxDailySpinUpCount) {
      alerts.AddWarning("DiskCyclingTooOften", "Disks spin up too often", get_name());
    }
  }
}

// Such a wait is how a volume normally wakes.
bool WaitsOnlyForSpinUps(const ClusterState& cluster, const VolumeEntry& volume,
                         const VolumeStatus& status) {
  return status.condition == VolumeCondition::kWaking && status.redundancy > 0 &&
         std::ranges::all_of(
             volume.observation.report->home_disks, [&](const HomeDiskReport& home) {
               return home.waiting_request_count == 0 || cluster.IsDiskReachable(home.disk);
             });
}

void AddVolumeAlerts(const LeaderView& view, const VolumeEntry& volume, AlertList& alerts) {
  const VolumeStatus status = GetVolumeStatus(view, volume);
  const std::string& name = volume.record().name;
  if (!status.blocked_reason.empty() && !WaitsOnlyForSpinUps(view.cluster, volume, status)) {
    alerts.AddCritical("VolumeBlocked", "Volumes are blocked",
                       fmt::format("{} ({})", name, status.blocked_reason));
  }
  if (status.redundancy < volume.record().replica_count) {
    alerts.AddWarning("VolumeDegraded", "Volumes lack a copy",
                      fmt::format("{} (repair {})", name, DescribeRepair(view, volume, status)));
  }
  if (status.single_rack_home_bytes > 0 || status.single_rack_record_count > 0) {
    alerts.AddWarning("DataInOneRack", "The loss of one rack would destroy data", name);
  }
}

// Returns the planned latency of the fastest disk, if that exceeds the target.
std::optional<Duration> FindRelaxedLatency(const Leader& leader) {
  const Config& config = leader.environment().config();
  std::optional<Duration> min_latency;
  for (const auto& [id, node] : leader.cluster().nodes()) {
    if (node.record().is_removed) continue;
    for (const DeviceInfo& device : node.record().devices) {
      const Duration latency = GetPlannedLatency(device.access, config.policy);
      min_latency = std::min(latency, min_latency.value_or(latency));
    }
  }
  const Duration latency = min_latency.value_or(
      GetPlannedLatency(ResolveDiskProfile(config.disk).DescribeDevice().access, config.policy));
  return latency > config.policy.target_latency ? std::optional(latency) : std::nullopt;
}

void AddScheduleAlerts(const SnapshotScheduler& scheduler, AlertList& alerts) {
  if (!scheduler.failures().empty()) {
    const SnapshotScheduler::Failure& example = scheduler.failures().begin()->second;
    alerts.AddWarning("ScheduledSnapshotFailed", "Volumes lack a scheduled snapshot",
                      fmt::format("{}, such as {} ({})", scheduler.failures().size(),
                                  example.volume_name, example.message));
  }
  if (scheduler.GetDelay() > kMaxScheduleDelay) {
    alerts.AddWarning("ScheduledSnapshotsLate", "Scheduled snapshots start late",
                      fmt::format("by {} minutes", scheduler.GetDelay() / 1min));
  }
}

void AddStorageAlerts(const Leader& leader, AlertList& alerts) {
  if (!leader.unlisted().ListVolumes().empty()) {
    alerts.AddWarning("UnlistedData", "Nodes hold data that no volume lists");
  }
  const ClusterCapacity capacity = SumCapacity(leader.cluster());
  if (capacity.placed_bytes > kMaxPlacedFraction * capacity.total_bytes) {
    alerts.AddWarning("CapacityLow", "Little space is left for repairs",
                      fmt::format("{} of {} reserved", FormatSize(capacity.placed_bytes),
                                  FormatSize(capacity.total_bytes)));
  }
  if (const uint64_t provisioned_bytes = capacity.placed_bytes + capacity.unreserved_bytes;
      capacity.unreserved_bytes > 0 && provisioned_bytes > capacity.total_bytes &&
      capacity.placed_bytes > kMaxOvercommittedFraction * capacity.total_bytes) {
    alerts.AddWarning(
        "ThinSpaceLow", "Thin volumes can fill the cluster",
        fmt::format("{} of {} reserved, and {} provisioned", FormatSize(capacity.placed_bytes),
                    FormatSize(capacity.total_bytes), FormatSize(provisioned_bytes)));
  }
  for (const VolumeId id :
       leader.reservations().full_volumes() | std::views::take(kMaxNamedVolumeCount)) {
    if (const VolumeEntry* const volume = leader.cluster().FindVolume(id)) {
      alerts.AddCritical("VolumeOutOfSpace", "Writes to thin volumes can fail",
                         volume->record().name);
    }
  }
  const ScrubStatus scrub = GetScrubStatus(leader.view());
  const WallTime now = leader.environment().clock().GetWallTime();
  if (scrub.period > 0s && now - scrub.oldest_verified_time.value_or(now) > scrub.period) {
    alerts.AddWarning("ScrubOverdue", "A copy was not verified within the scrub period");
  }
  const auto [read_count, slow_count] = leader.timeline().CountRecentReads(15min);
  const double slow_share = 1 - (leader.environment().config().policy.target_percentile / 100);
  if (read_count >= kMinWindowReadCount && slow_count > slow_share * read_count) {
    alerts.AddWarning("ReadTargetMissed", "Too many reads miss the latency target",
                      fmt::format("{} of {} in 15 minutes", slow_count, read_count));
    if (const auto latency = FindRelaxedLatency(leader)) {
      alerts.AddWarning("ReadTargetMissed", "",
                        fmt::format("the disks seek too slowly for policy.target_latency_ms, so "
                                    "the policy plans for {:.0f} ms",
                                    1000 * ToSeconds(*latency)));
    }
  }
}

}  // namespace

std::vector<Alert> ListAlerts(const Leader& leader, const EtcdHealth& etcd_health,
                              std::span<const CertificateExpiryRecord> certificates,
                              const std::set<VolumeId>& volume_ids) {
  AlertList alerts;
  AddServiceAlerts(leader, etcd_health, alerts);
  AddCertificateAlerts(certificates, leader.environment().clock().GetWallTime(), alerts);
  AddPowerAlerts(leader, alerts);
  for (const auto& [id, node] : leader.cluster().nodes()) {
    if (!node.record().is_removed) AddNodeAlerts(leader, node, alerts);
  }
  for (const VolumeId id : volume_ids) {
    if (const VolumeEntry* const volume = leader.cluster().FindVolume(id)) {
      AddVolumeAlerts(leader.view(), *volume, alerts);
    }
  }
  AddStorageAlerts(leader, alerts);
  AddScheduleAlerts(leader.snapshot_scheduler(), alerts);
  return alerts.TakeSorted();
}

}  // namespace spindown
