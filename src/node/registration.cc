#include "node/registration.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>
#include <string>

#include "extent_store/extent_store.h"
#include "metadata/cluster_record.h"
#include "metadata/feature_level.h"
#include "node/address_change.h"
#include "node/directory_identity.h"
#include "node/disk_description.h"
#include "node/disk_generations.h"
#include "node/metadata_retry.h"

namespace spindown {
namespace {

// A stalled disk must not delay a shed.
constexpr Duration kPowerOffSyncTimeout = 500ms;

Task<Result<uint64_t>> JoinCluster(const NodeOptions& options,
                                   std::optional<DirectoryIdentity> identity) {
  const Result<> supported = co_await CheckFeatureLevel(options.metadata);
  if (!supported) co_return ForwardError(supported);
  const auto cluster = co_await GetRecord<ClusterRecord>(options.metadata, std::string());
  if (!cluster && !HasError(cluster, ErrorCode::kNotFound)) co_return ForwardError(cluster);
  const uint64_t cluster_id = cluster ? cluster->record.id : 0;
  if (identity && identity->cluster_id != cluster_id) {
    co_return MakeError(ErrorCode::kPermissionDenied,
                        "data_directory={} belongs to cluster {:016x}, but the metadata store {}",
                        options.data_directory, identity->cluster_id,
                        cluster ? fmt::format("belongs to cluster {:016x}", cluster_id)
                                : "is empty; restore it from a backup");
  }
  if (cluster) co_return cluster_id;

  const Stored<ClusterRecord> created{{.id = options.runtime.random() | 1U}};
  const Result<Revision> committed = co_await SwapRecord(options.metadata, "", created);
  if (!committed) co_return ForwardError(committed);
  co_return created.record.id;
}

// A node that lost its directory, or whose first commit had an unknown outcome, keeps its ID.
Task<Result<Stored<NodeRecord>>> AllocateNodeRecord(const NodeOptions& options) {
  const auto nodes = co_await ListRecords<NodeRecord>(options.metadata);
  if (!nodes) co_return ForwardError(nodes);
  for (const Stored<NodeRecord>& node : *nodes) {
    if (!node.record.is_removed && node.record.data_directory == options.data_directory &&
        node.record.address == options.runtime.network.GetLocalAddress()) {
      co_return node;
    }
  }
  co_return Stored<NodeRecord>{{.id = nodes->empty() ? 1 : nodes->back().record.id + 1}};
}

Task<Result<Stored<NodeRecord>>> LoadNodeRecord(const NodeOptions& options, NodeId node) {
  if (node == 0) co_return co_await AllocateNodeRecord(options);
  auto stored = co_await GetRecord<NodeRecord>(options.metadata, node);
  if (HasError(stored, ErrorCode::kNotFound)) co_return Stored<NodeRecord>{{.id = node}};
  co_return stored;
}

// Nodes that join at once can exceed the limit slightly. Every member can restart.
Task<Result<>> CheckNodeLimit(MetadataStore& metadata, NodeId new_node) {
  if (new_node <= kMaxNodeCount) co_return {};
  const auto nodes = co_await ListRecords<NodeRecord>(metadata);
  if (!nodes) co_return ForwardError(nodes);
  const size_t member_count =
      std::ranges::count_if(*nodes, [](const auto& node) { return !node.record.is_removed; });
  if (member_count < kMaxNodeCount) co_return {};
  co_return MakeError(ErrorCode::kLimitExceeded, "the cluster has the maximum of {} nodes",
                      kMaxNodeCount);
}

Result<NodeRecord> DescribeNextBoot(const NodeOptions& options, const NodeRecord& previous) {
  if (previous.is_removed) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "node {} was removed; join it again as a new node with an empty directory",
                     FormatNodeName(previous.id));
  }
  NodeRecord record = previous;
  record.address = options.runtime.network.GetLocalAddress();
  record.rack = options.rack;
  record.feature_level = kSupportedFeatureLevel;
  record.bmc_url = options.bmc_url;
  record.system_uuid = options.system_uuid;
  record.data_directory = options.data_directory;
  record.disk_count = options.disks.GetDiskCount();
  record.log_reset_boot_ids.resize(record.disk_count);
  DescribeDisks(options.disks, options.config.disk.extent_size, record);
  record.power_state = NodePowerState::kOn;
  record.off_state = {};
  ++record.boot_id;
  // A restore that has no record of a node creates one without an address.
  if (!previous.address.empty() &&
      (record.disk_count < previous.disk_count || record.home_capacity != previous.home_capacity ||
       record.log_capacity != previous.log_capacity)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "node {} has disk_count={} home_capacity={} log_capacity={}, but the settings "
                     "give {}, {} and {}",
                     FormatNodeName(previous.id), previous.disk_count, previous.home_capacity,
                     previous.log_capacity, record.disk_count, record.home_capacity,
                     record.log_capacity);
  }
  for (uint32_t index = 0; index < previous.devices.size(); ++index) {
    if (previous.devices[index].dedicated_log_size == record.devices[index].dedicated_log_size) {
      continue;
    }
    return MakeError(ErrorCode::kInvalidArgument,
                     "disk {} of node {} has dedicated_log_size={}, but the settings give {}",
                     index, FormatNodeName(previous.id), previous.devices[index].dedicated_log_size,
                     record.devices[index].dedicated_log_size);
  }
  return record;
}

