#pragma once

#include "controller/operations.h"
#include "controller/power/boot_sequencer.h"
#include "controller/state/leader_context.h"

namespace spindown {

// The operations on nodes and disks; see Leader.
class NodeService {
 public:
  NodeService(LeaderContext& context, PowerMeter& meter, BootSequencer& boots)
      : context_(context), meter_(meter), boots_(boots) {}

  Task<Result<>> ApplyAction(NodeId id, NodeAction action);
  Task<Result<>> SetDiskRetired(DiskId disk, bool is_retired);

 private:
  Result<NodeEntry*> GetNode(NodeId id) const;
  Result<> CheckEvacuation(const NodeEntry& node) const;
  bool IsRemovable(const NodeEntry& node) const;

  Task<Result<>> SetEvacuating(NodeEntry& node, bool is_evacuating);
  Task<Result<>> RemoveNode(NodeEntry& node);
  Task<Result<>> RestartNode(NodeEntry& node);
  Task<Result<>> CutPower(NodeEntry& node);

  LeaderContext& context_;
  PowerMeter& meter_;
  BootSequencer& boots_;
};

}  // namespace spindown
