#include "controller/volumes/unlisted_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/text.h"
#include "controller/volumes/adoption_verifier.h"
#include "controller/volumes/volume_status.h"
#include "controller/volumes/volume_wait.h"
#include "metadata/copy_rule.h"
#include "metadata/history_records.h"
#include "rpc/restore_messages.h"
#include "rpc/rpc.h"
#include "rpc/storage_messages.h"

namespace spindown {
namespace {

constexpr Duration kCallTimeout = 30s;  // Includes a spin-up.
constexpr Duration kRetryDelay = 1s;

bool HasNewerHome(const UnlistedVolume& remainder, const VolumeRecord& record) {
  return std::ranges::any_of(remainder.SelectNewestHomes(), [&](const UnlistedVolume::Part& home) {
    const auto run = std::ranges::find(record.adopted_runs, home.data.run, &AdoptedRun::range);
    return run == record.adopted_runs.end() || run->watermark < home.data.watermark;
  });
}

}  // namespace

Task<Result<>> UnlistedService::Load() {
  std::optional<RestoreRecord> restore;
  if (Result<> loaded = co_await store_.LoadSingleton(restore); !loaded) co_return loaded;
  if (restore) restore_generation_ = restore->generation;
  auto records = co_await store_.List<UnlistedDataRecord>();
  if (!records) co_return ForwardError(records);
  for (Stored<UnlistedDataRecord>& stored : *records) ApplyRecord(std::move(stored));
  for (const auto& [id, volume] : cluster_.volumes()) {
    if (!volume.record().adopted_homes.empty()) pending_adoptions_.insert(id);
  }
  co_return {};
}

void UnlistedService::HandleHeartbeat(const HeartbeatRequest& request) {
  if (request.unlisted_revision != 0 && cluster_.nodes().contains(request.node) &&
      request.unlisted_revision > records_[request.node].revision &&
      refreshing_nodes_.insert(request.node).second) {
    tasks_.Spawn(RefreshRecord(request.node));
  }
}

void UnlistedService::ApplyPlan() {
  for (const VolumeId id : std::exchange(pending_adoptions_, {})) {
    tasks_.Spawn(CompleteAdoption(id));
  }
}

std::map<std::string, UnlistedVolume> UnlistedService::ListVolumes(VolumeId adopting_volume) const {
  const auto has_entries = [](const auto& entry) { return !entry.second.record.entries.empty(); };
  if (std::ranges::none_of(records_, has_entries)) return {};
  std::set<std::pair<DiskId, HomeKey>> adopted_homes;
  for (const auto& [id, volume] : cluster_.volumes()) {
    if (id == adopting_volume) continue;
    for (const AdoptedHome& home : volume.record().adopted_homes) {
      adopted_homes.emplace(home.disk, home.key);
    }
  }
  std::map<std::string, UnlistedVolume> volumes;
  for (const auto& [node, stored] : records_) {
    if (cluster_.nodes().at(node).record().is_removed) continue;
    for (const UnlistedData& data : stored.record.entries) {
      if (data.is_discarded || adopted_homes.contains({{node, data.disk_index}, data.key})) {
        continue;
      }
      volumes[FormatUnlistedId(data.key)].parts.push_back({node, data});
    }
  }
  return volumes;
}

Task<Result<>> UnlistedService::AdoptVolume(AdoptionRequest request) {
  if (Result<> searched = co_await WaitForDiskSearches(); !searched) co_return searched;
  const Result<VolumeId> id = co_await StoreAdoption(request);
  if (!id) co_return ForwardError(id);
  pending_adoptions_.insert(*id);
  co_return co_await WaitForVolume(
      view_, planner_, *id, "start serving", GetWakeTimeout(environment_),
      [&](const VolumeEntry& volume) { return cluster_.IsServing(volume); });
}

Task<Result<>> UnlistedService::DiscardVolume(std::string unlisted_id, bool is_forced) {
  const VolumeLocks::Guard guard = co_await cluster_.locks().LockAll();
  const Result<UnlistedVolume> volume = FindVolume(unlisted_id);
  if (!volume) co_return ForwardError(volume);
  if (const Result<> replaced = CheckIsReplaced(unlisted_id, *volume); !replaced && !is_forced) {
    co_return MakeError(ErrorCode::kConflict,
                        "the homes of {} may hold the only intact copy of some data, because {}; "
                        "pass --force to erase them anyway",
                        unlisted_id, replaced.error().message);
  }
  std::set<NodeId> nodes;
  for (const UnlistedVolume::Part& part : volume->parts) nodes.insert(part.node);
  for (const NodeId node : nodes) {
    Result<> marked;
    do {
      marked = co_await MarkDiscarded(node, *volume);
    } while (HasError(marked, ErrorCode::kConflict));
    if (!marked) co_return marked;
    CallPeer(environment_.network(), cluster_.nodes().at(node).peer,
             CollectGarbageRequest{volume->parts.front().data.key.volume}, kCallTimeout);
  }
  events_.RecordEvent("unlisted_discarded", unlisted_id, "discarded by request");
  co_return {};
}

// A copy verifies each sector that it reads, and a volume with a lost range has no redundancy.
Result<> UnlistedService::CheckIsReplaced(const std::string& unlisted_id,
                                          const UnlistedVolume& remainder) const {
  if (remainder.GetSize() == 0) return {};
  Result<> replaced = MakeError(ErrorCode::kConflict, "no volume has adopted them");
  for (const auto& [id, volume] : cluster_.volumes()) {
    const VolumeRecord& record = volume.record();
    if (record.adopted_unlisted_id != unlisted_id) continue;
    const uint32_t copy_count =
        cluster_.IsServing(volume) ? GetVolumeStatus(view_, volume).redundancy : 0;
    if (remainder.GetSize() > record.adopted_size) {
      replaced = MakeError(ErrorCode::kConflict, "volume {} lacks their last run", record.name);
    } else if (copy_count < record.replica_count) {
      replaced = MakeError(ErrorCode::kConflict, "volume {} has {} of {} copies", record.name,
                           copy_count, record.replica_count);
    } else if (HasNewerHome(remainder, record)) {
      replaced =
          MakeError(ErrorCode::kConflict,
                    "one of them can be newer than the home that volume {} adopted", record.name);
    } else {
      return {};
    }
  }
  return replaced;
}

// A node that has not searched its disks can hold the only intact home of a run, or further runs.
Task<Result<>> UnlistedService::WaitForDiskSearches() {
  std::vector<std::string> names;
  Result<> disk_check;
  const auto request_searches = [&] {
    names.clear();
    disk_check = {};
    bool awaits_boot = false;
    for (auto& [id, node] : cluster_.nodes()) {
      if (node.record().is_removed) continue;
      const UnlistedDataRecord& record = records_[id].record;
      if (record.scanned_generation < restore_generation_) {
        node.observation.is_check_due = true;
        names.push_back(FormatNodeName(id));
      } else if (Result<> checked = CheckDisksSearched(record, node.record(), {id}); !checked) {
        disk_check = std::move(checked);
        // Only a boot repeats the search.
        if (node.is_running()) continue;
        node.observation.is_check_due = awaits_boot = true;
      }
    }
    return names.empty() && !awaits_boot;
  };
  if (!request_searches()) {
    co_await planner_.WaitUntil(request_searches, GetWakeTimeout(environment_));
  }
  if (names.empty()) co_return disk_check;
  co_return MakeError(ErrorCode::kTimeout,
                      "{} must run to search for unlisted data; end any power cap, start a failed "
                      "node or remove it with --destroyed, and repeat the command",
                      fmt::join(names, ", "));
}

Result<UnlistedVolume> UnlistedService::FindVolume(const std::string& unlisted_id) const {
  for (const auto& [id, volume] : cluster_.volumes()) {
    const VolumeRecord& record = volume.record();
    if (record.adopted_unlisted_id == unlisted_id &&
        std::ranges::any_of(record.adopted_homes, &AdoptedHome::is_tentative)) {
      return MakeError(
          ErrorCode::kConflict,
          "volume {} is still verifying the homes of {}; wait until it serves, or delete it",
          record.name, unlisted_id);
    }
  }
  if (auto entry = ListVolumes().extract(unlisted_id)) return std::move(entry.mapped());
  return MakeError(ErrorCode::kNotFound, "no unlisted data has the ID {:?}", unlisted_id);
}

void UnlistedService::ApplyRecord(Stored<UnlistedDataRecord> stored) {
  NodeEntry* const node = cluster_.FindNode(stored.record.id);
  if (node == nullptr || stored.revision <= records_[node->id()].revision) return;
  std::map<uint32_t, uint64_t>& unlisted_bytes = node->observation.unlisted_bytes;
  unlisted_bytes.clear();
  for (const UnlistedData& data : stored.record.entries) {
    if (!data.is_discarded) unlisted_bytes[data.disk_index] += data.run.length;
  }
  records_[node->id()] = std::move(stored);
}

Task<> UnlistedService::RefreshRecord(NodeId node) {
  auto stored = co_await store_.Get<UnlistedDataRecord>(node);
  if (stored) ApplyRecord(*std::move(stored));
  refreshing_nodes_.erase(node);
}

Task<Result<VolumeId>> UnlistedService::StoreAdoption(const AdoptionRequest& request) {
  const VolumeLocks::Guard guard = co_await cluster_.locks().LockAll();
  const Result<UnlistedVolume> source = FindVolume(request.unlisted_id);
  if (!source) co_return ForwardError(source);
  if (source->GetSize() == 0) {
    co_return MakeError(ErrorCode::kConflict, "{} has only log records, and no home to adopt",
                        request.unlisted_id);
  }
  if (source->CountMissingBytes() > 0 && !request.should_accept_gaps) {
    co_return MakeError(ErrorCode::kConflict,
                        "{} of {} have no home; start the nodes that hold them, or pass "
                        "--accept-gaps to let reads of those ranges fail",
                        FormatSize(source->CountMissingBytes()), request.unlisted_id);
  }
  for (const auto& [node, home] : source->SelectNewestHomes()) {
    if (!IsLeaving(cluster_.nodes().at(node).record(), home.disk_index)) continue;
    co_return MakeError(ErrorCode::kConflict,
                        "a home of {} is on disk {} of {}; cancel its drain first",
                        request.unlisted_id, home.disk_index, FormatNodeName(node));
  }
  co_return co_await creator_.CreateAdoptedRecord(request.name, *source);
}

// The volume gets a manager once its record lists no adopted home. Its deletion ends the task.
Task<> UnlistedService::CompleteAdoption(VolumeId id) {
  co_await SelectIntactHomes(id);
  for (;; co_await environment_.clock().SleepFor(kRetryDelay)) {
    if (!co_await TryRelabelHomes(id)) continue;
    const VolumeLocks::Guard guard = co_await cluster_.locks().LockVolume(id);
    const VolumeEntry* const volume = cluster_.FindVolume(id);
    if (volume == nullptr) co_return;
    VolumeRecord record = volume->record();
    record.adopted_homes.clear();
    const auto revision = co_await store_.Write({.puts = {MakePut(id, record)}});
    if (revision) co_return cluster_.ApplyVolumeRecord({std::move(record), *revision});
  }
}

Task<> UnlistedService::SelectIntactHomes(VolumeId id) {
  const VolumeEntry* volume = cluster_.FindVolume(id);
  if (volume == nullptr ||
      std::ranges::none_of(volume->record().adopted_homes, &AdoptedHome::is_tentative)) {
    co_return;
  }
  UnlistedVolume source = ListVolumes(id)[volume->record().adopted_unlisted_id];
  std::erase_if(source.parts, [&](const UnlistedVolume::Part& part) {
    return IsDestroyed(cluster_.nodes().at(part.node).record(), part.data.disk_index);
  });
  AdoptionVerifier verifier(environment_, cluster_);
  for (size_t index = 0; index < volume->record().runs.size(); ++index) {
    const ByteRange run = volume->record().runs[index].range;
    if (run.end() <= volume->record().adopted_size) {
      verifier.AddRun(index, source.ListCandidateHomes(run));
    }
  }
  for (; volume != nullptr; volume = cluster_.FindVolume(id)) {
    VolumeReport& report = volume->observation.report.GetMutable();
    report.needed_nodes = verifier.ListNeededNodes();
    report.blocked_reason = "the verification of its unlisted homes";
    cluster_.MarkVolumeChanged(id);
    if (verifier.is_complete()) {
      const Result<> stored = co_await StoreSelectedHomes(id, verifier.selected_homes());
      if (stored) co_return;
      spdlog::warn("cannot store the adopted homes of volume {}: {}", id, stored.error().message);
    }
    co_await environment_.clock().SleepFor(kRetryDelay);
  }
}

// The volume has had no manager, so the leader is still the only writer of its state.
Task<Result<>> UnlistedService::StoreSelectedHomes(VolumeId id,
                                                   std::map<size_t, UnlistedVolume::Part> homes) {
  const VolumeLocks::Guard guard = co_await cluster_.locks().LockVolume(id);
  auto state = co_await store_.Get<VolumeState>(id);
  if (!state) co_return ForwardError(state);
  const Result<VolumeEntry*> volume = FindVolumeById(cluster_, id);
  if (!volume) co_return ForwardError(volume);
  VolumeRecord record = (*volume)->record();
  SpaceAllocator::Reservation reservation(planner_.space());
  const RunPlacer place_runs = reservation.GetRunPlacer();
  for (const auto& [run_index, home] : homes) {
    Result<> replaced =
        ReplaceAdoptedHome(run_index, home, place_runs, cluster_.domains(), record, state->record);
    if (!replaced) co_return replaced;
  }
  for (AdoptedHome& home : record.adopted_homes) home.is_tentative = false;
  const auto revision =
      co_await store_.Write({.puts = {MakePut(id, record), MakePut(id, state->record)}});
  if (!revision) co_return ForwardError(revision);
  cluster_.ApplyVolumeRecord({std::move(record), *revision});
  co_return co_await cluster_.RefreshVolumeState(id);
}

// Returns true once no node lists one of the homes under its old key.
Task<bool> UnlistedService::TryRelabelHomes(VolumeId id) {
  const VolumeEntry* const volume = cluster_.FindVolume(id);
  if (volume == nullptr) co_return true;
  std::set<NodeId> awaited_nodes;
  std::vector<PendingCall<EmptyResponse>> calls;
  for (const AdoptedHome& home : volume->record().adopted_homes) {
    const NodeEntry& node = cluster_.nodes().at(home.disk.node);
    const auto is_home = [&](const UnlistedData& data) {
      return data.disk_index == home.disk.index && data.key == home.key;
    };
    if (node.record().is_removed ||
        std::ranges::none_of(records_[node.id()].record.entries, is_home)) {
      continue;
    }
    awaited_nodes.insert(node.id());
    volume->observation.report.GetMutable().blocked_reason =
        "an adopted home on " + FormatNodeName(node.id());
    if (!node.is_running()) continue;
    const RelabelHomeRequest request{
        home.disk, home.key, {id, volume->record().nonce, home.new_id}, kAdoptedWatermark};
    calls.push_back(CallPeer(environment_.network(), node.peer, request, kCallTimeout));
  }
  volume->observation.report.GetMutable().needed_nodes.assign(awaited_nodes.begin(),
                                                              awaited_nodes.end());
  cluster_.MarkVolumeChanged(id);
  for (const PendingCall<EmptyResponse>& call : calls) std::ignore = co_await call;
  const bool is_complete = awaited_nodes.empty();
  co_return is_complete;
}

// Fails with kConflict if the record has changed.
Task<Result<>> UnlistedService::MarkDiscarded(NodeId node, const UnlistedVolume& volume) {
  auto stored = co_await store_.Get<UnlistedDataRecord>(node);
  if (!stored) co_return ForwardError(stored);
  for (UnlistedData& data : stored->record.entries) {
    data.is_discarded |= std::ranges::any_of(volume.parts, [&](const UnlistedVolume::Part& part) {
      return part.node == node && part.data == data;
    });
  }
  const Result<Revision> revision = co_await store_.Commit(
      {.comparisons = {{MakeKey<UnlistedDataRecord>(node), stored->revision}},
       .puts = {MakePut(node, stored->record)}});
  if (!revision) co_return ForwardError(revision);
  ApplyRecord({std::move(stored->record), *revision});
  co_return {};
}

}  // namespace spindown
