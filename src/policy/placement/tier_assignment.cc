#include "policy/placement/tier_assignment.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <array>
#include <map>
#include <numeric>
#include <tuple>

#include "policy/placement/disk_load.h"

namespace spindown {
namespace {

using Run = LayoutDraft::Run;

constexpr std::array kTiers = {Tier::kHot, Tier::kPeriodic, Tier::kQuiet, Tier::kWarm, Tier::kCold};
constexpr int kMaxAttemptCount = 6;
// Among servers of similar contents, each tier gets some of every rack.
constexpr double kRackPositionWeight = 0.3;

// True if a run of `run_tier` wakes neither a disk of `disk_tier` nor its server too often.
bool IsHarmless(Tier run_tier, Tier disk_tier) {
  return disk_tier <= run_tier && (HasSleepingDisks(run_tier) || !HasSleepingDisks(disk_tier));
}

Tier PromoteTier(Tier tier) {
  return tier == Tier::kCold ? Tier::kWarm : MakeTier(tier == Tier::kWarm, false);
}

// Returns the position of each disk's server: the core comes first, and then the hottest servers.
// The previous tiers count, so that a plan does not reverse an unfinished one.
std::vector<size_t> RankServers(const ClusterModel& model, const LayoutDraft& draft) {
  std::map<NodeId, double> heats;
  NodeTable<double> capacities;
  for (const LayoutDraft::Disk& disk : draft.disks) {
    heats[disk.id.node] = 0;
    capacities[disk.id.node] += static_cast<double>(disk.capacity);
  }
  for (const Run& run : draft.runs) {
    const NodeId node = draft.disks[run.disk_index].id.node;
    const Tier tier = draft.disks[run.disk_index].previous_tier.value_or(run.tier);
    heats[node] += static_cast<double>((kTiers.size() - std::to_underlying(tier)) * run.size) /
                   capacities[node];
  }
  std::map<FailureDomain, std::vector<NodeId>> racks;
  for (const auto [node, heat] : heats) racks[model.domains.GetDomain(node)].push_back(node);
  std::vector<std::tuple<bool, double, NodeId>> ranks;
  for (auto& [rack, nodes] : racks) {
    std::ranges::stable_sort(nodes, std::greater(), [&](NodeId node) { return heats[node]; });
    for (size_t index = 0; index < nodes.size(); ++index) {
      const double position =
          (static_cast<double>(index) + 0.5) / static_cast<double>(nodes.size());
      ranks.emplace_back(!model.IsCore(model.nodes[nodes[index]]),
                         (kRackPositionWeight * position) - heats[nodes[index]], nodes[index]);
    }
  }
  std::ranges::sort(ranks);
  NodeTable<size_t> node_ranks;
  for (size_t rank = 0; rank < ranks.size(); ++rank) {
    node_ranks[std::get<NodeId>(ranks[rank])] = rank;
  }
  std::vector<size_t> disk_ranks;
  disk_ranks.reserve(draft.disks.size());
  for (const LayoutDraft::Disk& disk : draft.disks) disk_ranks.push_back(node_ranks[disk.id.node]);
  return disk_ranks;
}

struct PackingOptions {
  bool keeps_servers = false;  // Only a hot or a cold run may take a further server.
  // A tier takes the disks that hotter ones have left on their servers before any others.
  bool fills_servers = false;
  bool may_use_headroom = false;
};

// One attempt to pack the runs, with the given tiers.
class TierPacker {
 public:
  TierPacker(const ClusterModel& model, const LayoutDraft& draft,
             std::span<const size_t> server_ranks, std::span<const Tier> run_tiers,
             PackingOptions options)
      : model_(model),
        draft_(draft),
        run_tiers_(run_tiers),
        options_(options),
        targets_(draft.runs.size()) {
    for (size_t index = 0; index < draft.disks.size(); ++index) {
      disks_.push_back({.id = draft.disks[index].id,
                        .server_rank = server_ranks[index],
                        .free_size = static_cast<int64_t>(draft.disks[index].capacity),
                        .previous_tier = draft.disks[index].previous_tier});
      if (model.IsCore(model.nodes[disks_.back().id.node])) {
        last_server_rank_ = std::max(last_server_rank_, server_ranks[index]);
      }
    }
    for (size_t index = 0; index < draft.runs.size(); ++index) {
      const Run& run = draft.runs[index];
      disks_[run.disk_index].initial_sizes[std::to_underlying(run_tiers[index])] += run.size;
    }
  }

