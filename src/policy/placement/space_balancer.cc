#include "policy/placement/space_balancer.h"

#include <algorithm>
#include <map>
#include <optional>

#include "policy/placement/disk_load.h"
#include "policy/placement/placement.h"

namespace spindown {
namespace {

// Below this fill of the other domains, new volumes even the free space out without a copy.
constexpr double kMinFill = 0.75;
// Keeps the link of a target busy between two calls.
constexpr size_t kMaxPendingMoveCount = 24;
constexpr size_t kMaxPendingMovesPerDisk = 2;

struct DomainSpace {
  uint64_t free_size = 0;
  uint64_t used_size = 0;
  uint64_t max_node_size = 0;
};

struct Imbalance {
  FailureDomain domain{};
  uint64_t size = 0;  // To move into it.
};

std::optional<Imbalance> FindImbalance(const ClusterModel& model, const SpaceMap& space) {
  std::map<FailureDomain, DomainSpace> domains;
  DomainSpace total;
  for (const NodeModel& node : model.nodes) {
    DomainSpace node_space;
    for (const DiskModel& disk : node.disks) {
      if (!space.AcceptsHomes(disk.id)) continue;
      node_space.free_size += space.GetFreeSize(disk.id);
      node_space.used_size += space.GetUsedSize(disk.id);
    }
    for (DomainSpace* const sum : {&domains[model.domains.GetDomain(node.id)], &total}) {
      sum->free_size += node_space.free_size;
      sum->used_size += node_space.used_size;
      sum->max_node_size =
          std::max(sum->max_node_size, node_space.free_size + node_space.used_size);
    }
  }
  if (domains.empty()) return std::nullopt;
  const auto& [domain, emptiest] = *std::ranges::max_element(
      domains, {}, [](const auto& entry) { return entry.second.free_size; });
  const uint64_t other_free_size = total.free_size - emptiest.free_size;
  const uint64_t other_used_size = total.used_size - emptiest.used_size;
  if (emptiest.free_size <= other_free_size + total.max_node_size ||
      static_cast<double>(other_used_size) <
          kMinFill * static_cast<double>(other_used_size + other_free_size)) {
    return std::nullopt;
  }
  return Imbalance{domain, (emptiest.free_size - other_free_size - total.max_node_size) / 2};
}

class SpaceBalancer {
 public:
  SpaceBalancer(const ClusterModel& model, SpaceMap& space, Imbalance imbalance)
      : model_(model), space_(space), imbalance_(imbalance) {}

  std::vector<HomeMove> PlanMoves() && {
    ScanRuns();
    if (2 * pending_count_ > kMaxPendingMoveCount || sources_.empty()) return {};
    // The emptiest server stays the emptiest, so consecutive calls continue with it.
    const auto& [node, homes] = *std::ranges::min_element(sources_, {}, [&](const auto& entry) {
      return std::pair(model_.HasLastHomes(model_.nodes[entry.first]), SumUsedSizes(entry.first));
    });
    for (const Home& home : homes) {
      if (pending_count_ >= kMaxPendingMoveCount || pending_size_ >= imbalance_.size) break;
      MoveHome(home);
    }
    return std::move(moves_);
  }

 private:
  struct Home {
    const VolumeRecord* volume = nullptr;
    uint32_t run_index = 0;
    DiskId disk;
  };

  bool IsInTargetDomain(NodeId node) const {
    return model_.domains.GetDomain(node) == imbalance_.domain;
  }

  uint64_t SumUsedSizes(NodeId node) const {
    uint64_t size = 0;
    for (const DiskModel& disk : model_.nodes[node].disks) size += space_.GetUsedSize(disk.id);
    return size;
  }

  void CountPendingMove(const RunPlacement& run) {
    ++pending_count_;
    ++pending_counts_[run.disks.front()];
    pending_size_ += run.GetReservedSize();
  }

  void ScanRuns() {
    const auto is_in_target_domain = [&](DiskId disk) { return IsInTargetDomain(disk.node); };
    const auto is_intact = [&](DiskId disk) { return space_.AcceptsHomes(disk); };
    for (const auto& [id, volume] : model_.volumes) {
      const VolumeRecord& record = volume.observation->record;
      for (uint32_t index = 0; index < record.runs.size(); ++index) {
        const RunPlacement& run = record.runs[index];
        const bool is_moving = IsMoving(*volume.observation, index);
        if (std::ranges::any_of(run.disks, is_in_target_domain)) {
          if (is_moving) CountPendingMove(run);
        } else if (!is_moving && run.disks.size() > 1 && run.GetReservedSize() > 0 &&
                   std::ranges::all_of(run.disks, is_intact)) {
          sources_[run.disks.back().node].push_back({&record, index, run.disks.back()});
        }
      }
    }
  }

  void MoveHome(const Home& home) {
    const VolumeRecord& volume = *home.volume;
    const RunPlacement& run = volume.runs[home.run_index];
    // The first home is usually the only one that spins, and so the source of the copy.
    if (pending_counts_[run.disks.front()] >= kMaxPendingMovesPerDisk) return;
    const HomeRequest request = {.volume = volume.id,
                                 .is_archive = volume.volume_class == VolumeClass::kArchive,
                                 .is_striped = ShouldStripeLaterHomes(model_, volume),
                                 .volume_size = volume.size,
                                 .min_size = run.GetReservedSize(),
                                 .other_homes = std::span(run.disks).first(run.disks.size() - 1)};
    const std::optional<DiskId> target = space_.FindDisk(request, [&](NodeId node) {
      return IsInTargetDomain(node) && !model_.nodes[node].is_in_maintenance;
    });
    if (!target) return;
    space_.Reserve(request, *target, request.min_size);
    CountPendingMove(run);
    moves_.push_back(
        {volume.id, home.run_index, home.disk, target, "it makes the space of a rack usable"});
  }

  const ClusterModel& model_;
  SpaceMap& space_;
  Imbalance imbalance_;
  std::map<NodeId, std::vector<Home>> sources_;
  size_t pending_count_ = 0;
  uint64_t pending_size_ = 0;
  DiskTable<size_t> pending_counts_;  // By first home.
  std::vector<HomeMove> moves_;
};

// The repair of such a node comes first, and its return would change the balance.
bool HasAbsentNode(const ClusterModel& model, const SpaceMap& space) {
  return std::ranges::any_of(model.nodes, [&](const NodeModel& node) {
    return !node.is_usable && std::ranges::any_of(node.disks, [&](const DiskModel& disk) {
      return space.GetUsedSize(disk.id) > 0;
    });
  });
}

}  // namespace

std::vector<HomeMove> PlanRebalancingMoves(const ClusterModel& model, SpaceMap& space) {
  // With one server in each domain, the excess is at most one server.
  if (!model.config.policy.rebalances_space || !model.domains.has_racks() || model.cap ||
      HasAbsentNode(model, space)) {
    return {};
  }
  const std::optional<Imbalance> imbalance = FindImbalance(model, space);
  if (!imbalance) return {};
  return SpaceBalancer(model, space, *imbalance).PlanMoves();
}

}  // namespace spindown
