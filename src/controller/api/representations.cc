#include "controller/api/representations.h"

#include <absl/time/time.h>

#include <algorithm>
#include <set>

#include "base/text.h"
#include "controller/api/repair_status.h"
#include "metadata/thin_volume.h"

namespace spindown {
namespace {

struct JsonMember {
  template <typename Value>
  JsonMember(const char* member_name, Value member_value)
      : name(member_name), value(std::move(member_value)) {}

  const char* name;
  mutable ApiJson value;  // An initializer_list is constant.
};

// The names must be unique. It takes a third of the time of ApiJson's constructor, which builds an
// array for each member, and copies the members whenever the object grows.
ApiJson MakeObject(std::initializer_list<JsonMember> members) {
  ApiJson::object_t object;
  object.reserve(members.size());
  for (const JsonMember& member : members) {
    object.emplace_back(member.name, std::move(member.value));
  }
  return object;
}

ApiJson DescribeMeter(const DiskMeterReading& disk) {
  return MakeObject({{"state", FormatEnum(disk.state)},
                     {"watts", disk.watts},
                     {"joules", disk.joules},
                     {"spin_up_count", disk.spin_up_count}});
}

ApiJson DescribeCap(const CapRecord& record, const Leader& leader) {
  const std::string& obstacle = leader.plan().cap_obstacle;
  ApiJson sources = ApiJson::array();
  for (const SourceCap& cap : record.sources) sources.push_back(cap.source);
  return {
      {"max_machines", ToNullable(leader.caps().GetEnforcedCap().max_machine_count)},
      {"max_watts", ToNullable(record.cap.max_watts)},
      {"sources", std::move(sources)},
      {"soft", record.cap.is_soft},
      {"shed_percent", ToNullable(record.shed_percent)},
      {"expires_at", record.expiry_time ? ApiJson(FormatApiTime(*record.expiry_time)) : ApiJson()},
      {"obstacle", obstacle.empty() ? leader.caps().FindMeteringGap(record.cap) : obstacle}};
}

}  // namespace

std::string FormatApiTime(WallTime time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromChrono(time), absl::UTCTimeZone());
}

ApiJson DescribeNode(const Leader& leader, const NodeEntry& node) {
  const NodeRecord& record = node.record();
  const NodeStatus status = GetNodeStatus(leader.view(), node);
  ApiJson disks = ApiJson::array();
  for (const DiskMeterReading& disk : status.disks) disks.push_back(DescribeMeter(disk));
  const MemoryReport memory = node.is_running() ? node.memory : MemoryReport();
  uint64_t memory_bytes = 0;
  ApiJson memory_by_use = ApiJson::object();
  for (uint8_t index = 0; const uint64_t size : memory.used_bytes) {
    memory_bytes += size;
    memory_by_use[std::string(FormatEnum(MemoryUse{index++}))] = size;
  }
  return MakeObject({{"name", FormatNodeName(record.id)},
                     {"id", record.id},
                     {"pid", ToNullable(status.process_id)},
                     {"power_state", FormatEnum(status.power_state)},
                     {"reason", status.reason},
                     {"address", record.address},
                     {"bmc_url", record.bmc_url},
                     {"bmc_error", node.bmc_error},
                     {"boot_id", record.boot_id},
                     {"rack", record.rack},
                     {"data_directory", record.data_directory},
                     {"watts", leader.meter().GetNodeWatts(node)},
                     {"joules", node.metered_joules.value_or(0)},
                     {"is_metered", node.is_metered()},
                     {"live_log_bytes", status.live_log_bytes},
                     {"log_fill_fraction", status.max_log_fill_fraction},
                     {"memory_bytes", memory_bytes},
                     {"memory_limit_bytes", memory.limit_bytes},
                     {"memory_by_use", std::move(memory_by_use)},
                     {"home_count", node.SumOccupancy().home_count},
                     {"is_evacuating", record.is_evacuating},
                     {"is_removal_pending", record.is_removal_pending},
                     {"is_in_maintenance", record.is_in_maintenance},
                     {"is_slow", node.observation.is_slow},
                     {"slow_disks", node.observation.slow_disk_indexes},
                     {"is_restart_pending", IsRestartPending(record)},
                     {"disks", std::move(disks)}});
}

ApiJson DescribeDisk(const Leader& leader, const NodeEntry& node, const NodeStatus& status,
                     uint32_t index) {
  const DiskOccupancy& occupancy = node.occupancy[index];
  // The last report of a stopped node can count records that have since been re-logged.
  const DiskReport report = node.is_running() || occupancy.stream_count > 0
                                ? node.observation.disks[index]
                                : DiskReport();
  const std::vector<DeviceInfo>& devices = node.record().devices;
  ApiJson disk = {
      {"node", FormatNodeName(node.id())},
      {"index", index},
      {"identity", index < devices.size() ? devices[index].identity : ""},
      {"home_count", occupancy.home_count},
      {"placed_bytes", occupancy.placed_bytes + node.observation.GetUnlistedBytes(index)},
      {"capacity_bytes", IsLogDevice(node.record(), index) ? 0 : node.record().home_capacity},
      {"is_log_device", IsLogDevice(node.record(), index)},
      {"live_log_bytes", report.live_log_bytes},
      {"log_fill_fraction", report.log_fill_fraction},
      {"is_slow", node.observation.IsDiskSlow(index)},
      {"replacement", nullptr}};
  if (node.IsDiskRetired(index)) {
    const bool is_ready =
        leader.evacuations().IsEvacuated({node.id(), index}) || IsDestroyed(node.record(), index);
    disk["replacement"] = is_ready ? "ready" : "evacuating";
  }
  disk.update(DescribeMeter(status.disks[index]));
  return disk;
}

