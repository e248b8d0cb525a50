#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>
#include <boost/container/flat_map.hpp>

#include <map>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "policy/cluster_model.h"
#include "policy/placement/partner_selection.h"

namespace spindown {

// The requirements of one new home.
struct HomeRequest {
  VolumeId volume = 0;
  bool is_archive = false;
  bool is_first_gear = false;
  bool is_striped = false;  // The volume's homes of this gear use every disk of their node.
  bool is_repair = false;
  uint64_t volume_size = 0;
  uint64_t min_size = 0;
  uint64_t remaining_size = 0;          // Of this run and the volume's further new runs.
  std::span<const DiskId> other_homes;  // Of the same run.
  bool is_internal = false;             // No client reads the run, so it crowds no disk.
  bool may_use_reserved_homes = true;   // See GetReservedHomeCount.
  // A node that would receive more than this by copies is used only if no other one is suitable.
  uint64_t max_incoming_size = UINT64_MAX;
  uint64_t unreserved_size = 0;  // Of the size that is passed to Reserve.
  // For a move that cannot wait. A repair also ignores the margin; see GetGrowthMargin.
  bool ignores_overcommit_ratio = false;
};

// The space of all disks. It fills servers one after another, each with one gear of either archives
// or other volumes, so that the fewest servers hold a full copy. It mirrors a server to a few
// partners, and a small volume to one of them. It takes the empty servers from each
// rack in turn.
//
// Every total is the sum of the VolumeUsages, so it does not depend on the order of the updates.
class SpaceMap {
 public:
  struct DiskUsage {
    uint64_t size = 0;
    uint64_t first_gear_size = 0;
    uint64_t archive_size = 0;
    uint64_t first_gear_archive_size = 0;
    uint64_t small_volume_size = 0;
    uint64_t home_count = 0;
    uint64_t incoming_size = 0;    // Of the homes whose copy is unfinished.
    uint64_t unreserved_size = 0;  // The part of `size` that thin runs have not reserved.

    // `sign` is 1 or -1.
    void Add(const DiskUsage& other, int sign);
  };
  struct VolumeUsage {
    boost::container::flat_map<DiskId, DiskUsage> disks;
    // The bytes of the first node that the second one mirrors.
    boost::container::flat_map<std::pair<NodeId, NodeId>, uint64_t> mirrored_sizes;
    // The same for the first homes on a disk.
    boost::container::flat_map<std::pair<DiskId, NodeId>, uint64_t> disk_mirrored_sizes;
  };

  // Has no nodes and no volumes.
  explicit SpaceMap(const ClusterModel& model) : model_(model) {}

  // Requires that the model has the nodes of `cluster`.
  void UpdateNodes(const ClusterObservation& cluster, std::span<const DiskId> lost_disks);
  void SetVolume(const VolumeRecord& record, const VolumeLayout& layout);
  void EraseVolume(VolumeId id) { SetVolumeUsage(id, {}); }
  VolumeUsage GetVolumeUsage(VolumeId id) const;
  void SetVolumeUsage(VolumeId id, const VolumeUsage& usage);

  // The largest run. Each disk keeps this much free for moves, while the cluster has other space.
  uint64_t max_run_size() const { return max_run_size_; }
  bool AcceptsHomes(DiskId disk) const { return nodes_[disk.node].disks[disk.index].accepts_homes; }
  // True if a disk has at most its reserved homes left.
  bool HasFullHomeList() const;
  // 0 for a disk that accepts no homes, or whose home list is full. It is within
  // policy.overcommit_ratio, and leaves a margin for the growth of thin runs.
  uint64_t GetFreeSize(DiskId disk) const { return nodes_[disk.node].disks[disk.index].free_size; }
  uint64_t SumIncomingSizes() const;
  // The free space that runs of the largest size can use.
  uint64_t SumUsableSizes() const;
  // Like GetFreeSize, for the reservation of a repair or of a snapshot store, which ignore both.
  uint64_t GetUnreservedSize(DiskId disk) const {
    return nodes_[disk.node].disks[disk.index].ComputeUnreservedSize();
  }
  // The reservations of its homes.
  uint64_t GetUsedSize(DiskId disk) const {
    return GetUsage(disk).size - GetUsage(disk).unreserved_size;
  }
  const DiskUsage& GetUsage(DiskId disk) const { return nodes_[disk.node].disks[disk.index].usage; }
  uint64_t GetCapacity(DiskId disk) const { return nodes_[disk.node].disks[disk.index].capacity; }

  // The first homes of such a volume are striped, because one disk cannot absorb its bursts.
  bool IsSmallVolume(uint64_t size) const;

  // True if `node` shares a failure domain with none of `homes`.
  bool IsSeparate(NodeId node, std::span<const DiskId> homes) const;
  // The disk shares a rack with request.other_homes only if no other rack has space. Within that
  // rule, a node in maintenance is the last choice, because it can be stopped at any time.
  std::optional<DiskId> FindDisk(
      const HomeRequest& request,
      absl::FunctionRef<bool(NodeId)> is_eligible = [](NodeId) { return true; }) const;
  void Reserve(const HomeRequest& request, DiskId disk, uint64_t size);

