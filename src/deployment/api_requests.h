#pragma once

// The API request of each command that changes a volume, a node or unlisted data. The CLI and the
// fault simulation share them.

#include <string>
#include <vector>

#include "deployment/api_client.h"
#include "metadata/export_name.h"

namespace spindown {

std::string GetVolumeTarget(const std::string& volume_name);
std::string GetNodeTarget(const std::string& node_name);
std::string GetDiskTarget(const std::string& node_name, uint32_t disk_index);

struct VolumeCreationArguments {
  std::string volume_class = "standard";
  uint32_t replica_count = 2;
  bool should_preallocate = false;
  bool should_return_immediately = false;
};

ApiRequest MakeVolumeCreationRequest(const std::string& volume_name, uint64_t size,
                                     const VolumeCreationArguments& arguments);
ApiRequest MakeVolumeDeletionRequest(const std::string& volume_name, bool is_forced);
ApiRequest MakeResizeRequest(const std::string& volume_name, uint64_t size);
ApiRequest MakeClassChangeRequest(const std::string& volume_name, const std::string& volume_class);
ApiRequest MakeReplicaChangeRequest(const std::string& volume_name, uint32_t replica_count);
// An unset limit stays as it is.
ApiRequest MakeLimitRequest(const std::string& volume_name, std::optional<uint64_t> iops,
                            std::optional<uint64_t> bandwidth);
ApiRequest MakeFenceRequest(const std::string& volume_name);
ApiRequest MakeRenameRequest(const std::string& volume_name, const std::string& new_name);
ApiRequest MakeSleepRequest(const std::string& volume_name);
ApiRequest MakeWakeRequest(const std::string& volume_name);
ApiRequest MakeLossAcceptanceRequest(const std::string& volume_name, bool allows_stale_reads,
                                     bool discards_snapshots = false);
ApiRequest MakeGrantRequest(const std::string& volume_name, const std::string& client_name);
ApiRequest MakeRevocationRequest(const std::string& volume_name, const std::string& client_name);

// Each of `names` is "VOLUME@NAME".
ApiRequest MakeSnapshotCreationRequest(const std::vector<std::string>& names);
ApiRequest MakeSnapshotDeletionRequest(const SnapshotName& name);
ApiRequest MakeRevertRequest(const SnapshotName& name);
ApiRequest MakeCloneRequest(const SnapshotName& name, const std::string& clone_name);

ApiRequest MakeDrainRequest(const std::string& node_name);
ApiRequest MakeUndrainRequest(const std::string& node_name);
ApiRequest MakeRestartRequest(const std::string& node_name);
ApiRequest MakePowerCutRequest(const std::string& node_name);
ApiRequest MakeNodeDestructionRequest(const std::string& node_name, bool allows_single_copy);
ApiRequest MakeDiskDestructionRequest(const std::string& node_name, uint32_t disk_index,
                                      bool allows_single_copy);
ApiRequest MakeReplacementEndRequest(const std::string& node_name, uint32_t disk_index);

ApiRequest MakeAdoptionRequest(const std::string& unlisted_id, const std::string& volume_name,
                               bool should_accept_gaps);
ApiRequest MakeDiscardRequest(const std::string& unlisted_id, bool is_forced);

}  // namespace spindown
