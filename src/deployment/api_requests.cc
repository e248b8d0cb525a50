#include "deployment/api_requests.h"

namespace spindown {
namespace {

std::string GetClientTarget(const std::string& volume_name, const std::string& client_name) {
  return GetVolumeTarget(volume_name) + "/clients/" + EncodeUrlComponent(client_name);
}

std::string GetSnapshotTarget(const SnapshotName& name) {
  return GetVolumeTarget(name.volume_name) + "/snapshots/" + EncodeUrlComponent(name.snapshot_name);
}

std::string GetUnlistedTarget(const std::string& unlisted_id) {
  return "/v1/unlisted/" + EncodeUrlComponent(unlisted_id);
}

}  // namespace

std::string GetVolumeTarget(const std::string& volume_name) {
  return "/v1/volumes/" + EncodeUrlComponent(volume_name);
}

std::string GetNodeTarget(const std::string& node_name) {
  return "/v1/nodes/" + EncodeUrlComponent(node_name);
}

std::string GetDiskTarget(const std::string& node_name, uint32_t disk_index) {
  return fmt::format("{}/disks/{}", GetNodeTarget(node_name), disk_index);
}

ApiRequest MakeVolumeCreationRequest(const std::string& volume_name, uint64_t size,
                                     const VolumeCreationArguments& arguments) {
  return {.method = "POST",
          .target = "/v1/volumes",
          .body = {{"name", volume_name},
                   {"size_bytes", size},
                   {"class", arguments.volume_class},
                   {"replicas", arguments.replica_count},
                   {"preallocate", arguments.should_preallocate},
                   {"wait_until_awake", !arguments.should_return_immediately}},
          .is_idempotent = false};
}

ApiRequest MakeVolumeDeletionRequest(const std::string& volume_name, bool is_forced) {
  return {.method = "DELETE",
          .target = GetVolumeTarget(volume_name) + (is_forced ? "?force=true" : ""),
          .is_idempotent = false};
}

ApiRequest MakeResizeRequest(const std::string& volume_name, uint64_t size) {
  return {"PATCH", GetVolumeTarget(volume_name), {{"size_bytes", size}}};
}

ApiRequest MakeClassChangeRequest(const std::string& volume_name, const std::string& volume_class) {
  return {"PATCH", GetVolumeTarget(volume_name), {{"class", volume_class}}};
}

ApiRequest MakeReplicaChangeRequest(const std::string& volume_name, uint32_t replica_count) {
  return {"PATCH", GetVolumeTarget(volume_name), {{"replicas", replica_count}}};
}

ApiRequest MakeLimitRequest(const std::string& volume_name, std::optional<uint64_t> iops,
                            std::optional<uint64_t> bandwidth) {
  ApiJson body = ApiJson::object();
  if (iops) body["iops_limit"] = *iops;
  if (bandwidth) body["bandwidth_limit_bytes"] = *bandwidth;
  return {"PATCH", GetVolumeTarget(volume_name), body};
}

ApiRequest MakeFenceRequest(const std::string& volume_name) {
  return {"POST", GetVolumeTarget(volume_name) + "/fence"};
}

ApiRequest MakeRenameRequest(const std::string& volume_name, const std::string& new_name) {
  return {.method = "POST",
          .target = GetVolumeTarget(volume_name) + "/rename",
          .body = {{"name", new_name}},
          .is_idempotent = false};
}

ApiRequest MakeSleepRequest(const std::string& volume_name) {
  return {"POST", GetVolumeTarget(volume_name) + "/sleep"};
}

ApiRequest MakeWakeRequest(const std::string& volume_name) {
  return {"POST", GetVolumeTarget(volume_name) + "/wake"};
}

ApiRequest MakeLossAcceptanceRequest(const std::string& volume_name, bool allows_stale_reads,
                                     bool discards_snapshots) {
  return {.method = "POST",
          .target = GetVolumeTarget(volume_name) + "/accept-loss",
          .body = {{"allow_stale_reads", allows_stale_reads},
                   {"discard_snapshots", discards_snapshots}},
          .is_idempotent = false};
}

ApiRequest MakeGrantRequest(const std::string& volume_name, const std::string& client_name) {
  return {"PUT", GetClientTarget(volume_name, client_name)};
}

ApiRequest MakeRevocationRequest(const std::string& volume_name, const std::string& client_name) {
  return {"DELETE", GetClientTarget(volume_name, client_name)};
}

ApiRequest MakeSnapshotCreationRequest(const std::vector<std::string>& names) {
  return {.method = "POST",
          .target = "/v1/snapshots",
          .body = {{"snapshots", names}},
          .is_idempotent = false};
}

ApiRequest MakeSnapshotDeletionRequest(const SnapshotName& name) {
  return {.method = "DELETE", .target = GetSnapshotTarget(name), .is_idempotent = false};
}

ApiRequest MakeRevertRequest(const SnapshotName& name) {
  return {.method = "POST", .target = GetSnapshotTarget(name) + "/revert", .is_idempotent = false};
}

ApiRequest MakeCloneRequest(const SnapshotName& name, const std::string& clone_name) {
  return {.method = "POST",
          .target = GetSnapshotTarget(name) + "/clone",
          .body = {{"name", clone_name}},
          .is_idempotent = false};
}

ApiRequest MakeDrainRequest(const std::string& node_name) {
  return {"POST", GetNodeTarget(node_name) + "/drain"};
}

ApiRequest MakeUndrainRequest(const std::string& node_name) {
  return {"POST", GetNodeTarget(node_name) + "/undrain"};
}

ApiRequest MakeRestartRequest(const std::string& node_name) {
  return {
      .method = "POST", .target = GetNodeTarget(node_name) + "/restart", .is_idempotent = false};
}

ApiRequest MakePowerCutRequest(const std::string& node_name) {
  return {"POST", GetNodeTarget(node_name) + "/power-cut"};
}

ApiRequest MakeNodeDestructionRequest(const std::string& node_name, bool allows_single_copy) {
  return {"POST", fmt::format("{}/destroyed?allow_single_copy={}", GetNodeTarget(node_name),
                              allows_single_copy)};
}

ApiRequest MakeDiskDestructionRequest(const std::string& node_name, uint32_t disk_index,
                                      bool allows_single_copy) {
  return {"POST", fmt::format("{}/destroyed?allow_single_copy={}",
                              GetDiskTarget(node_name, disk_index), allows_single_copy)};
}

ApiRequest MakeReplacementEndRequest(const std::string& node_name, uint32_t disk_index) {
  return {"DELETE", GetDiskTarget(node_name, disk_index) + "/replacement"};
}

ApiRequest MakeAdoptionRequest(const std::string& unlisted_id, const std::string& volume_name,
                               bool should_accept_gaps) {
  return {.method = "POST",
          .target = GetUnlistedTarget(unlisted_id) + "/adopt",
          .body = {{"name", volume_name}, {"accept_gaps", should_accept_gaps}},
          .is_idempotent = false};
}

ApiRequest MakeDiscardRequest(const std::string& unlisted_id, bool is_forced) {
  return {"DELETE", GetUnlistedTarget(unlisted_id) + (is_forced ? "?force=true" : "")};
}

}  // namespace spindown
