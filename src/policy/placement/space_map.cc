#include "policy/placement/space_map.h"

#include <absl/algorithm/container.h>
#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <cmath>
#include <tuple>
#include <utility>

#include "metadata/home_checkpoint_limits.h"
#include "metadata/thin_volume.h"
#include "policy/placement/packed_usage.h"

namespace spindown {
namespace {

constexpr uint64_t kRunsPerDisk = 32;
// A manager copies one run at a time to each disk, and this many disks fill a server's link.
constexpr size_t kRepairStripeWidth = 8;
// Of the read rate that a disk sustains. Each read interrupts a copy for two seeks.
constexpr double kMaxRepairTargetLoad = 0.5;
// The partners that share the first homes of a disk. After the loss of one, its share is read from
// that one disk. Each further one is another boot for a busy volume; see journal/partners.md.
constexpr size_t kPartnersPerDisk = 4;
// A share may be exceeded by this factor before a disk needs a further partner.
constexpr double kMaxDiskShareFactor = 1.1;
// Further partners start on empty servers only while this many of those remain for each partner.
// The last first homes then fill the partners that are already started.
constexpr size_t kMinEmptyNodesPerPartner = 2;

// Values of GetRoleMismatch, from best to worst.
constexpr int kPreferredEmptyNode = 0;
constexpr int kSameRole = 1;
constexpr int kEmptyNode = 2;
constexpr int kSaturatedNode = 3;
constexpr int kOtherClass = 4;
constexpr int kOtherGear = 5;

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

// `sign` is 1 or -1.
template <typename Map>
void AddToEntry(Map& sizes, const typename Map::key_type& key, uint64_t size, int sign) {
  uint64_t& total_size = sizes[key];
  total_size += sign * size;
  if (total_size == 0) sizes.erase(key);
}

template <typename Map>
uint64_t GetEntryOrZero(const Map& sizes, const typename Map::key_type& key) {
  const auto found = sizes.find(key);
  return found == sizes.end() ? 0 : found->second;
}

// Also counts the incoming sizes.
void AddMirroredSizes(const HomeGroup& group, uint64_t size, SpaceMap::VolumeUsage& usage) {
  for (const DiskId disk : group.copy_targets) {
    if (absl::c_linear_search(group.readable_disks, disk)) continue;
    usage.disks[disk].incoming_size += size;
    if (group.readable_disks.empty()) continue;
    usage.disk_mirrored_sizes[{group.readable_disks.front(), disk.node}] += size;
  }
  for (size_t gear = 1; gear < group.readable_disks.size(); ++gear) {
    usage.disk_mirrored_sizes[{group.readable_disks[0], group.readable_disks[gear].node}] += size;
  }
  for (const DiskId disk : group.readable_disks) {
    for (const DiskId other : group.readable_disks) {
      if (other.node != disk.node) usage.mirrored_sizes[{disk.node, other.node}] += size;
    }
    for (const DiskId other : group.copy_targets) {
      if (other.node == disk.node) continue;
      usage.mirrored_sizes[{disk.node, other.node}] += size;
      usage.mirrored_sizes[{other.node, disk.node}] += size;
    }
  }
}

}  // namespace

void SpaceMap::UpdateNodes(const ClusterObservation& cluster, std::span<const DiskId> lost_disks) {
  max_run_size_ = ComputeMaxRunSize(model_, cluster);
  partner_count_ = GetPartnerCount(model_);
  nodes_.resize(model_.nodes.size());
  racks_.clear();
  first_gear_node_count_ = 0;
  std::map<FailureDomain, size_t> rack_indexes;
  for (const auto& [id, observed] : cluster.nodes) {
    NodeSpace& node = nodes_[id];
    node.capacity = 0;
    node.disks.resize(std::max(node.disks.size(), model_.nodes[id].disks.size()));
    for (DiskSpace& space : node.disks) space.capacity = space.free_size = 0;
    const uint64_t home_capacity = observed.record.home_capacity;
    for (const DiskModel& disk : model_.nodes[id].disks) {
      DiskSpace& space = node.disks[disk.id.index];
      space.accepts_homes = disk.is_usable && !disk.is_retired && !disk.is_log_device &&
                            !observed.record.is_evacuating &&
                            !absl::c_linear_search(lost_disks, disk.id);
      space.capacity = space.accepts_homes ? home_capacity : 0;
      space.capacity -= std::min(space.capacity, observed.GetUnlistedBytes(disk.id.index));
      space.max_size = static_cast<uint64_t>(static_cast<double>(space.capacity) *
                                             model_.config.policy.overcommit_ratio);
      space.max_home_count = GetMaxHomeCount(home_capacity);
      space.reserved_home_count = GetReservedHomeCount(home_capacity);
      space.free_size = space.ComputeFreeSize();
      node.capacity += space.capacity;
    }
    const FailureDomain domain =
        model_.domains.has_racks() ? model_.domains.GetDomain(id) : FailureDomain{};
    node.rack_index = rack_indexes.try_emplace(domain, rack_indexes.size()).first->second;
    racks_.resize(rack_indexes.size());
    RackSpace& rack = racks_[node.rack_index];
    rack.capacity += node.capacity;
    for (const DiskSpace& space : node.disks) CountFreeSize(rack, space, 1);
    CountNodeInRack(node, 1);
  }
}

void SpaceMap::SetVolume(const VolumeRecord& record, const VolumeLayout& layout) {
  const bool is_archive = record.volume_class == VolumeClass::kArchive;
  VolumeUsage usage;
  usage.disks.reserve(layout.footprints.size());
  for (const auto& [disk, footprint] : layout.footprints) {
    DiskUsage& disk_usage = usage.disks[disk] =
        MakeUsage({.is_archive = is_archive, .is_first_gear = true, .volume_size = record.size},
                  footprint.first_gear_bytes, footprint.home_count);
    disk_usage.unreserved_size = footprint.unreserved_bytes;
    disk_usage.Add(MakeUsage({.is_archive = is_archive},
                             footprint.other_gear_bytes + footprint.departing_bytes, 0),
                   1);
  }
  for (const HomeGroup& group : layout.groups) {
    const auto size = static_cast<uint64_t>(
        std::llround(group.share * static_cast<double>(record.GetPlacedSize())));
    AddMirroredSizes(group, size, usage);
  }
  SetVolumeUsage(record.id, usage);
}

SpaceMap::VolumeUsage SpaceMap::GetVolumeUsage(VolumeId id) const {
  const auto found = volumes_.find(id);
  return found == volumes_.end() ? VolumeUsage() : UnpackUsage(found->second);
}

void SpaceMap::SetVolumeUsage(VolumeId id, const VolumeUsage& usage) {
  CountVolume(GetVolumeUsage(id), -1);
  CountVolume(usage, 1);
  if (usage.disks.empty()) {
    volumes_.erase(id);
  } else {
    volumes_[id] = PackUsage(usage);
  }
}

bool SpaceMap::HasFullHomeList() const {
  return std::ranges::any_of(nodes_, [](const NodeSpace& node) {
    return std::ranges::any_of(node.disks, [](const DiskSpace& disk) {
      return disk.usage.home_count > 0 && disk.has_only_reserved_homes();
    });
  });
}

uint64_t SpaceMap::SumIncomingSizes() const {
  uint64_t size = 0;
  for (const NodeSpace& node : nodes_) size += node.usage.incoming_size;
  return size;
}

uint64_t SpaceMap::SumUsableSizes() const {
  uint64_t size = 0;
  for (const RackSpace& rack : racks_) size += rack.usable_size;
  return size;
}

bool SpaceMap::IsSeparate(NodeId node, std::span<const DiskId> homes) const {
  return std::ranges::all_of(
      homes, [&](DiskId home) { return model_.domains.AreSeparate(home.node, node); });
}

SpaceMap::Fit SpaceMap::GetBestFit(NodeId node, const Query& query, bool is_partner) const {
  Fit fit = Fit::kFull;
  for (uint32_t index = 0; index < nodes_[node].disks.size() && fit != Fit::kGood; ++index) {
    fit = std::min(fit, GetFit({node, index}, query));
  }
  // Disks fill in another order than those that they mirror, which must not end the partnership.
  return query.is_striped && is_partner && fit != Fit::kFull ? Fit::kGood : fit;
}

std::optional<DiskId> SpaceMap::FindDisk(const HomeRequest& request,
                                         absl::FunctionRef<bool(NodeId)> is_eligible) const {
  const VolumeUsage usage = GetVolumeUsage(request.volume);
  const Query query{request, usage, IsSmall(request), GetStripeWidth(request),
                    GetVolumePartnerCount(request)};
  const PartnerChoice partner = FindPartner(query);
  if (partner.prefers_new_partner) {
    if (const std::optional<DiskId> disk = FindNewPartnerDisk(query, is_eligible)) return disk;
  }
  return FindBestDisk(query, partner.node, is_eligible);
}

// Unlike FindBestDisk, it makes no compromise, because the present partners are an alternative.
std::optional<DiskId> SpaceMap::FindNewPartnerDisk(
    const Query& query, absl::FunctionRef<bool(NodeId)> is_eligible) const {
  size_t empty_node_count = 0;
  for (const RackSpace& rack : racks_) empty_node_count += rack.empty_node_count;
  // A repair is what the empty servers are kept for. `always-on` needs them for first homes.
  const bool may_use_empty_node =
      query.is_repair || (model_.kind != PolicyKind::kAlwaysOn &&
                          empty_node_count > kMinEmptyNodesPerPartner * partner_count_);
  const std::optional<size_t> required_rack = FindRequiredRack(query);
  const auto& partners = nodes_[query.other_homes.front().node].mirrored_sizes;
  return FindBestDisk(query, /*partner=*/0, [&](NodeId id) {
    const NodeSpace& node = nodes_[id];
    const bool has_role =
        node.usage.size == 0 ? may_use_empty_node : GetRoleMismatch(node, query, true) == kSameRole;
    return has_role && !partners.contains(id) && is_eligible(id) &&
           IsSeparate(id, query.other_homes) && !model_.nodes[id].is_in_maintenance &&
           !model_.nodes[id].is_rack_down &&
           required_rack.value_or(node.rack_index) == node.rack_index &&
           GetBestFit(id, query, /*is_partner=*/false) < Fit::kUsesHeadroom &&
           !IsSaturated(id, query, Fit::kOvercrowded);
  });
}

std::optional<DiskId> SpaceMap::FindBestDisk(const Query& query, NodeId partner,
                                             absl::FunctionRef<bool(NodeId)> is_eligible) const {
  using Rank = std::tuple<bool, bool, bool, bool, Fit, bool, int, uint64_t, LocalityRank,
                          std::pair<double, uint64_t>, NodeId>;
  const HomeRequest& request = query;
  // With several partners, a server that is partly filled has space for a further share.
  const bool has_partner = partner != 0 || partner_count_ > 1;
  const std::optional<size_t> required_rack = FindRequiredRack(request);
  std::optional<Rank> best;
  const auto is_outranked = [&](const Rank& rank) { return best && rank > *best; };
  const auto rank_node = [&](NodeId id) {
    const NodeSpace& node = nodes_[id];
    if (!is_eligible(id) || std::ranges::count(request.other_homes, id, &DiskId::node) > 0) return;
    const bool shares_rack = !IsSeparate(id, request.other_homes);
    // `always-on` gains nothing from packing, so it spreads the load over the nodes.
    Rank rank(shares_rack, model_.nodes[id].is_in_maintenance, model_.nodes[id].is_rack_down,
              node.rack_index != required_rack, Fit::kGood, id != partner,
              GetRoleMismatch(node, request, has_partner),
              model_.kind == PolicyKind::kAlwaysOn ? node.usage.size : 0, LocalityRank(),
              GetRackRank(node, request), id);
    if (is_outranked(rank)) return;
    const Fit fit = GetBestFit(id, query, id == partner);
    std::get<Fit>(rank) = GetRankedFit(fit);
    if (fit == Fit::kFull || is_outranked(rank)) return;
    if (IsSaturated(id, query, fit)) {
      std::get<int>(rank) = std::max(std::get<int>(rank), kSaturatedNode);
      std::get<uint64_t>(rank) = node.usage.incoming_size;
    }
    std::get<LocalityRank>(rank) = GetLocalityRank(id, query, fit);
    if (!is_outranked(rank)) best = rank;
  };

  // The partner or a node of the volume usually outranks the best that any other node can be.
  if (partner != 0) rank_node(partner);
  for (NodeId previous = 0; const auto& [disk, usage] : query.usage.disks) {
    if (std::exchange(previous, disk.node) != disk.node) rank_node(disk.node);
  }
  const Rank other_bound(false, false, false, !required_rack, Fit::kGood, true,
                         std::min(kSameRole, GetEmptyNodeMismatch(request, has_partner)), 0,
                         {false, true, 0, false, 0}, {}, 0);
  if (!best || *best >= other_bound) {
    for (NodeId id = 0; id < nodes_.size(); ++id) rank_node(id);
  }
  if (!best) return std::nullopt;
  const NodeId node = std::get<NodeId>(*best);
  return SelectDisk(node, query, GetBestFit(node, query, node == partner));
}

void SpaceMap::Reserve(const HomeRequest& request, DiskId disk, uint64_t size) {
  VolumeUsage volume = GetVolumeUsage(request.volume);
  const absl::Cleanup store_usage = [&] { volumes_[request.volume] = PackUsage(volume); };
  DiskUsage added = MakeUsage(request, size, /*home_count=*/1);
  if (request.is_repair) added.incoming_size = size;
  const auto [entry, is_new] = volume.disks.try_emplace(disk);
  entry->second.Add(added, 1);
  if (is_new) ++nodes_[disk.node].disks[disk.index].volume_count;
  CountDiskUsage(disk, added, 1);
  if (request.is_internal) return;
  if (!request.is_first_gear && !request.other_homes.empty()) {
    const std::pair key(request.other_homes.front(), disk.node);
    volume.disk_mirrored_sizes[key] += size;
    nodes_[key.first.node].disk_mirrored_sizes[key] += size;
  }
  for (const DiskId other : request.other_homes) {
    for (const auto& nodes : {std::pair(other.node, disk.node), std::pair(disk.node, other.node)}) {
      volume.mirrored_sizes[nodes] += size;
      nodes_[nodes.first].mirrored_sizes[nodes.second] += size;
    }
  }
}

SpaceMap::DiskUsage SpaceMap::MakeUsage(const HomeRequest& request, uint64_t size,
                                        uint64_t home_count) const {
  return {.size = size,
          .first_gear_size = request.is_first_gear ? size : 0,
          .archive_size = request.is_archive ? size : 0,
          .first_gear_archive_size = request.is_first_gear && request.is_archive ? size : 0,
          .small_volume_size = IsSmall(request) ? size : 0,
          .home_count = home_count,
          .unreserved_size = request.unreserved_size};
}

void SpaceMap::CountVolume(const VolumeUsage& usage, int sign) {
  for (const auto& [disk, disk_usage] : usage.disks) {
    nodes_[disk.node].disks[disk.index].volume_count += sign;
    CountDiskUsage(disk, disk_usage, sign);
  }
  for (const auto& [nodes, size] : usage.mirrored_sizes) {
    AddToEntry(nodes_[nodes.first].mirrored_sizes, nodes.second, size, sign);
  }
  for (const auto& [key, size] : usage.disk_mirrored_sizes) {
    AddToEntry(nodes_[key.first.node].disk_mirrored_sizes, key, size, sign);
  }
}

void SpaceMap::CountDiskUsage(DiskId disk, const DiskUsage& usage, int sign) {
  NodeSpace& node = nodes_[disk.node];
  CountNodeInRack(node, -1);
  node.usage.Add(usage, sign);
  CountNodeInRack(node, 1);
  DiskSpace& space = node.disks[disk.index];
  space.usage.Add(usage, sign);
  RackSpace& rack = racks_[node.rack_index];
  CountFreeSize(rack, space, -1);
  space.free_size = space.ComputeFreeSize();
  CountFreeSize(rack, space, 1);
}

void SpaceMap::CountFreeSize(RackSpace& rack, const DiskSpace& disk, int sign) const {
  rack.free_size += sign * disk.free_size;
  if (disk.free_size > 0) {
    rack.usable_size += sign * (disk.free_size / max_run_size_ * max_run_size_);
  }
}

void SpaceMap::CountNodeInRack(const NodeSpace& node, int sign) {
  RackSpace& rack = racks_[node.rack_index];
  if (node.usage.first_gear_size > node.usage.first_gear_archive_size) {
    first_gear_node_count_ += sign;
  }
  if (node.usage.size == 0 && node.capacity > 0) {
    rack.empty_node_size += sign * node.capacity;
    rack.empty_node_count += sign;
  }
  rack.first_gear_size += sign * (node.usage.first_gear_size - node.usage.first_gear_archive_size);
  rack.first_gear_archive_size += sign * node.usage.first_gear_archive_size;
}

bool SpaceMap::IsSmallVolume(uint64_t size) const {
  return model_.kind == PolicyKind::kAdaptive &&
         size <= kParameters.placement.max_small_volume_size &&
         static_cast<double>(size) <
             kParameters.placement.small_volume_disk_share * model_.disk_costs.mean_capacity;
}

bool SpaceMap::IsSmall(const HomeRequest& request) const {
  return request.is_first_gear && !request.is_archive && IsSmallVolume(request.volume_size);
}

// The servers of the core are powered anyway. Each further one with first homes stays powered and
// enlarges the shed reserve, so crowded disks come first.
SpaceMap::Fit SpaceMap::GetRankedFit(Fit fit) const {
  const bool is_packing = model_.kind == PolicyKind::kAdaptive &&
                          first_gear_node_count_ >= kParameters.core.min_core_count;
  return is_packing && fit == Fit::kCrowded ? Fit::kGood : fit;
}

size_t SpaceMap::GetStripeWidth(const HomeRequest& request) const {
  return std::max<size_t>({model_.config.policy.stripe_width,
                           IsSmall(request) ? kParameters.placement.small_volume_stripe_width : 1,
                           request.is_repair ? kRepairStripeWidth : 1});
}

SpaceMap::Fit SpaceMap::GetFit(DiskId id, const Query& query) const {
  const DiskSpace& disk = nodes_[id.node].disks[id.index];
  if (disk.GetAvailableSize(query) < query.min_size ||
      (!query.may_use_reserved_homes && disk.has_only_reserved_homes())) {
    return Fit::kFull;
  }
  // Elsewhere, a snapshot store would keep a further disk or server busy with its volume.
  const bool shares_headroom = query.is_internal && query.usage.disks.contains(id);
  if (disk.free_size < query.min_size + (max_run_size_ / (shares_headroom ? 4 : 1))) {
    return Fit::kUsesHeadroom;
  }
  if (query.is_internal) return Fit::kGood;
  // A stripe of second homes must not attract the volume's first homes.
  const auto continues_volume = [&] {
    return query.usage.disks.contains(id) &&
           (disk.usage.first_gear_size > 0 || !query.is_first_gear);
  };
  const bool is_crowded =
      !query.is_striped &&
      disk.volume_count >= kParameters.placement.max_volumes_per_disk * query.stripe_width &&
      !continues_volume();
  const bool is_reserved =
      disk.is_for_small_volumes() && !query.is_small &&
      static_cast<double>(disk.usage.small_volume_size) >
          kParameters.placement.reserved_disk_fill * model_.disk_costs.mean_capacity;
  if (is_crowded && model_.kind == PolicyKind::kAdaptive &&
      disk.volume_count >= kParameters.placement.max_packed_volumes_per_disk) {
    return Fit::kOvercrowded;
  }
  return is_crowded || is_reserved ? Fit::kCrowded : Fit::kGood;
}

int SpaceMap::GetRoleMismatch(const NodeSpace& node, const HomeRequest& request,
                              bool has_partner) const {
  const DiskUsage& usage = node.usage;
  if (usage.size == 0) return GetEmptyNodeMismatch(request, has_partner);
  if ((2 * usage.first_gear_size > usage.size) != request.is_first_gear) return kOtherGear;
  const bool is_archive_node = 2 * usage.archive_size > usage.size;
  return model_.config.policy.separates_archives && is_archive_node != request.is_archive
             ? kOtherClass
             : kSameRole;
}

int SpaceMap::GetEmptyNodeMismatch(const HomeRequest& request, bool has_partner) const {
  const bool needs_partner = !request.other_homes.empty() && !has_partner;
  return needs_partner || model_.kind == PolicyKind::kAlwaysOn ? kPreferredEmptyNode : kEmptyNode;
}

// Prefers a node with disks for volumes of this size, and then one that has the volume. Next come
// the fewest volumes on a crowded disk, and then the smallest free space that takes all the new
// runs, or else the largest.
SpaceMap::LocalityRank SpaceMap::GetLocalityRank(NodeId id, const Query& query, Fit fit) const {
  const NodeSpace& node = nodes_[id];
  if (node.usage.size == 0) return {true, true, 0, false, 0};
  bool has_size_class = false;
  size_t volume_count = SIZE_MAX;
  uint64_t free_size = 0;
  for (uint32_t index = 0; const DiskSpace& disk : node.disks) {
    if (GetFit({id, index++}, query) > fit) continue;
    has_size_class = has_size_class || disk.is_for_small_volumes() == query.is_small;
    volume_count = std::min(volume_count, disk.volume_count);
    free_size += disk.free_size - std::min(disk.free_size, max_run_size_);
  }
  const bool is_too_small = free_size < query.remaining_size;
  return {fit == Fit::kGood && !has_size_class, !query.HasNode(id),
          IsCrowded(fit) ? volume_count : 0, is_too_small,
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
  if (racks_.size() < 2 || node.usage.size > 0 || node.capacity == 0) return {};
  const RackSpace& rack = racks_[node.rack_index];
  const uint64_t first_gear_size =
      request.is_archive ? rack.first_gear_archive_size : rack.first_gear_size;
  return {request.is_first_gear
              ? static_cast<double>(first_gear_size) / static_cast<double>(rack.capacity)
              : 0,
          UINT64_MAX - rack.empty_node_size};
}

uint64_t SpaceMap::GetDiskShareSize() const {
  return static_cast<uint64_t>(model_.disk_costs.mean_capacity) /
         std::min(partner_count_, kPartnersPerDisk);
}

size_t SpaceMap::GetVolumePartnerCount(const HomeRequest& request) const {
  if (request.is_first_gear || request.is_internal || GetDiskShareSize() == 0) return 1;
  return std::clamp<size_t>(DivideRoundingUp(request.volume_size, GetDiskShareSize()), 1,
                            std::min(partner_count_, kPartnersPerDisk));
}

// True if the disk has its part of what its node may receive, or client reads would slow a repair.
bool SpaceMap::IsSaturated(DiskId disk, const Query& query) const {
  if (!query.is_repair) return false;
  // Beside reads and reclaim, a disk copies at 0.6 times the rate. That matters only for the long
  // repair of a server; for that of a disk, further targets would cost more than they gain.
  const bool has_half_share =
      model_.HasLastHomes(model_.nodes[disk.node]) &&
      static_cast<double>(query.max_incoming_size) > model_.disk_costs.mean_capacity;
  const uint64_t max_size = query.max_incoming_size / kRepairStripeWidth / (has_half_share ? 2 : 1);
  return nodes_[disk.node].disks[disk.index].usage.incoming_size >= max_size ||
         model_.decisions.sleep.disks[disk].read_rate >
             kMaxRepairTargetLoad * model_.disk_costs.min_read_rate;
}

// True if a further copy to a disk with at least that `fit` would prolong the repair.
bool SpaceMap::IsSaturated(NodeId node, const Query& query, Fit fit) const {
  if (query.max_incoming_size == UINT64_MAX) return false;
  if (nodes_[node].usage.incoming_size >= query.max_incoming_size) return true;
  for (DiskId disk{node, 0}; disk.index < nodes_[node].disks.size(); ++disk.index) {
    if (GetFit(disk, query) <= fit && !IsSaturated(disk, query)) return false;
  }
  return true;
}

// Selects among the nodes with free space that mirror the node of the first other home.
PartnerChoice SpaceMap::FindPartner(const Query& query) const {
  if (query.other_homes.empty()) return {};
  const NodeId source = query.other_homes.front().node;
  const bool needs_other_rack = !model_.domains.SpansTwoDomains(query.other_homes, &DiskId::node);
  // A sole partner also gives its headroom, because the next one would be an empty server.
  const Fit worst_fit =
      partner_count_ == 1 || query.is_internal ? Fit::kUsesHeadroom : Fit::kOvercrowded;
  absl::InlinedVector<PartnerCandidate, 8> candidates;
  size_t present_count = 0;
  for (const auto& [node, size] : nodes_[source].mirrored_sizes) {
    if (nodes_[node].capacity > 0) ++present_count;
    if ((needs_other_rack && !IsSeparate(node, query.other_homes)) ||
        std::ranges::count(query.other_homes, node, &DiskId::node) > 0 ||
        GetBestFit(node, query, /*is_partner=*/false) > worst_fit ||
        IsSaturated(node, query, worst_fit)) {
      continue;
    }
    candidates.push_back(
        {node, size, GetEntryOrZero(query.usage.mirrored_sizes, {source, node}),
         GetEntryOrZero(nodes_[source].disk_mirrored_sizes, {query.other_homes.front(), node})});
  }
  if (partner_count_ == 1) {
    if (candidates.empty()) return {};
    return {std::ranges::max(candidates, {}, &PartnerCandidate::mirrored_size).node};
  }
  // A volume with one partner keeps it, so all of it must fit in the share.
  const uint64_t added_size = query.volume_partner_count > 1
                                  ? query.min_size
                                  : std::min(query.volume_size, GetDiskShareSize());
  const auto share_size =
      static_cast<uint64_t>(kMaxDiskShareFactor * static_cast<double>(GetDiskShareSize()));
  PartnerChoice choice = SelectPartner(
      candidates,
      {.missing_partner_count = partner_count_ - std::min(partner_count_, present_count),
       .volume_partner_count = query.volume_partner_count,
       .max_mirrored_size = nodes_[source].capacity / partner_count_,
       .max_disk_size = share_size - std::min(share_size, added_size),
       .min_mirrored_size = GetDiskShareSize(),
       .may_split_volume = query.volume_partner_count > 1 || query.is_first_gear});
  // A snapshot store stays with its volume, and first homes stay together.
  if (query.is_internal || query.is_first_gear) choice.prefers_new_partner = false;
  return choice;
}

// Of the best policy.stripe_width disks that fit, returns the one with the least of the volume.
DiskId SpaceMap::SelectDisk(NodeId node, const Query& query, Fit fit) const {
  const auto get_space = [&](DiskId id) -> const DiskSpace& {
    return nodes_[node].disks[id.index];
  };
  std::vector<DiskId> disks;
  disks.reserve(nodes_[node].disks.size());
  for (uint32_t index = 0; index < nodes_[node].disks.size(); ++index) {
    if (query.is_striped || GetFit({node, index}, query) == fit) disks.push_back({node, index});
  }
  if (query.is_striped) {
    // The partners of a volume share one stripe, so that an overload spins no more disks.
    const size_t used_count =
        std::ranges::count_if(disks, [&](DiskId id) { return query.usage.disks.contains(id); });
    const bool is_stripe_complete = used_count * query.volume_partner_count >= disks.size();
    // A repair reads that much from a disk in about half an hour, beside its client reads.
    const auto widening_size = static_cast<uint64_t>(model_.disk_costs.mean_capacity / 4);
    // Prefers emptier disks, so that the last volumes of a node still find space on all of them.
    return std::ranges::min(disks, {}, [&](DiskId id) {
      const bool widens_stripe = is_stripe_complete && !query.usage.disks.contains(id);
      return std::tuple(GetFit(id, query), IsSaturated(id, query),
                        widens_stripe ? widening_size : query.GetVolumeSize(id),
                        UINT64_MAX - get_space(id).free_size);
    });
  }
  const auto is_saturated = [&](DiskId id) { return IsSaturated(id, query); };
  if (!std::ranges::all_of(disks, is_saturated)) std::erase_if(disks, is_saturated);
  const auto has_other_class = [&](DiskId id) {
    const DiskSpace& disk = get_space(id);
    return disk.usage.first_gear_size > 0 && disk.is_for_small_volumes() != query.is_small &&
           !query.usage.disks.contains(id);
  };
  if (fit == Fit::kGood && !std::ranges::all_of(disks, has_other_class)) {
    std::erase_if(disks, has_other_class);
  }
  std::ranges::sort(disks, {}, [&](DiskId id) {
    const DiskSpace& disk = get_space(id);
    return std::tuple(!query.usage.disks.contains(id), IsCrowded(fit) ? disk.volume_count : 0,
                      disk.volume_count == 0, UINT64_MAX - disk.free_size, id.index);
  });
  disks.resize(std::min(disks.size(), query.stripe_width));
  return std::ranges::min(disks, {}, [&](DiskId id) {
    return std::pair(query.is_repair ? get_space(id).usage.incoming_size : 0,
                     query.GetVolumeSize(id));
  });
}

void SpaceMap::DiskUsage::Add(const DiskUsage& other, int sign) {
  size += sign * other.size;
  first_gear_size += sign * other.first_gear_size;
  archive_size += sign * other.archive_size;
  first_gear_archive_size += sign * other.first_gear_archive_size;
  small_volume_size += sign * other.small_volume_size;
  home_count += sign * other.home_count;
  incoming_size += sign * other.incoming_size;
  unreserved_size += sign * other.unreserved_size;
}

uint64_t SpaceMap::DiskSpace::ComputeUnreservedSize() const {
  if (usage.home_count >= max_home_count) return 0;
  return capacity - std::min(capacity, usage.size - usage.unreserved_size);
}

uint64_t SpaceMap::DiskSpace::ComputeSizeBeyondMargin() const {
  const uint64_t size = ComputeUnreservedSize();
  return size - std::min(size, GetGrowthMargin(capacity, usage.unreserved_size));
}

uint64_t SpaceMap::DiskSpace::ComputeFreeSize() const {
  return std::min(ComputeSizeBeyondMargin(), max_size - std::min(max_size, usage.size));
}

uint64_t SpaceMap::DiskSpace::GetAvailableSize(const HomeRequest& request) const {
  if (request.is_repair || request.is_internal) return ComputeUnreservedSize();
  return request.ignores_overcommit_ratio ? ComputeSizeBeyondMargin() : free_size;
}

bool SpaceMap::Query::HasNode(NodeId node) const {
  const auto found = usage.disks.lower_bound({node, 0});
  return found != usage.disks.end() && found->first.node == node;
}

uint64_t SpaceMap::Query::GetVolumeSize(DiskId disk) const {
  const auto found = usage.disks.find(disk);
  return found == usage.disks.end() ? 0 : found->second.size;
}

}  // namespace spindown
