#pragma once

#include <memory>
#include <optional>
#include <string>

#include "node/node.h"
#include "simulator/cluster/simulated_cluster.h"

namespace spindown {

struct ClonedNodeOptions {
  std::string address;
  NodeId id = 0;  // 0: the ID in the files.
  bool should_take_over = false;
};

// A node process on a host outside `cluster`, which starts on a copy of the `files` of `original`
// and with its rack and BMC. To kill it, destroy it.
class ClonedNode {
 public:
  ClonedNode(SimulatedCluster& cluster, NodeId original, const VirtualStorage::Snapshot& files,
             const ClonedNodeOptions& options);

  // Of Node::Run. Unset while the process runs.
  const std::optional<Result<>>& outcome() const { return outcome_; }

 private:
  Task<> RunNode() { outcome_ = co_await node_->Run(); }

  VirtualStorage storage_;
  VirtualProcess process_;
  MemoryMetadataStore metadata_;
  std::unique_ptr<DiskArray> disks_;
  std::unique_ptr<Node> node_;
  std::optional<Result<>> outcome_;
  TaskScope tasks_;
};

}  // namespace spindown
