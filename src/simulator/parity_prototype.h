#pragma once

#include <map>
#include <set>
#include <vector>

#include "metadata/records.h"
#include "simulator/cluster/simulated_cluster.h"
#include "simulator/measurement/read_checker.h"

namespace spindown {

class LoadDriver;

// PROTOTYPE; see journal/reads-during-a-boot.md. Models the timing of reads from the XOR of eight
// second homes, which is on a powered server with its disks in standby. It computes no data.
//
// The parity matches the start of the run, which stands for the last catch-up. A range can be
// reconstructed if the seven other runs of its group are unchanged there. Their reads go through
// the cluster, so they load, and spin up, the real first homes.
class ParityPrototype {
 public:
  ParityPrototype(SimulatedCluster& cluster, LoadDriver& driver, const ReadChecker& checker)
      : cluster_(cluster), clock_(cluster.world().clock()), driver_(driver), checker_(checker) {}

  // Call it before the placement changes. Prints the stalls of each later minute to stderr.
  void RecordFault(VolumeId volume);
  // Completes with the real read or with the reconstruction, whichever is first. Without the
  // environment variable SPINDOWN_PARITY_READS, it only measures the real read.
  Task<bool> Read(uint32_t volume_index, ByteRange range);
  bool IsAffected(uint32_t volume_index) const { return stalls_.contains(volume_index); }

 private:
  struct PeerRun {
    uint32_t volume_index = 0;
    ByteRange range;
    NodeId node = 0;  // Of its first home.
  };
  struct Stalls {
    uint64_t read_count = 0;
    uint64_t over_1s_count = 0;
    uint64_t over_30s_count = 0;
    Duration max_latency{};
  };

  std::vector<PeerRun> SelectPeers(uint32_t volume_index, const RunPlacement& run) const;
  bool IsUnchanged(uint32_t volume_index, ByteRange range) const;
  Task<> ReadFromCluster(uint32_t volume_index, ByteRange range, Promise<bool> outcome);
  Task<> ReadPeer(uint32_t volume_index, ByteRange range);
  Task<> Reconstruct(uint32_t volume_index, ByteRange range, Promise<bool> outcome);
  Task<> PrintStalls();

  SimulatedCluster& cluster_;
  VirtualClock& clock_;
  LoadDriver& driver_;
  const ReadChecker& checker_;
  TimePoint fault_time_;
  std::map<uint32_t, VolumeRecord> volumes_;  // By volume index, as are the next two.
  std::map<uint32_t, Stalls> stalls_;
  std::set<std::pair<uint32_t, uint64_t>> cached_blocks_;
  std::vector<PeerRun> peer_runs_;
  std::map<DiskId, TimePoint> parity_ready_times_;  // By the disk of the second home.
  uint64_t reconstructed_count_ = 0;
  uint64_t changed_count_ = 0;
  TaskScope tasks_;
};

}  // namespace spindown