  // Returns the indexes of the runs that fit nowhere.
  std::vector<uint32_t> PackRuns() {
    std::vector<uint32_t> unplaced_runs;
    for (const Tier tier : kTiers) {
      OpenDisks(tier);
      for (const Piece& piece : ListMisplacedPieces(tier)) PlacePiece(piece, tier, unplaced_runs);
    }
    return unplaced_runs;
  }

  // Requires that PackRuns has placed every run.
  TierAssignment BuildAssignment() {
    CancelNeedlessMoves();
    TierAssignment assignment{.has_added_server = has_added_server_};
    for (const Disk* target : targets_) assignment.disk_indexes.push_back(target - disks_.data());
    for (const Disk& disk : disks_) assignment.disk_tiers.push_back(disk.tier);
    return assignment;
  }

 private:
  struct Disk {
    DiskId id;
    size_t server_rank = 0;
    int64_t free_size = 0;
    double load = 0;
    std::optional<Tier> tier;
    std::optional<Tier> previous_tier;
    std::array<uint64_t, kTiers.size()> initial_sizes{};  // By tier.
  };
  // The runs of one volume and one tier that leave one disk.
  struct Piece {
    std::vector<uint32_t> run_indexes;
    uint64_t size = 0;
    double load = 0;
  };

  void AssignRun(uint32_t index, Disk& disk) {
    const Run& run = draft_.runs[index];
    if (Disk* const previous = std::exchange(targets_[index], &disk)) {
      previous->free_size += static_cast<int64_t>(run.size);
      previous->load -= run.load;
    }
    disk.free_size -= static_cast<int64_t>(run.size);
    disk.load += run.load;
  }

  // `headroom_share` of the headroom must remain.
  bool HasSpace(const Disk& disk, uint64_t size, double headroom_share) const {
    return static_cast<double>(disk.free_size) >=
           static_cast<double>(size) + (headroom_share * static_cast<double>(draft_.headroom));
  }

  bool CanTake(const Disk& disk, const Run& run, double headroom_share) const {
    return HasSpace(disk, run.size, headroom_share) &&
           KeepsSeparation(model_, run.other_homes, disks_[run.disk_index].id, disk.id);
  }

  static bool CanCarry(const Disk& disk, double load) {
    return disk.load == 0 || disk.load + load <= kParameters.migration.max_target_load;
  }

  // Gives `tier` the unused disk with the most of it, on a further server only if necessary.
  template <typename Predicate>
  Disk* OpenDisk(Tier tier, Predicate is_eligible) {
    const auto get_rank = [&](const Disk& disk) {
      const uint64_t size = disk.initial_sizes[std::to_underlying(tier)] +
                            (disk.previous_tier == tier ? disk.free_size / 2 : 0);
      return std::tuple(options_.fills_servers && disk.server_rank > last_hotter_rank_,
                        std::max(disk.server_rank, last_server_rank_), UINT64_MAX - size,
                        std::reduce(disk.initial_sizes.begin(), disk.initial_sizes.end()));
    };
    Disk* best = nullptr;
    for (Disk& disk : disks_) {
      if (disk.tier || !is_eligible(disk)) continue;
      if (best == nullptr || get_rank(disk) < get_rank(*best)) best = &disk;
    }
    if (best != nullptr) best->tier = tier;
    return best;
  }

