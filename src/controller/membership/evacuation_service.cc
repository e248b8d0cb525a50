#include "controller/membership/evacuation_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <map>
#include <utility>

#include "base/result_macros.h"
#include "base/text.h"
#include "controller/membership/evacuation_fit.h"
#include "controller/volumes/unlisted_volume.h"
#include "controller/volumes/volume_status.h"
#include "metadata/history_records.h"

namespace spindown {
namespace {

constexpr Duration kRemovalTimeout = 10min;
constexpr Duration kPollInterval = 250ms;
constexpr Duration kShutdownTimeout = 10min;
constexpr Duration kShutdownPollInterval = 1s;
constexpr size_t kMaxNamedVolumeCount = 20;
constexpr size_t kMaxComparedStateCount = Transaction::kMaxOperationCount - 8;
constexpr int kMaxDestructionAttemptCount = 20;
// Never written. Its deletion sends the comparisons of a transaction through etcd's log.
constexpr const char* kBarrierKey = "evacuation-barrier";

bool IsStored(const NodeRecord& node, const EvacuationRequest& request) {
  if (const auto index = request.unit.disk_index) {
    return std::ranges::count(node.retired_disks, *index) > 0;
  }
  return node.is_evacuating && (node.is_removal_pending || !request.should_remove);
}

void AddMark(NodeRecord& node, const EvacuationRequest& request) {
  if (IsStored(node, request)) return;
  if (request.unit.disk_index) return node.retired_disks.push_back(*request.unit.disk_index);
  node.is_evacuating = true;
  node.is_removal_pending = request.should_remove;
}

void RemoveMark(NodeRecord& node, StorageUnit unit) {
  if (unit.disk_index) {
    std::erase(node.retired_disks, *unit.disk_index);
    std::erase(node.destroyed_disks, *unit.disk_index);
  } else {
    node.is_evacuating = node.is_removal_pending = false;
  }
}

bool IsGivenUp(const NodeRecord& node, StorageUnit unit) {
  return unit.disk_index ? IsDestroyed(node, *unit.disk_index) : node.is_removed;
}

void MarkGivenUp(NodeRecord& node, StorageUnit unit, bool needs_shutdown) {
  if (IsGivenUp(node, unit)) return;
  if (unit.disk_index) {
    AddMark(node, {unit});
    node.destroyed_disks.push_back(*unit.disk_index);
  } else {
    node.is_removed = true;
    node.is_removal_pending = needs_shutdown && !node.bmc_url.empty();
    node.power_state = NodePowerState::kOff;
  }
}

// A handover of its managers delays clients less than the failover that a removal would cause. A
// server that boots would ignore its shutdown.
bool IsRemovalDue(const NodeEntry& node) {
  return node.record().is_removal_pending && !node.lifecycle.pending_boot() &&
         (node.manager_count == 0 || !node.is_running());
}

bool HasFailed(const ClusterState& cluster, StorageUnit unit) {
  const NodeEntry& node = cluster.nodes().at(unit.node);
  return node.power_state() == NodePowerState::kFailed || node.record().off_state.is_lost ||
         (unit.disk_index &&
          cluster.GetDiskState({unit.node, *unit.disk_index}) == DiskState::kFailed);
}

// The machine of a removed node can join again as a new node.
bool IsBmcInUse(const ClusterState& cluster, const std::string& bmc_url) {
  return std::ranges::any_of(cluster.nodes(), [&](const auto& entry) {
    return !entry.second.record().is_removed && entry.second.record().bmc_url == bmc_url;
  });
}

bool IsRemaining(const ClusterState& cluster, DiskId disk) {
  const auto node = cluster.nodes().find(disk.node);
  return node != cluster.nodes().end() && !IsDestroyed(node->second.record(), disk.index);
}

bool IsWorking(const ClusterState& cluster, DiskId disk) {
  return IsRemaining(cluster, disk) && !HasFailed(cluster, {disk.node, disk.index}) &&
         !cluster.nodes().at(disk.node).HasCrashed();
}

// True if the log of `member` was emptied or rolled back after `stream` opened, unless its manager
// has verified it since, or is about to.
bool HasLostRecords(const ClusterState& cluster, const VolumeEntry& volume,
                    const StreamRecord& stream, const StreamMember& member) {
  const auto& boot_ids = cluster.nodes().at(member.disk.node).record().log_reset_boot_ids;
  if (member.disk.index >= boot_ids.size() || boot_ids[member.disk.index] <= member.boot_id ||
      IsVerifiedCopy(cluster, volume, stream, member)) {
    return false;
  }
  return !cluster.IsServing(volume) ||
         std::ranges::any_of(volume.observation.report->stream_copies, [&](const auto& copies) {
           return copies.is_damaged && stream.IsOnPair(copies.disks);
         });
}

// Compares the states of the volumes with a copy on `unit`, those with the fewest others first.
std::vector<Transaction::Comparison> CompareVolumeStates(const ClusterState& cluster,
                                                         StorageUnit unit) {
  std::multimap<uint32_t, Transaction::Comparison> by_copy_count;
  for (const auto& [id, volume] : cluster.volumes()) {
    if (const auto count = CountOtherCopies(volume.observation.state.UnpackCopies(), unit,
                                            std::bind_front(IsWorking, std::cref(cluster)))) {
      by_copy_count.insert({*count, {MakeKey<VolumeState>(id), volume.state_revision}});
    }
  }
  std::vector<Transaction::Comparison> comparisons;
  for (const auto& [count, comparison] : by_copy_count) {
    if (comparisons.size() < kMaxComparedStateCount) comparisons.push_back(comparison);
  }
  return comparisons;
}

// A manager drops a destroyed copy promptly, so `later_losses` can lack a volume.
void MergeLosses(std::vector<VolumeLoss>& losses, const std::vector<VolumeLoss>& later_losses) {
  for (const VolumeLoss& later : later_losses) {
    const auto loss = std::ranges::find(losses, later.volume_name, &VolumeLoss::volume_name);
    if (loss == losses.end()) {
      losses.push_back(later);
    } else {
      loss->remaining_copy_count = std::min(loss->remaining_copy_count, later.remaining_copy_count);
      loss->working_copy_count = std::min(loss->working_copy_count, later.working_copy_count);
    }
  }
}

std::string FormatVolumeNames(const std::vector<VolumeLoss>& losses,
                              const std::function<bool(const VolumeLoss&)>& is_named) {
  std::vector<std::string> names;
  for (const VolumeLoss& loss : losses) {
    if (is_named(loss)) names.push_back(loss.volume_name);
  }
  if (const size_t count = names.size(); count > kMaxNamedVolumeCount) {
    names.resize(kMaxNamedVolumeCount);
    names.push_back(fmt::format("and {} more", count - kMaxNamedVolumeCount));
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

// Returns the names of the volumes that would have no working copy of some data.
std::string FormatLastCopies(const std::vector<VolumeLoss>& losses) {
  return FormatVolumeNames(losses, [](const auto& loss) { return loss.working_copy_count == 0; });
}

void AddSingleCopySizes(const std::map<std::string, uint64_t>& sizes,
                        std::vector<VolumeLoss>& losses) {
  for (VolumeLoss& loss : losses) {
    if (sizes.contains(loss.volume_name)) loss.single_copy_bytes = sizes.at(loss.volume_name);
  }
}

Result<> CheckRepairFits(StorageUnit unit, const std::vector<VolumeLoss>& losses) {
  uint64_t size = 0;
  for (const VolumeLoss& loss : losses) size += loss.single_copy_bytes;
  if (size == 0) return {};
  return MakeError(
      ErrorCode::kNoSpace,
      "the repair of {} does not fit: {} would keep a single copy, also of new writes, in these "
      "volumes: {}; add servers, delete volumes, or pass --allow-single-copy",
      FormatStorageUnit(unit), FormatSize(size),
      FormatVolumeNames(losses, [](const auto& loss) { return loss.single_copy_bytes > 0; }));
}

bool IsDown(const ClusterState& cluster, StorageUnit unit) {
  const NodeEntry& node = cluster.nodes().at(unit.node);
  return HasFailed(cluster, unit) || IsGivenUp(node.record(), unit) ||
         (!node.is_running() && (node.is_bmc_silent || !node.reading));
}

// The BMC of a destroyed machine never confirms a shutdown.
bool NeedsShutdown(const ClusterState& cluster, const NodeEntry& node) {
  return node.is_running() || (cluster.IsPowered(node) && !node.is_bmc_silent);
}

// Fails if `unit` works and holds a last copy, or if a run would keep a single copy without
// consent. Otherwise returns the conditions of the commit.
Result<std::vector<Transaction::Comparison>> CheckDestruction(const ClusterState& cluster,
                                                              StorageUnit unit,
                                                              const std::vector<VolumeLoss>& losses,
                                                              bool allows_single_copy) {
  const bool is_down = IsDown(cluster, unit);
  if (const std::string last_copies = FormatLastCopies(losses); !is_down && !last_copies.empty()) {
    return MakeError(
        ErrorCode::kConflict,
        "{} still works and holds the last working copy of data of these volumes: "
        "{}; omit --destroyed to move that data first, or test the server with `node restart`",
        FormatStorageUnit(unit), last_copies);
  }
  if (!allows_single_copy) SPINDOWN_RETURN_IF_ERROR(CheckRepairFits(unit, losses));
  if (is_down) return {};
  return CompareVolumeStates(cluster, unit);
}

// Returns another node that is stopped for maintenance and shares a run with `unit`, or null. A
// manager drops a home only after the other homes of its run have confirmed their watermarks.
const NodeEntry* FindStoppedPartner(const ClusterState& cluster, StorageUnit unit) {
  const auto is_on_unit = [&](const HomeRecord& home) { return unit.Contains(home.disk); };
  for (const auto& [id, volume] : cluster.volumes()) {
    for (const RunState& run : volume.observation.state.runs) {
      if (std::ranges::none_of(run.homes, is_on_unit)) continue;
      for (const HomeRecord& home : run.homes) {
        if (home.disk.node == unit.node || !IsRemaining(cluster, home.disk)) continue;
        const NodeEntry& node = cluster.nodes().at(home.disk.node);
        if (node.IsStoppedForMaintenance()) return &node;
      }
    }
  }
  return nullptr;
}

std::unexpected<Error> MakeMissingNodeError(NodeId id) {
  return MakeError(ErrorCode::kNotFound, "node {} does not exist", FormatNodeName(id));
}

}  // namespace

void EvacuationService::ApplyPlan() {
  for (auto& [id, node] : cluster_.nodes()) {
    if (node.record().is_removed && node.record().is_removal_pending &&
        stopped_nodes_.insert(id).second) {
      shutdowns_.Spawn(ShutDownRemovedNode(node));
    }
  }
  if (completion_.empty() && !FindCompletableUnits().empty()) {
    completion_.Spawn(CompleteEvacuations());
  }
}

Task<Result<>> EvacuationService::StartEvacuation(EvacuationRequest request) {
  const StorageUnit unit = request.unit;
  const VolumeLocks::Guard guard = co_await cluster_.locks().LockAll();
  const Result<NodeEntry*> node = GetNode(unit);
  if (!node) co_return ForwardError(node);
  NodeRecord marked = (*node)->record();
  if (marked.is_removed && !request.should_remove) co_return MakeMissingNodeError(unit.node);
  if (marked.is_removed || IsStored(marked, request)) co_return {};

  AddMark(marked, request);
  Result<> possible = CheckSourcesExist(unit);
  if (possible) possible = co_await CheckEvacuationFits(planner_, marked);
  if (!possible) {
    co_return MakeError(possible.error().code, "cannot drain {}: {}", FormatStorageUnit(unit),
                        possible.error().message);
  }
  events_.RecordEvent(unit.disk_index ? "disk_retired" : "evacuation_started",
                      FormatNodeName(unit.node),
                      fmt::format("{}, {}", FormatStorageUnit(unit),
                                  request.should_remove ? "for its removal" : "by request"));
  co_return co_await cluster_.UpdateNodeRecord(
      **node, [&](NodeRecord& record) { AddMark(record, request); });
}

Task<Result<>> EvacuationService::CancelEvacuation(StorageUnit unit) {
  const Result<NodeEntry*> node = GetNode(unit);
  if (!node) co_return ForwardError(node);
  // The server may just have been stopped for an exchange of disks. A stream that opened on its
  // ended boot would later seem to have lost its records.
  if (IsStored((*node)->record(), {unit})) {
    if (Result<> confirmed = co_await ConfirmNodeState(**node); !confirmed) co_return confirmed;
  }
  const VolumeLocks::Guard guard = co_await cluster_.locks().LockAll();
  if ((*node)->record().is_removed) co_return MakeMissingNodeError(unit.node);
  if (!IsStored((*node)->record(), {unit})) co_return {};
  evacuated_units_.erase(unit);
  events_.RecordEvent(unit.disk_index ? "disk_replaced" : "evacuation_cancelled",
                      FormatNodeName(unit.node), FormatStorageUnit(unit) + ", by request");
  co_return co_await cluster_.UpdateNodeRecord(
      **node, [&](NodeRecord& record) { RemoveMark(record, unit); });
}

Task<Result<EvacuationProgress>> EvacuationService::GetProgress(EvacuationRequest request) {
  const StorageUnit unit = request.unit;
  const Result<NodeEntry*> found = GetNode(unit);
  if (!found) co_return ForwardError(found);
  const NodeEntry& node = **found;
  if (node.record().is_removed) co_return EvacuationProgress{.is_complete = true};
  if (!IsStored(node.record(), request)) {
    co_return MakeError(ErrorCode::kConflict, "the {} of {} was cancelled, or never started",
                        request.should_remove ? "removal" : "drain", FormatStorageUnit(unit));
  }
  if (!request.should_remove && (IsEvacuated(unit) || IsGivenUp(node.record(), unit))) {
    // A deposed leader does not know of a cancellation.
    const Result<Revision> confirmed = co_await store_.Commit(
        {.comparisons = {{MakeKey<NodeRecord>(unit.node), node.record_revision}},
         .deletes = {kBarrierKey}});
    if (!confirmed) std::ignore = co_await cluster_.RefreshNode(unit.node);
    co_return EvacuationProgress{.is_complete = confirmed.has_value()};
  }

  const UnitReferences references = CountReferences(unit);
  EvacuationProgress progress{.home_count = references.home_count,
                              .stream_count = references.stream_count};
  if (const Result<> has_sources = CheckSourcesExist(unit); !has_sources) {
    progress.blocked_reason = has_sources.error().message;
  } else if (const Result<> unlisted = co_await CheckUnlistedData(unit); !unlisted) {
    progress.blocked_reason = unlisted.error().message;
  } else if (limits_.is_shutting_down()) {
    progress.blocked_reason = "the cluster is shutting down";
  } else if (!references.unknown_volume_name.empty()) {
    progress.blocked_reason = fmt::format("volume {} has not finished its creation or resize",
                                          references.unknown_volume_name);
  } else if (const NodeEntry* const partner = FindStoppedPartner(cluster_, unit)) {
    progress.blocked_reason = fmt::format(
        "{0} has other copies of this data, and is stopped for maintenance; the migration can "
        "wait for `node end-maintenance {0}`",
        FormatNodeName(partner->id()));
  } else if (references.placement_count > 0) {
    progress.blocked_reason =
        fmt::format("{} homes have no target disk yet", references.placement_count);
  } else if (limits_.cap()) {
    progress.blocked_reason = "the power cap can keep the necessary servers off";
  }
  co_return progress;
}

Task<Result<>> EvacuationService::RemoveNode(NodeId id) {
  const EvacuationRequest request{.unit = {id}, .should_remove = true};
  if (Result<> started = co_await StartEvacuation(request); !started) co_return started;
  for (const TimePoint deadline = environment_.GetTime() + kRemovalTimeout;;) {
    const Result<EvacuationProgress> progress = co_await GetProgress(request);
    if (!progress) co_return ForwardError(progress);
    if (progress->is_complete) co_return {};
    if (environment_.GetTime() >= deadline) {
      co_return MakeError(ErrorCode::kTimeout,
                          "node {} still holds {} homes and {} log streams; its removal continues",
                          FormatNodeName(id), progress->home_count, progress->stream_count);
    }
    co_await environment_.clock().SleepFor(kPollInterval);
  }
}

Task<Result<std::vector<VolumeLoss>>> EvacuationService::DeclareDestroyed(StorageUnit unit,
                                                                          bool allows_single_copy) {
  const Result<NodeEntry*> found = GetNode(unit);
  if (!found) co_return ForwardError(found);
  NodeEntry& node = **found;
  if (!node.is_running() && !node.reading && node.observation.has_power_control()) {
    co_await meter_.ReadNode(node);
  }
  const auto is_down = [&] { return IsDown(cluster_, unit); };
  if (!is_down()) {
    // The failure may be too recent to have been detected.
    co_await planner_.WaitUntil(is_down, 2 * environment_.config().controller.failure_timeout);
  }

  const VolumeLocks::Guard guard = co_await cluster_.locks().LockAll();
  std::vector<VolumeLoss> unlisted_losses;
  if (Result<> listed = co_await AddUnlistedLosses(unit, unlisted_losses); !listed) {
    co_return ForwardError(listed);
  }
  // Nothing may suspend between finding the losses and checking them, so this comes first.
  NodeRecord marked = node.record();
  MarkGivenUp(marked, unit, NeedsShutdown(cluster_, node));
  const auto single_copy_sizes =
      co_await EstimateSingleCopySizes(planner_, std::move(marked), unit);
  std::vector<VolumeLoss> losses;
  std::optional<BootId> checked_boot_id;
  for (int attempt = 1;; ++attempt) {
    if (Result<> refreshed = co_await cluster_.RefreshVolumeStates(); !refreshed) {
      co_return ForwardError(refreshed);
    }
    losses = FindLosses(unit);
    std::ranges::copy(unlisted_losses, std::back_inserter(losses));
    if (attempt == 1 && IsGivenUp(node.record(), unit)) co_return losses;
    NodeRecord record = node.record();
    if (std::exchange(checked_boot_id, record.boot_id).value_or(record.boot_id) != record.boot_id) {
      co_return MakeError(ErrorCode::kConflict, "node {} has started again during the command",
                          FormatNodeName(unit.node));
    }
    MarkGivenUp(record, unit, NeedsShutdown(cluster_, node));
    AddSingleCopySizes(single_copy_sizes, losses);
    auto comparisons = CheckDestruction(cluster_, unit, losses, allows_single_copy);
    if (!comparisons) co_return ForwardError(comparisons);
    const Result<> stored =
        co_await cluster_.SwapNodeRecord(std::move(record), *std::move(comparisons));
    if (stored || IsGivenUp(node.record(), unit)) break;
    if (!HasError(stored, ErrorCode::kConflict)) co_return ForwardError(stored);
    if (attempt == kMaxDestructionAttemptCount) {
      co_return MakeError(ErrorCode::kConflict,
                          "{} still works, and its volumes keep changing; stop it first",
                          FormatStorageUnit(unit));
    }
  }
  // The states that the commit has not compared may have lost a copy before it.
  if (co_await cluster_.RefreshVolumeStates()) MergeLosses(losses, FindLosses(unit));
  const std::string last_copies = FormatLastCopies(losses);
  events_.RecordEvent("declared_destroyed", FormatNodeName(unit.node),
                      fmt::format("{} held copies of {} volumes; without another working copy: {}",
                                  FormatStorageUnit(unit), losses.size(),
                                  last_copies.empty() ? "none" : last_copies));
  co_return losses;
}

Result<NodeEntry*> EvacuationService::GetNode(StorageUnit unit) const {
  NodeEntry* const node = cluster_.FindNode(unit.node);
  if (node == nullptr) return MakeMissingNodeError(unit.node);
  if (unit.disk_index && *unit.disk_index >= node->record().disk_count) {
    return MakeError(ErrorCode::kNotFound, "node {} has no disk {}", FormatNodeName(unit.node),
                     *unit.disk_index);
  }
  return node;
}

UnitReferences EvacuationService::CountReferences(StorageUnit unit) const {
  UnitReferences references;
  for (const auto& [id, volume] : cluster_.volumes()) {
    references.AddVolume(volume.record(), volume.observation.state.UnpackCopies(), unit);
  }
  return references;
}

std::vector<VolumeLoss> EvacuationService::FindLosses(StorageUnit unit) const {
  const ClusterState& cluster = cluster_;
  const auto is_remaining = std::bind_front(IsRemaining, std::cref(cluster));
  const auto is_working = std::bind_front(IsWorking, std::cref(cluster));
  std::vector<VolumeLoss> losses;
  for (const auto& [id, volume] : cluster.volumes()) {
    const VolumeState state = volume.observation.state.UnpackCopies();
    const auto may_be_current = [&](const HomeRecord& home) {
      return !std::ranges::binary_search(volume.observation.report->outdated_homes, home.id);
    };
    const auto may_be_complete = [&](const HomeRecord& home) {
      return !home.is_damaged && may_be_current(home);
    };
    const auto is_verified = [&](const auto&... copy) {
      return IsVerifiedCopy(cluster, volume, copy...);
    };
    const auto may_have_records = [&](const StreamRecord& stream, const StreamMember& member) {
      return !HasLostRecords(cluster, volume, stream, member);
    };
    if (const auto count = CountOtherCopies(state, unit, is_remaining,
                                            {may_be_complete, may_have_records, may_be_current})) {
      const auto working_count =
          CountOtherCopies(state, unit, is_working, {is_verified, is_verified, may_be_current});
      losses.push_back({volume.record().name, *count, working_count.value_or(0)});
    }
  }
  return losses;
}

Task<Result<>> EvacuationService::AddUnlistedLosses(StorageUnit unit,
                                                    std::vector<VolumeLoss>& losses) {
  const auto records = co_await store_.List<UnlistedDataRecord>();
  if (!records) co_return ForwardError(records);
  const auto count_copies = [&](auto is_counted) {
    return CountOtherUnlistedCopies(*records, unit,
                                    std::bind_front(is_counted, std::cref(cluster_)));
  };
  const std::map<HomeKey, uint32_t> working_counts = count_copies(IsWorking);
  for (const auto& [key, count] : count_copies(IsRemaining)) {
    losses.push_back({FormatUnlistedId(key) + " (unlisted)", count, working_counts.at(key)});
  }
  co_return {};
}

Task<Result<>> EvacuationService::CheckUnlistedData(StorageUnit unit) {
  std::optional<RestoreRecord> restore;
  if (Result<> loaded = co_await store_.LoadSingleton(restore); !loaded) co_return loaded;
  const auto stored = co_await store_.Get<UnlistedDataRecord>(unit.node);
  if (!stored && !HasError(stored, ErrorCode::kNotFound)) co_return ForwardError(stored);
  const Result<NodeEntry*> node = GetNode(unit);
  if (stored && node) {
    const Result<> searched = CheckDisksSearched(stored->record, (*node)->record(), unit);
    if (!searched) co_return searched;
  }
  co_return CheckNoUnlistedData(stored ? stored->record : UnlistedDataRecord(),
                                restore ? restore->generation : 0, unit);
}

Result<> EvacuationService::CheckSourcesExist(StorageUnit unit) const {
  if (!HasFailed(cluster_, unit)) return {};
  const std::string last_copies = FormatLastCopies(FindLosses(unit));
  if (last_copies.empty()) return {};
  return MakeError(ErrorCode::kConflict,
                   "it has failed, and no working disk has its data of these volumes: {}; bring it "
                   "back, or give up its copies with --destroyed",
                   last_copies);
}

std::vector<StorageUnit> EvacuationService::FindCompletableUnits() const {
  std::vector<StorageUnit> units;
  const auto add_if_empty = [&](StorageUnit unit, const DiskOccupancy& occupancy) {
    // The occupancy only spares the scan of all volumes.
    if (occupancy.home_count + occupancy.stream_count == 0 && CountReferences(unit).IsEmpty()) {
      units.push_back(unit);
    }
  };
  for (const auto& [id, node] : cluster_.nodes()) {
    const NodeRecord& record = node.record();
    if (record.is_removed) continue;
    if (record.is_evacuating && (IsRemovalDue(node) || !IsEvacuated({id}))) {
      add_if_empty({id}, node.SumOccupancy());
    }
    for (const uint32_t index : record.retired_disks) {
      if (!IsEvacuated({id, index})) add_if_empty({id, index}, node.occupancy[index]);
    }
  }
  return units;
}

Task<Result<>> EvacuationService::ConfirmNodeState(const NodeEntry& node) {
  const TimePoint deadline =
      environment_.GetTime() + (4 * environment_.config().controller.failure_timeout);
  while (node.is_running()) {
    if (co_await prober_.RequestHeartbeat(node)) break;
    if (environment_.GetTime() >= deadline) {
      co_return MakeError(ErrorCode::kUnavailable, "node {} sends heartbeats, but does not answer",
                          FormatNodeName(node.id()));
    }
    co_await environment_.clock().SleepFor(kPollInterval);
  }
  co_return {};
}

Task<> EvacuationService::CompleteEvacuations() {
  const VolumeLocks::Guard guard = co_await cluster_.locks().LockAll();
  std::set<StorageUnit> checked_units;
  for (const StorageUnit unit : FindCompletableUnits()) {
    if (co_await CheckUnlistedData(unit)) checked_units.insert(unit);
  }
  if (checked_units.empty()) co_return;
  if (const Result<> refreshed = co_await cluster_.RefreshVolumeStates(); !refreshed) {
    spdlog::error("cannot verify a drain: {}", refreshed.error().message);
    co_return;
  }
  for (const StorageUnit unit : FindCompletableUnits()) {
    if (!checked_units.contains(unit)) continue;
    evacuated_units_.insert(unit);
    const NodeEntry& node = cluster_.nodes().at(unit.node);
    if (unit.disk_index || !IsRemovalDue(node)) continue;
    NodeRecord record = node.record();
    MarkGivenUp(record, unit, cluster_.IsPowered(node));
    // After a conflict, the next plan repeats the step.
    std::ignore = co_await cluster_.SwapNodeRecord(std::move(record));
  }
}

Task<> EvacuationService::ShutDownRemovedNode(NodeEntry& node) {
  const TimePoint deadline = environment_.GetTime() + kShutdownTimeout;
  while (!IsBmcInUse(cluster_, node.record().bmc_url)) {
    co_await meter_.ReadNode(node);
    const std::optional<BmcPowerState> state = node.GetBmcPowerState();
    if (state == BmcPowerState::kOff) break;
    if (environment_.GetTime() >= deadline) {
      events_.RecordEvent("shutdown_failed", FormatNodeName(node.id()),
                          "the removed server may still draw power; no cap counts it now");
      break;
    }
    if (state != BmcPowerState::kPoweringOff) {
      std::ignore = co_await meter_.ResetServer(node, ResetType::kGracefulShutdown);
    }
    co_await environment_.clock().SleepFor(kShutdownPollInterval);
  }
  std::ignore = co_await cluster_.UpdateNodeRecord(
      node, [](NodeRecord& record) { record.is_removal_pending = false; });
}

}  // namespace spindown
