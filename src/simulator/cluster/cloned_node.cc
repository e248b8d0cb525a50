#include "simulator/cluster/cloned_node.h"

#include "metadata/records.h"
#include "simulator/hardware/simulated_disks.h"

namespace spindown {

ClonedNode::ClonedNode(SimulatedCluster& cluster, NodeId original,
                       const VirtualStorage::Snapshot& files, const ClonedNodeOptions& options)
    : storage_(cluster.world()),
      process_(cluster.world(), options.address, &storage_),
      metadata_(cluster.metadata(), process_) {
  const NodeRecord record =
      DecodeRecord<NodeRecord>(cluster.metadata().Get(MakeKey<NodeRecord>(original)))
          .value_or(Stored<NodeRecord>())
          .record;
  storage_.RestoreSnapshot(files);
  disks_ = std::make_unique<SimulatedDisks>(process_.runtime(), cluster.config());
  node_ = MakeNode({.runtime = process_.runtime(),
                    .metadata = metadata_,
                    .config = cluster.config(),
                    .disks = *disks_,
                    .id = options.id,
                    .rack = record.rack,
                    .bmc_url = record.bmc_url,
                    .should_take_over = options.should_take_over});
  tasks_.Spawn(RunNode());
}

}  // namespace spindown