 private:
  struct DiskSpace {
    bool accepts_homes = false;
    uint64_t capacity = 0;
    uint64_t max_size = 0;  // The capacity times policy.overcommit_ratio.
    uint64_t max_home_count = 0;
    uint64_t reserved_home_count = 0;
    uint64_t free_size = 0;
    size_t volume_count = 0;
    DiskUsage usage;

    uint64_t ComputeUnreservedSize() const;
    uint64_t ComputeSizeBeyondMargin() const;
    uint64_t ComputeFreeSize() const;
    uint64_t GetAvailableSize(const HomeRequest& request) const;
    bool has_only_reserved_homes() const {
      return usage.home_count + reserved_home_count >= max_home_count;
    }
    bool is_for_small_volumes() const {
      return 2 * usage.small_volume_size > usage.first_gear_size;
    }
  };
  struct RackSpace {
    uint64_t capacity = 0;
    uint64_t free_size = 0;
    uint64_t usable_size = 0;
    uint64_t empty_node_size = 0;  // The capacity of its nodes without homes.
    size_t empty_node_count = 0;
    uint64_t first_gear_size = 0;  // Of volumes other than archives.
    uint64_t first_gear_archive_size = 0;
  };
  struct NodeSpace {
    size_t rack_index = 0;
    uint64_t capacity = 0;
    std::vector<DiskSpace> disks;
    DiskUsage usage;
    boost::container::flat_map<NodeId, uint64_t> mirrored_sizes;
    boost::container::flat_map<std::pair<DiskId, NodeId>, uint64_t> disk_mirrored_sizes;
  };
  // A request, with what follows from it for every disk.
  struct Query : HomeRequest {
    const VolumeUsage& usage;
    bool is_small = false;
    size_t stripe_width = 1;
    size_t volume_partner_count = 1;

    bool HasNode(NodeId node) const;
    uint64_t GetVolumeSize(DiskId disk) const;
  };
  // How well a disk fits a request, from best to worst.
  enum class Fit : uint8_t { kGood, kCrowded, kOvercrowded, kUsesHeadroom, kFull };
  using LocalityRank = std::tuple<bool, bool, size_t, bool, uint64_t>;

  DiskUsage MakeUsage(const HomeRequest& request, uint64_t size, uint64_t home_count) const;
  // In these four, `sign` is 1 or -1.
  void CountVolume(const VolumeUsage& usage, int sign);
  void CountDiskUsage(DiskId disk, const DiskUsage& usage, int sign);
  void CountFreeSize(RackSpace& rack, const DiskSpace& disk, int sign) const;
  void CountNodeInRack(const NodeSpace& node, int sign);
  Fit GetFit(DiskId id, const Query& query) const;
  Fit GetBestFit(NodeId node, const Query& query, bool is_partner) const;
  int GetRoleMismatch(const NodeSpace& node, const HomeRequest& request, bool has_partner) const;
  int GetEmptyNodeMismatch(const HomeRequest& request, bool has_partner) const;
  std::optional<size_t> FindRequiredRack(const HomeRequest& request) const;
  std::pair<double, uint64_t> GetRackRank(const NodeSpace& node, const HomeRequest& request) const;
  LocalityRank GetLocalityRank(NodeId id, const Query& query, Fit fit) const;
  static bool IsCrowded(Fit fit) { return fit == Fit::kCrowded || fit == Fit::kOvercrowded; }
  Fit GetRankedFit(Fit fit) const;
  bool IsSmall(const HomeRequest& request) const;
  size_t GetStripeWidth(const HomeRequest& request) const;
  // The first homes of a disk that one partner should mirror.
  uint64_t GetDiskShareSize() const;
  size_t GetVolumePartnerCount(const HomeRequest& request) const;
  bool IsSaturated(DiskId disk, const Query& query) const;
  bool IsSaturated(NodeId node, const Query& query, Fit fit) const;
  PartnerChoice FindPartner(const Query& query) const;
  std::optional<DiskId> FindNewPartnerDisk(const Query& query,
                                           absl::FunctionRef<bool(NodeId)> is_eligible) const;
  // `partner` is 0 if there is none.
  std::optional<DiskId> FindBestDisk(const Query& query, NodeId partner,
                                     absl::FunctionRef<bool(NodeId)> is_eligible) const;
  DiskId SelectDisk(NodeId node, const Query& query, Fit fit) const;

  const ClusterModel& model_;
  uint64_t max_run_size_ = 0;
  size_t partner_count_ = 1;
  size_t first_gear_node_count_ =
      0;                          // Of the nodes with first homes of volumes other than archives.
  std::vector<NodeSpace> nodes_;  // Indexed by node ID.
  std::vector<RackSpace> racks_;  // A cluster without racks has one.
  // Each VolumeUsage is packed into a sixth of its size. Never iterated.
  absl::flat_hash_map<VolumeId, std::vector<char>> volumes_;
};

}  // namespace spindown