ApiJson DescribeVolume(const Leader& leader, const VolumeEntry& volume) {
  const VolumeRecord& record = volume.record();
  const VolumeStatus status = GetVolumeStatus(leader.view(), volume);
  const SnapshotReport& snapshots = volume.observation.report->snapshots;
  std::set<NodeId> home_nodes;
  for (const DiskId disk : status.home_disks) home_nodes.insert(disk.node);
  // The field is never null, so a volume before its first epoch names a node with a home.
  const NodeId manager = volume.epoch.manager != 0 ? volume.epoch.manager : *home_nodes.begin();
  ApiJson labels = ApiJson::object();
  for (const VolumeLabel& label : record.labels) labels[label.key] = label.value;
  return {
      {"name", record.name},
      {"id", record.id},
      {"serial", fmt::format("{:016x}", GetIdentityToken(record))},
      {"labels", std::move(labels)},
      {"size_bytes", record.size},
      {"class", FormatEnum(record.volume_class)},
      {"replicas", record.replica_count},
      {"nbd_uri", ToNullable(leader.gateways().MakeNbdUri({record.name, record.fence_token}))},
      {"unique_nbd_uri", ToNullable(leader.gateways().MakeNbdUri(MakeUniqueExportName(record)))},
      {"state", FormatEnum(status.condition)},
      {"manager", FormatNodeName(manager)},
      {"homes", DescribeNodeNames(home_nodes)},
      {"loggers", DescribeNodeNames(status.logger_nodes)},
      {"offloaded_bytes", volume.observation.report->offloaded_bytes},
      {"redundancy", status.redundancy},
      {"is_migrating", status.is_migrating},
      {"has_lost_records", status.has_lost_records},
      {"repair_bytes", status.repair_bytes},
      {"repair_status", DescribeRepair(leader.view(), volume, status)},
      {"single_rack_home_bytes", status.single_rack_home_bytes},
      {"single_rack_record_count", status.single_rack_record_count},
      {"unplaced_bytes", status.unplaced_bytes},
      {"blocked_reason", status.blocked_reason},
      {"iops_limit", record.limits.requests_per_second},
      {"bandwidth_limit_bytes", record.limits.bytes_per_second},
      {"used_bytes", volume.observation.report->allocated_size},
      {"is_thin", record.chunk_size != 0},
      {"reserved_bytes", SumReservedSize(record, /*base_offset=*/0)},
      {"is_out_of_space", !record.full_runs.empty()},
      {"snapshot_count", record.snapshots.size()},
      {"snapshot_bytes", snapshots.used_size},
      {"snapshot_reserved_bytes", SumReservedSize(record, kSnapshotStoreOffset)},
      {"is_reverting", record.revert_intent.has_value()},
      {"is_restoring", record.is_restoring},
      {"uncopied_clone_bytes",
       record.clone_origin
           ? std::max(kSectorSize, snapshots.uncopied_size.value_or(record.clone_origin->size))
           : 0},
      {"allowed_clients", record.allowed_clients}};
}

ApiJson DescribePower(const Leader& leader) {
  const ClusterState& cluster = leader.cluster();
  const std::optional<CapRecord>& cap = leader.caps().record();
  const ShedReserve reserve = leader.caps().GetShedReserve();
  const auto machine_count = std::ranges::count_if(
      cluster.nodes(), [](const auto& entry) { return !entry.second.record().is_removed; });
  return {{"watts", leader.meter().GetClusterWatts()},
          {"unmetered_machines", leader.meter().FindUnmeteredNodes().size()},
          {"powered_machines", cluster.CountPoweredNodes()},
          {"machine_count", machine_count},
          {"is_emergency", leader.is_emergency()},
          {"emergency_sources", leader.shutdown().GetEmergencySources()},
          {"cap", cap ? DescribeCap(*cap, leader) : ApiJson()},
          {"shed_reserve",
           {{"machines", reserve.machine_count},
            {"watts", reserve.watts},
            {"seconds", ToSeconds(reserve.estimated_time)}}}};
}

ApiJson DescribeEvent(const Event& event) {
  return {{"sequence", event.sequence},
          {"time", FormatApiTime(event.time)},
          {"type", event.type},
          {"subject", event.subject},
          {"reason", event.reason}};
}

ApiJson DescribeNodes(const Leader& leader) {
  ApiJson nodes = ApiJson::array();
  for (const auto& [id, node] : leader.cluster().nodes()) {
    if (!node.record().is_removed) nodes.push_back(DescribeNode(leader, node));
  }
  return nodes;
}

}  // namespace spindown
