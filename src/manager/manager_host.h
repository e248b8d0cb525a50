#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/config/config.h"
#include "metadata/metadata_store.h"
#include "rpc/control_messages.h"
#include "rpc/rpc.h"
#include "runtime/runtime.h"

namespace spindown {

// Runs the volume managers of one node, and the cache that they share.
class ManagerHost {
 public:
  virtual ~ManagerHost() = default;

  // Apply the views of a heartbeat response before its directives.
  virtual void UpdateNodeViews(std::span<const NodeView> changed_nodes) = 0;
  // The managers treat `nodes` as failed, whatever their views say. Replaces the previous set.
  virtual void SetUnreachableNodes(std::span<const NodeId> nodes) = 0;
  // Starts, updates and stops managers, so that exactly `volumes` are managed.
  virtual void ApplyDirectives(std::span<const VolumeDirective> volumes) = 0;
  virtual std::vector<VolumeReport> BuildReports() = 0;
};

// The referenced objects must outlive the ManagerHost.
struct ManagerHostOptions {
  Runtime& runtime;
  MetadataStore& metadata;
  RpcServer& server;
  const Config& config;
  NodeId node = 0;
  BootId boot_id = 0;
  // Requests a prompt heartbeat with a report. Must not call the ManagerHost inline.
  std::function<void()> request_report;
  // The highest AccessCosts::GetBreakEvenSize of the node's disks.
  uint64_t break_even_size = 0;
  // Makes the last read VolumeRecord durable in another node's journal. Optional.
  std::function<Task<Result<>>(VolumeId)> replicate_volume_record;
  // Makes the last committed VolumeState durable in the journal of the given peer. Optional.
  std::function<Task<Result<>>(VolumeId, PeerId)> replicate_volume_state;
};

std::unique_ptr<ManagerHost> MakeManagerHost(ManagerHostOptions options);

}  // namespace spindown