// Marks `record` as unplanned if its disks are outdated or its address has changed.
Task<Result<>> CheckDirectory(const NodeOptions& options, const NodeRecord& previous,
                              NodeRecord& record) {
  const bool has_moved = !previous.address.empty() && previous.address != record.address;
  // This comes before any access to the disks, which the previous process may have open.
  if (has_moved) {
    const Result<> ended = co_await CheckPreviousProcessEnded(options, previous);
    if (!ended) co_return ended;
    record.unplanned_boot_id = 0;  // `node end-maintenance` marks a boot with intact disks too.
  }
  const Result<> checked = co_await CheckDiskGenerations(options, record);
  if (!checked || !has_moved) co_return checked;
  const bool is_outdated =
      std::exchange(record.unplanned_boot_id, record.boot_id) == record.boot_id;
  co_return CheckMovedDirectory(options, previous, is_outdated);
}

Task<Result<NodeRecord>> IncrementBootId(const NodeOptions& options, NodeId node,
                                         uint64_t cluster_id) {
  const Result<Stored<NodeRecord>> previous = co_await LoadNodeRecord(options, node);
  if (!previous) co_return ForwardError(previous);
  if (previous->revision == 0) {
    const Result<> admitted = co_await CheckNodeLimit(options.metadata, previous->record.id);
    if (!admitted) co_return ForwardError(admitted);
  }
  Result<NodeRecord> record = DescribeNextBoot(options, previous->record);
  if (!record) co_return record;
  const Result<> claimed = co_await options.disks.ClaimDisks(cluster_id, record->id);
  if (!claimed) co_return ForwardError(claimed);
  // The ID of a new node is not final until its record is stored.
  if (previous->revision != 0) {
    options.disks.SetOwner(cluster_id, record->id);
    const Result<> checked = co_await CheckDirectory(options, previous->record, *record);
    if (!checked) co_return ForwardError(checked);
  }
  if (previous->record.power_state != NodePowerState::kOff) {
    record->unplanned_boot_id = record->boot_id;
  }
  const Result<Revision> committed = co_await SwapRecord(
      options.metadata, record->id, Stored<NodeRecord>{*record, previous->revision});
  if (!committed) co_return ForwardError(committed);
  co_return record;
}

Task<Result<>> RenewDiskGenerations(const NodeOptions& options, NodeId node,
                                    TimePoint sync_deadline) {
  const Result<DiskGenerationRecord> record = co_await RetryTransientErrors(
      options.runtime, [&] { return AdvanceDiskGenerations(options, node, sync_deadline); });
  if (!record) co_return ForwardError(record);
  co_return co_await RetryTransientErrors(
      options.runtime, [&] { return StoreDiskGenerations(options, node, *record); });
}

