#include "policy/placement/space_map.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "metadata/home_checkpoint_limits.h"

namespace spindown {
namespace {

constexpr uint64_t kRunsPerDisk = 32;
// A manager copies one run at a time to each disk.
constexpr size_t kRepairStripeWidth = 4;

// A tiny disk must not shorten the runs so far that the other disks reach their count of homes.
uint64_t ComputeMaxRunSize(const ClusterModel& model, const ClusterObservation& cluster) {
  uint64_t size = model.disk_costs.min_home_capacity / kRunsPerDisk;
  for (const auto& [id, observed] : cluster.nodes) {
    if (observed.record.is_removed) continue;
    const uint64_t capacity = observed.record.home_capacity;
    size = std::max(size, capacity / (GetMaxHomeCount(capacity) - GetReservedHomeCount(capacity)));
  }
  return AlignUp(size, model.config.disk.extent_size);
}

}  // namespace

SpaceMap::SpaceMap(const ClusterModel& model, const ClusterObservation& cluster,
                   std::span<const DiskId> lost_disks)
    : model_(model), max_run_size_(ComputeMaxRunSize(model, cluster)), nodes_(model.nodes.size()) {
  std::map<FailureDomain, size_t> rack_indexes;
  for (const auto& [id, observed] : cluster.nodes) {
    NodeSpace& node = nodes_[id];
    for (const DiskModel& disk : model.nodes[id].disks) {
      const bool accepts_homes = disk.is_usable && !disk.is_retired &&
                                 !observed.record.is_evacuating &&
                                 !absl::c_linear_search(lost_disks, disk.id);
      const uint64_t capacity = accepts_homes ? observed.record.home_capacity : 0;
      const uint64_t unlisted_bytes = std::min(capacity, observed.GetUnlistedBytes(disk.id.index));
      node.disks.push_back({accepts_homes, capacity - unlisted_bytes,
                            GetMaxHomeCount(observed.record.home_capacity),
                            GetReservedHomeCount(observed.record.home_capacity)});
      node.capacity += node.disks.back().free_size;
    }
    const FailureDomain domain =
        model.domains.has_racks() ? model.domains.GetDomain(id) : FailureDomain{};
    node.rack_index = rack_indexes.try_emplace(domain, rack_indexes.size()).first->second;
    racks_.resize(rack_indexes.size());
    RackSpace& rack = racks_[node.rack_index];
    rack.capacity += node.capacity;
    rack.free_size = rack.empty_node_size = rack.capacity;
  }
  for (const auto& [id, volume] : model.volumes) {
    const bool is_archive = volume.volume_class() == VolumeClass::kArchive;
    for (const auto& [disk, footprint] : volume.layout.footprints) {
      AddUsage({.volume = id,
                .is_archive = is_archive,
                .is_first_gear = true,
                .volume_size = volume.observation->record.size},
               disk, footprint.first_gear_bytes);
      AddUsage({id, is_archive, false}, disk,
               footprint.other_gear_bytes + footprint.departing_bytes);
      AddHomes(disk, footprint.home_count);
    }
    for (const HomeGroup& group : volume.layout.groups) {
      const auto size =
          static_cast<uint64_t>(group.share * static_cast<double>(volume.observation->record.size));
      for (const DiskId disk : group.readable_disks) {
        for (const DiskId other : group.readable_disks) {
          nodes_[disk.node].mirrored_sizes[other.node] += size;
        }
        for (const DiskId other : group.copy_targets) {
          nodes_[disk.node].mirrored_sizes[other.node] += size;
        }
      }
    }
  }
}

bool SpaceMap::IsSeparate(NodeId node, std::span<const DiskId> homes) const {
  return std::ranges::all_of(
      homes, [&](DiskId home) { return model_.domains.AreSeparate(home.node, node); });
}

std::optional<DiskId> SpaceMap::FindDisk(const HomeRequest& request,
                                         absl::FunctionRef<bool(NodeId)> is_eligible) const {
  const NodeId partner = FindPartner(request);
  const std::optional<size_t> required_rack = FindRequiredRack(request);
  std::optional<std::tuple<bool, bool, bool, bool, Fit, bool, int, uint64_t, LocalityRank,
                           std::pair<double, uint64_t>, NodeId>>
      best;
  for (NodeId id = 0; id < nodes_.size(); ++id) {
    const NodeSpace& node = nodes_[id];
    if (!is_eligible(id) || std::ranges::count(request.other_homes, id, &DiskId::node) > 0) {
      continue;
    }
    const bool shares_rack = !IsSeparate(id, request.other_homes);
    // `always-on` gains nothing from packing, so it spreads the load over the nodes.
    auto rank = std::tuple(shares_rack, model_.nodes[id].is_in_maintenance,
                           model_.nodes[id].is_rack_down, node.rack_index != required_rack,
                           Fit::kGood, id != partner, GetRoleMismatch(node, request, partner != 0),
                           model_.kind == PolicyKind::kAlwaysOn ? node.used_size : 0,
                           LocalityRank(), GetRackRank(node, request), id);
    if (best && rank > *best) continue;
    Fit& fit = std::get<Fit>(rank) = Fit::kFull;
    for (const DiskSpace& disk : node.disks) fit = std::min(fit, GetFit(disk, request));
    // Disks fill in another order than those that they mirror, which must not end the partnership.
    if (request.is_striped && id == partner && fit != Fit::kFull) fit = Fit::kGood;
    if (fit == Fit::kFull || (best && rank > *best)) continue;
    std::get<LocalityRank>(rank) = GetLocalityRank(node, request, fit);
    if (!best || rank < *best) best = rank;
  }
  if (!best) return std::nullopt;
  const NodeId node = std::get<NodeId>(*best);
  return DiskId{node, SelectDisk(nodes_[node], request, std::get<Fit>(*best))};
}

void SpaceMap::Reserve(const HomeRequest& request, DiskId disk, uint64_t size) {
  AddUsage(request, disk, size);
  AddHomes(disk, 1);
  for (const DiskId other : request.other_homes) {
    nodes_[other.node].mirrored_sizes[disk.node] += size;
    nodes_[disk.node].mirrored_sizes[other.node] += size;
  }
}

void SpaceMap::AddUsage(const HomeRequest& request, DiskId disk, uint64_t size) {
  NodeSpace& node = nodes_[disk.node];
  DiskSpace& space = node.disks[disk.index];
  RackSpace& rack = racks_[node.rack_index];
  rack.free_size -= std::min(space.free_size, size);
  if (node.used_size == 0 && size > 0) rack.empty_node_size -= node.capacity;
  if (request.is_first_gear) {
    (request.is_archive ? rack.first_gear_archive_size : rack.first_gear_size) += size;
  }
  space.free_size -= std::min(space.free_size, size);
  space.volume_sizes[request.volume] += size;
  if (request.is_first_gear) space.first_gear_size += size;
  if (IsSmall(request)) space.small_volume_size += size;
  node.used_size += size;
  if (request.is_first_gear) node.first_gear_size += size;
  if (request.is_archive) node.archive_size += size;
}

void SpaceMap::AddHomes(DiskId disk, uint64_t home_count) {
  NodeSpace& node = nodes_[disk.node];
  DiskSpace& space = node.disks[disk.index];
  space.free_home_count -= std::min(space.free_home_count, home_count);
  has_full_home_list_ |= space.free_home_count <= space.reserved_home_count;
  if (space.free_home_count > 0) return;
  racks_[node.rack_index].free_size -= std::exchange(space.free_size, 0);
}

bool SpaceMap::IsSmall(const HomeRequest& request) const {
  return model_.kind == PolicyKind::kAdaptive && request.is_first_gear && !request.is_archive &&
         request.volume_size <= kParameters.placement.max_small_volume_size &&
         static_cast<double>(request.volume_size) <
             kParameters.placement.small_volume_disk_share * model_.disk_costs.mean_capacity;
}

size_t SpaceMap::GetStripeWidth(const HomeRequest& request) const {
  return std::max<size_t>({model_.config.policy.stripe_width,
                           IsSmall(request) ? kParameters.placement.small_volume_stripe_width : 1,
                           request.is_repair ? kRepairStripeWidth : 1});
}

SpaceMap::Fit SpaceMap::GetFit(const DiskSpace& disk, const HomeRequest& request) const {
  if (disk.free_size < request.min_size ||
      (!request.may_use_reserved_homes && disk.free_home_count <= disk.reserved_home_count)) {
    return Fit::kFull;
  }
  if (disk.free_size < request.min_size + max_run_size_) return Fit::kUsesHeadroom;
  if (request.is_internal) return Fit::kGood;
  // A stripe of second homes must not attract the volume's first homes.
  const auto continues_volume = [&] {
    return disk.volume_sizes.contains(request.volume) &&
           (disk.first_gear_size > 0 || !request.is_first_gear);
  };
  const bool is_crowded = !request.is_striped &&
                          disk.volume_sizes.size() >= kParameters.placement.max_volumes_per_disk *
                                                          GetStripeWidth(request) &&
                          !continues_volume();
  const bool is_reserved =
      disk.is_for_small_volumes() && !IsSmall(request) &&
      static_cast<double>(disk.small_volume_size) >
          kParameters.placement.reserved_disk_fill * model_.disk_costs.mean_capacity;
  return is_crowded || is_reserved ? Fit::kCrowded : Fit::kGood;
}

int SpaceMap::GetRoleMismatch(const NodeSpace& node, const HomeRequest& request,
                              bool has_partner) const {
  if (node.used_size == 0) {
    const bool needs_partner = !request.other_homes.empty() && !has_partner;
    return needs_partner || model_.kind == PolicyKind::kAlwaysOn ? 0 : 2;
  }
  if ((2 * node.first_gear_size > node.used_size) != request.is_first_gear) return 4;
  const bool is_archive_node = 2 * node.archive_size > node.used_size;
  return model_.config.policy.separates_archives && is_archive_node != request.is_archive ? 3 : 1;
}

// Prefers a node with disks for volumes of this size, and then one that has the volume. Next come
// the fewest volumes on a crowded disk, and then the smallest free space that takes all the new
// runs, or else the largest.
SpaceMap::LocalityRank SpaceMap::GetLocalityRank(const NodeSpace& node, const HomeRequest& request,
                                                 Fit fit) const {
  if (node.used_size == 0) return {true, true, 0, false, 0};
  bool has_volume = false;
  bool has_size_class = false;
  size_t volume_count = SIZE_MAX;
  uint64_t free_size = 0;
  for (const DiskSpace& disk : node.disks) {
    has_volume = has_volume || disk.volume_sizes.contains(request.volume);
    if (GetFit(disk, request) > fit) continue;
    has_size_class = has_size_class || disk.is_for_small_volumes() == IsSmall(request);
    volume_count = std::min(volume_count, disk.volume_sizes.size());
    free_size += disk.free_size - std::min(disk.free_size, max_run_size_);
  }
  const bool is_too_small = free_size < request.remaining_size;
  return {fit == Fit::kGood && !has_size_class, !has_volume,
          fit == Fit::kCrowded ? volume_count : 0, is_too_small,
          is_too_small ? UINT64_MAX - free_size : free_size};
}

// A rack with half of all free space must get a home of every run. Otherwise the other racks fill
// first, and no run can use the rest of its space.
std::optional<size_t> SpaceMap::FindRequiredRack(const HomeRequest& request) const {
  if (racks_.size() < 3 || request.other_homes.empty()) return std::nullopt;
  uint64_t total_free_size = 0;
  for (const RackSpace& rack : racks_) total_free_size += rack.free_size;
  const size_t index = std::ranges::max_element(racks_, {}, &RackSpace::free_size) - racks_.begin();
  const bool has_home = std::ranges::any_of(
      request.other_homes, [&](DiskId home) { return nodes_[home.node].rack_index == index; });
  if (has_home || 2 * racks_[index].free_size < total_free_size) return std::nullopt;
  return index;
}

// Orders the empty nodes. First homes go to the rack with the lowest share of them, and otherwise
// the rack with the most empty nodes comes first.
std::pair<double, uint64_t> SpaceMap::GetRackRank(const NodeSpace& node,
                                                  const HomeRequest& request) const {
  if (racks_.size() < 2 || node.used_size > 0 || node.capacity == 0) return {};
  const RackSpace& rack = racks_[node.rack_index];
  const uint64_t first_gear_size =
      request.is_archive ? rack.first_gear_archive_size : rack.first_gear_size;
  return {request.is_first_gear
              ? static_cast<double>(first_gear_size) / static_cast<double>(rack.capacity)
              : 0,
          UINT64_MAX - rack.empty_node_size};
}

// Returns the node with free space that mirrors the most bytes of the first other home's node, or
// 0.
NodeId SpaceMap::FindPartner(const HomeRequest& request) const {
  if (request.other_homes.empty()) return 0;
  NodeId partner = 0;
  uint64_t partner_size = 0;
  const bool needs_other_rack = !model_.domains.SpansTwoDomains(request.other_homes, &DiskId::node);
  for (const auto& [node, size] : nodes_[request.other_homes.front().node].mirrored_sizes) {
    const bool has_space = std::ranges::any_of(
        nodes_[node].disks, [](const DiskSpace& disk) { return disk.free_size > 0; });
    if (size <= partner_size || !has_space ||
        (needs_other_rack && !IsSeparate(node, request.other_homes)) ||
        std::ranges::count(request.other_homes, node, &DiskId::node) > 0) {
      continue;
    }
    partner = node;
    partner_size = size;
  }
  return partner;
}

// Of the best policy.stripe_width disks that fit, returns the one with the least of the volume.
uint32_t SpaceMap::SelectDisk(const NodeSpace& node, const HomeRequest& request, Fit fit) const {
  if (request.is_striped) return SelectStripeDisk(node, request);
  std::vector<const DiskSpace*> disks;
  for (const DiskSpace& disk : node.disks) {
    if (GetFit(disk, request) == fit) disks.push_back(&disk);
  }
  const auto has_other_class = [&](const DiskSpace* disk) {
    return disk->first_gear_size > 0 && disk->is_for_small_volumes() != IsSmall(request) &&
           !disk->volume_sizes.contains(request.volume);
  };
  if (fit == Fit::kGood && !std::ranges::all_of(disks, has_other_class)) {
    std::erase_if(disks, has_other_class);
  }
  std::ranges::stable_sort(disks, {}, [&](const DiskSpace* disk) {
    return std::tuple(!disk->volume_sizes.contains(request.volume),
                      fit == Fit::kCrowded ? disk->volume_sizes.size() : 0,
                      disk->volume_sizes.empty(), UINT64_MAX - disk->free_size);
  });
  disks.resize(std::min(disks.size(), GetStripeWidth(request)));
  const auto get_size = [&](const DiskSpace* disk) { return disk->GetVolumeSize(request.volume); };
  return std::ranges::min(disks, {}, get_size) - node.disks.data();
}

// Prefers emptier disks, so that the last volumes of a node still find space on all of them.
uint32_t SpaceMap::SelectStripeDisk(const NodeSpace& node, const HomeRequest& request) const {
  const auto get_rank = [&](const DiskSpace& disk) {
    return std::tuple(GetFit(disk, request), disk.GetVolumeSize(request.volume),
                      UINT64_MAX - disk.free_size);
  };
  return std::ranges::min_element(node.disks, {}, get_rank) - node.disks.begin();
}

uint64_t SpaceMap::DiskSpace::GetVolumeSize(VolumeId volume) const {
  const auto entry = volume_sizes.find(volume);
  return entry == volume_sizes.end() ? 0 : entry->second;
}

}  // namespace spindown