  // Opens the disks that the size and the load of `tier` need. Its runs on them stay.
  void OpenDisks(Tier tier) {
    double size = 0;
    double load = 0;
    for (size_t index = 0; index < draft_.runs.size(); ++index) {
      if (run_tiers_[index] != tier) continue;
      size += static_cast<double>(draft_.runs[index].size);
      load += draft_.runs[index].load;
    }
    const auto open_disks = [&] {
      double missing_size = size;
      double missing_load = load;
      size_t last_rank = last_server_rank_;
      while (missing_size > 0 || missing_load > 0) {
        const Disk* const disk = OpenDisk(tier, [](const Disk&) { return true; });
        if (disk == nullptr) break;
        last_rank = std::max(last_rank, disk->server_rank);
        missing_size -= std::max(
            static_cast<double>(disk->free_size) -
                (kParameters.migration.min_headroom_share * static_cast<double>(draft_.headroom)),
            static_cast<double>(disk->initial_sizes[std::to_underlying(tier)]));
        missing_load -= kParameters.migration.mean_target_load;
      }
      return last_rank;
    };
    last_hotter_rank_ = last_server_rank_;
    // The first pass finds the servers, and the second the best disks among all of theirs.
    last_server_rank_ = open_disks();
    for (Disk& disk : disks_) {
      if (disk.tier == tier) disk.tier.reset();
    }
    open_disks();
    for (Disk& disk : disks_) {
      // A cold disk costs no more than an empty one.
      if (tier == Tier::kCold && !disk.tier && disk.server_rank <= last_server_rank_) {
        disk.tier = tier;
      }
    }
    for (uint32_t index = 0; index < draft_.runs.size(); ++index) {
      Disk& disk = disks_[draft_.runs[index].disk_index];
      if (run_tiers_[index] == tier && disk.tier == tier) AssignRun(index, disk);
    }
  }

  // The pieces with the most load for each byte come first, while every disk has space.
  std::vector<Piece> ListMisplacedPieces(Tier tier) const {
    std::map<std::pair<uint32_t, uint32_t>, Piece> pieces_by_source;
    for (uint32_t index = 0; index < draft_.runs.size(); ++index) {
      const Run& run = draft_.runs[index];
      if (run_tiers_[index] != tier || targets_[index] != nullptr) continue;
      // Stripes would wake several disks.
      Piece& piece =
          pieces_by_source[{run.volume_index, HasSleepingDisks(tier) ? 0 : run.disk_index}];
      piece.run_indexes.push_back(index);
      piece.size += run.size;
      piece.load += run.load;
    }
    std::vector<Piece> pieces;
    pieces.reserve(pieces_by_source.size());
    for (auto& [source, piece] : pieces_by_source) pieces.push_back(std::move(piece));
    std::ranges::stable_sort(pieces, std::greater(), [&](const Piece& piece) {
      const auto size = static_cast<double>(piece.size);
      return tier == Tier::kCold ? size : piece.load / size;
    });
    return pieces;
  }

  // Returns the disk of `tier` for `run`, which is the first of the `remaining_size` of its piece.
  Disk* FindDisk(const Run& run, Tier tier, uint64_t remaining_size) {
    std::vector<const Disk*> volume_disks;
    const auto volume_runs =
        std::ranges::equal_range(draft_.runs, run.volume_index, {}, &Run::volume_index);
    for (const Run& other : volume_runs) {
      const Disk* const disk = targets_[&other - draft_.runs.data()];
      if (!absl::c_linear_search(volume_disks, disk)) volume_disks.push_back(disk);
    }
    const bool is_striped = !HasSleepingDisks(tier) && draft_.volumes[run.volume_index].is_small;
    const double headroom_share = kParameters.migration.min_headroom_share;
    Disk* best = nullptr;
    std::tuple<bool, bool, bool, double, size_t> best_rank;
    for (Disk& disk : disks_) {
      if (disk.tier != tier || !CanTake(disk, run, headroom_share) || !CanCarry(disk, run.load)) {
        continue;
      }
      const std::tuple rank(!HasSpace(disk, run.size, 1),
                            !HasSleepingDisks(tier) && !is_striped
                                ? false
                                : absl::c_linear_search(volume_disks, &disk) == is_striped,
                            !HasSpace(disk, remaining_size, 1), tier == Tier::kCold ? 0 : disk.load,
                            disk.server_rank);
      if (best != nullptr && rank >= best_rank) continue;
      best = &disk;
      best_rank = rank;
    }
    if (best == nullptr) {
      best = OpenDisk(tier, [&](const Disk& disk) {
        return CanTake(disk, run, headroom_share) &&
               (!options_.keeps_servers || tier == Tier::kHot || tier == Tier::kCold ||
                disk.server_rank <= last_server_rank_);
      });
      if (best != nullptr && best->server_rank > last_server_rank_) {
        last_server_rank_ = best->server_rank;
        has_added_server_ = true;
      }
    }
    return best;
  }

