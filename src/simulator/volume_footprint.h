#pragma once

#include <map>
#include <set>
#include <vector>

#include "metadata/records.h"
#include "simulator/cluster/simulated_cluster.h"

namespace spindown {

template <typename Record>
std::vector<Record> ReadRecords(const MemoryMetadataServer& metadata) {
  std::vector<Record> records;
  for (const KeyValue& entry : metadata.List(std::string(Record::kKeyPrefix))) {
    records.push_back(DecodeRecord<Record>(entry).value().record);
  }
  return records;
}

// The nodes that a volume uses, according to the metadata store rather than the controller.
struct VolumeFootprint {
  bool is_awake = true;  // False if the leader's plan lets the volume sleep.
  bool is_archive = false;
  NodeId manager = 0;
  std::set<NodeId> logger_nodes;  // Of the streams that are open or have live records.
  std::set<std::vector<NodeId>> home_node_sets;  // Of the readable homes of each run.

  // True if `node` has a readable home of a run that has none on another powered server.
  bool HasLastPoweredHomeOn(SimulatedCluster& cluster, NodeId node) const;
};

std::map<VolumeId, VolumeFootprint> ReadVolumeFootprints(SimulatedCluster& cluster);

}  // namespace spindown