Task<Result<bool>> TrySwapToPoweredOff(MetadataStore& metadata, NodeId node, BootId boot_id,
                                       Revision revision, std::span<const DiskReport> disks) {
  Result<Stored<NodeRecord>> stored = co_await GetRecord<NodeRecord>(metadata, node);
  if (!stored) co_return ForwardError(stored);
  NodePowerState& state = stored->record.power_state;
  if (stored->record.boot_id != boot_id) co_return false;
  if (state != NodePowerState::kDraining) co_return state == NodePowerState::kOff;
  if (stored->revision != revision) co_return false;
  state = NodePowerState::kOff;
  stored->record.verified_times.resize(disks.size());
  for (size_t index = 0; index < disks.size(); ++index) {
    if (const auto time = disks[index].verified_time) stored->record.verified_times[index] = time;
  }
  const Result<Revision> committed = co_await SwapRecord(metadata, node, *stored);
  if (!committed) co_return ForwardError(committed);
  co_return true;
}

}  // namespace

Task<Result<Registration>> RegisterNode(const NodeOptions& options) {
  Runtime& runtime = options.runtime;
  const auto stored_identity = co_await ReadDirectoryIdentity(runtime.storage);
  if (!stored_identity) co_return ForwardError(stored_identity);
  const std::optional<DirectoryIdentity>& identity = *stored_identity;
  const NodeId node = identity ? identity->node : options.id;
  if (options.id != 0 && options.id != node) {
    co_return MakeError(ErrorCode::kPermissionDenied,
                        "data_directory={} belongs to node {}, not to node {}",
                        options.data_directory, FormatNodeName(node), FormatNodeName(options.id));
  }

  options.disks.SetFormat2Size(identity && identity->format_version == 2);
  const Result<uint64_t> cluster_id =
      co_await RetryTransientErrors(runtime, [&] { return JoinCluster(options, identity); });
  if (!cluster_id) co_return ForwardError(cluster_id);
  const Result<NodeRecord> record = co_await RetryTransientErrors(
      runtime, [&] { return IncrementBootId(options, node, *cluster_id); });
  if (!record) co_return ForwardError(record);
  // The release of format 3 must refuse converted disks at its start. Version 2 stays, because it
  // selects the size of the home regions.
  if (!identity || identity->format_version == 3) {
    const Result<> written = co_await WriteDirectoryIdentity(
        runtime.storage, {.cluster_id = *cluster_id, .node = record->id});
    if (!written) co_return ForwardError(written);
  }
  options.disks.SetOwner(*cluster_id, record->id);
  const Result<> renewed = co_await RenewDiskGenerations(options, record->id, TimePoint::max());
  if (!renewed) co_return ForwardError(renewed);
  auto epoch_pages = co_await RetryTransientErrors(
      runtime, [&] { return ListRecords<EpochPageRecord>(options.metadata); });
  if (!epoch_pages) co_return ForwardError(epoch_pages);
  co_return Registration{
      .node = record->id, .boot_id = record->boot_id, .epoch_pages = *std::move(epoch_pages)};
}

Task<bool> SwapToPoweredOff(const NodeOptions& options, NodeId node, BootId boot_id,
                            Revision revision, std::vector<DiskReport> disks) {
  // Lets the next boot detect a rollback to any time in this one.
  const Result<> renewed = co_await RenewDiskGenerations(
      options, node, options.runtime.clock.GetTime() + kPowerOffSyncTimeout);
  if (!renewed) spdlog::warn("cannot store the disk generations: {}", renewed.error().message);
  const Result<bool> is_off = co_await RetryTransientErrors(options.runtime, [&] {
    return TrySwapToPoweredOff(options.metadata, node, boot_id, revision, disks);
  });
  if (!is_off) spdlog::error("cannot power off: {}", is_off.error().message);
  co_return is_off.value_or(false);
}

}  // namespace spindown