  // The least loaded disk of the tier or of a hotter one, whatever its load.
  Disk* FindOverflowDisk(const Run& run, Tier tier, double headroom_share) {
    Disk* best = nullptr;
    for (Disk& disk : disks_) {
      if (disk.tier && IsHarmless(tier, *disk.tier) && CanTake(disk, run, headroom_share) &&
          (best == nullptr || disk.load < best->load)) {
        best = &disk;
      }
    }
    return best;
  }

  void PlacePiece(const Piece& piece, Tier tier, std::vector<uint32_t>& unplaced_runs) {
    Disk* disk = nullptr;
    uint64_t remaining_size = piece.size;
    double disk_load = 0;  // That this piece has brought to `disk`.
    for (const uint32_t index : piece.run_indexes) {
      const Run& run = draft_.runs[index];
      if (disk == nullptr || !CanTake(*disk, run, 1) || !CanCarry(*disk, run.load) ||
          (!HasSleepingDisks(tier) && disk_load > kParameters.migration.max_piece_load)) {
        disk = FindDisk(run, tier, remaining_size);
        disk_load = 0;
      }
      if (disk == nullptr) {
        disk = FindOverflowDisk(run, tier, kParameters.migration.min_headroom_share);
      }
      if (disk == nullptr && options_.may_use_headroom) disk = FindOverflowDisk(run, tier, 0);
      remaining_size -= run.size;
      disk_load += run.load;
      if (disk == nullptr) {
        unplaced_runs.push_back(index);
      } else {
        AssignRun(index, *disk);
      }
    }
  }

  // A run does no harm on a disk of its own or a hotter tier that still has room for it.
  void CancelNeedlessMoves() {
    for (uint32_t index = 0; index < draft_.runs.size(); ++index) {
      const Run& run = draft_.runs[index];
      Disk& source = disks_[run.disk_index];
      if (targets_[index] != &source && source.tier &&
          IsHarmless(run_tiers_[index], *source.tier) && HasSpace(source, run.size, 1) &&
          CanCarry(source, run.load)) {
        AssignRun(index, source);
      }
    }
  }

  const ClusterModel& model_;
  const LayoutDraft& draft_;
  std::span<const Tier> run_tiers_;
  PackingOptions options_;
  std::vector<Disk> disks_;
  std::vector<Disk*> targets_;   // By run. Null until it is placed.
  size_t last_server_rank_ = 0;  // The servers up to this rank are in use.
  size_t last_hotter_rank_ = 0;  // The same before the current tier.
  bool has_added_server_ = false;
};

std::optional<TierAssignment> PackWithPromotions(const ClusterModel& model,
                                                 const LayoutDraft& draft,
                                                 std::span<const size_t> server_ranks,
                                                 std::vector<Tier> run_tiers,
                                                 PackingOptions options) {
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    // Promotions do not help against the fragmentation of full servers.
    options.may_use_headroom = attempt >= kMaxAttemptCount / 2;
    TierPacker packer(model, draft, server_ranks, run_tiers, options);
    const std::vector<uint32_t> unplaced_runs = packer.PackRuns();
    if (unplaced_runs.empty()) return packer.BuildAssignment();
    for (const uint32_t index : unplaced_runs) {
      run_tiers[index] = PromoteTier(run_tiers[index]);
    }
  }
  return std::nullopt;
}

}  // namespace

std::vector<TierAssignment> ListTierAssignments(const ClusterModel& model,
                                                const LayoutDraft& draft) {
  const std::vector<size_t> server_ranks = RankServers(model, draft);
  std::vector<TierAssignment> assignments;
  // Sorting the servers too takes more moves, and gains nothing if enough of them are idle anyway.
  for (const bool sorts_servers : {false, true}) {
    std::vector<Tier> run_tiers;
    run_tiers.reserve(draft.runs.size());
    for (const Run& run : draft.runs) {
      const bool can_sleep = HasSleepingDisks(run.tier);
      run_tiers.push_back(
          sorts_servers || run.tier == Tier::kCold ? run.tier : MakeTier(can_sleep, can_sleep));
    }
    for (const bool keeps_servers : {false, true}) {
      const PackingOptions options{.keeps_servers = keeps_servers, .fills_servers = sorts_servers};
      auto assignment = PackWithPromotions(model, draft, server_ranks, run_tiers, options);
      if (!assignment) continue;
      assignments.push_back(*std::move(assignment));
      if (!assignments.back().has_added_server) break;
    }
  }
  return assignments;
}

}  // namespace spindown
