#include "controller/volumes/reservation_service.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "metadata/copy_rule.h"
#include "policy/placement/repair_reserve.h"

namespace spindown {
namespace {

constexpr Duration kRetryInterval = 2s;  // Model time.

bool HasRequests(const VolumeEntry& volume) {
  const VolumeReport& report = volume.observation.report;
  return !report.space_requests.empty() && report.epoch == volume.epoch.epoch &&
         report.record_revision == volume.record_revision && volume.record().chunk_size != 0;
}

uint64_t SubtractToZero(uint64_t size, uint64_t other) { return size - std::min(size, other); }

}  // namespace

void ReservationService::ApplyPlan() {
  VolumeIdSet ids = std::exchange(changes_, {});
  if (const TimePoint now = environment_.model_clock().GetTime(); now >= retry_time_) {
    retry_time_ = now + kRetryInterval;
    for (const VolumeId id : std::exchange(unanswered_ids_, {})) ids.insert(id);
  }
  bool has_spare_size = false;
  for (const VolumeId id : ids) {
    const VolumeEntry* const volume = cluster_.FindVolume(id);
    if (volume == nullptr || volume->record().full_runs.empty()) {
      full_volume_ids_.erase(id);
    } else {
      full_volume_ids_.insert(id);
    }
    if (volume == nullptr || !HasRequests(*volume)) continue;
    if (!std::exchange(has_spare_size, true)) spare_size_ = ComputeSpareSize();
    unanswered_ids_.insert(id);
    // This estimate omits the homes that are leaving a disk, but needs no lock.
    const auto get_placed_size = [&](DiskId disk) {
      return cluster_.nodes().at(disk.node).occupancy.at(disk.index).placed_bytes;
    };
    if (BuildAnswer(*volume, get_placed_size).has_change && active_ids_.insert(id).second) {
      tasks_.Spawn(AnswerRequests(id));
    }
  }
}

uint64_t ReservationService::ComputeSpareSize() const {
  uint64_t capacity = 0;
  uint64_t used_size = uncommitted_size_ +
                       ComputeRepairReserve(environment_.config().policy, cluster_.observation());
  for (const auto& [id, node] : cluster_.nodes()) {
    for (uint32_t index = 0; index < node.occupancy.size(); ++index) {
      used_size += node.occupancy[index].placed_bytes;
      if (IsLeaving(node.record(), index) || IsLogDevice(node.record(), index)) continue;
      capacity += node.record().home_capacity;
      used_size += node.observation.GetUnlistedBytes(index);
    }
  }
  return SubtractToZero(capacity, used_size);
}

std::vector<DiskId> ReservationService::ListAffectedDisks(const VolumeEntry& volume,
                                                          uint32_t run_index) const {
  std::vector<DiskId> disks = volume.record().runs[run_index].disks;
  if (const PackedVector<RunState>& runs = volume.observation.state.runs; run_index < runs.size()) {
    for (const HomeRecord& home : runs[run_index].homes) {
      if (home.HasData() && std::ranges::count(disks, home.disk) == 0) disks.push_back(home.disk);
    }
  }
  std::erase_if(disks, [&](DiskId disk) {
    return IsDestroyed(cluster_.nodes().at(disk.node).record(), disk.index);
  });
  return disks;
}

ReservationService::Answer ReservationService::BuildAnswer(
    const VolumeEntry& volume, absl::FunctionRef<uint64_t(DiskId)> get_used_size) const {
  const VolumeRecord& record = volume.record();
  std::vector<SpaceRequest> requests = volume.observation.report->space_requests;
  std::erase_if(requests, [&](const SpaceRequest& request) {
    return request.run_index >= record.runs.size();
  });
  // A waiting write gets the last space before the spare chunks of other runs do.
  std::ranges::stable_partition(requests, [&](const SpaceRequest& request) {
    return request.min_size > record.runs[request.run_index].GetReservedSize();
  });
  Answer answer;
  std::map<DiskId, uint64_t> added_sizes;
  for (const SpaceRequest& request : requests) {
    const RunPlacement& run = record.runs[request.run_index];
    const uint64_t reserved_size = run.GetReservedSize();
    const uint64_t size = std::min(request.size, run.range.length);
    if (size <= reserved_size) {
      answer.reserved_sizes[request.run_index] = size;
      answer.has_offer = true;
      continue;
    }
    const std::vector<DiskId> disks = ListAffectedDisks(volume, request.run_index);
    // A snapshot store may use the repair reserve, like that of any volume.
    uint64_t free_size =
        run.is_internal() ? UINT64_MAX
                          : SubtractToZero(spare_size_, answer.added_size) / record.replica_count;
    for (const DiskId disk : disks) {
      const NodeEntry& node = cluster_.nodes().at(disk.node);
      const uint64_t used_size =
          get_used_size(disk) + node.observation.GetUnlistedBytes(disk.index) + added_sizes[disk];
      free_size = std::min(free_size, SubtractToZero(node.record().home_capacity, used_size));
    }
    const uint64_t added_size = free_size >= size - reserved_size
                                    ? size - reserved_size
                                    : AlignDown(free_size, record.chunk_size);
    if (added_size == 0 || reserved_size + added_size < request.min_size) {
      answer.full_runs.push_back(request.run_index);
    }
    if (added_size == 0) continue;
    answer.reserved_sizes[request.run_index] = reserved_size + added_size;
    answer.added_size += added_size * record.replica_count;
    for (const DiskId disk : disks) added_sizes[disk] += added_size;
  }
  std::ranges::sort(answer.full_runs);
  answer.has_change = !answer.reserved_sizes.empty() || answer.full_runs != record.full_runs;
  return answer;
}

Task<> ReservationService::AnswerRequests(VolumeId id) {
  // After a failure the volume stays in `unanswered_ids_`.
  std::ignore = co_await StoreAnswer(id);
  active_ids_.erase(id);
}

Task<Result<>> ReservationService::StoreAnswer(VolumeId id) {
  const VolumeLocks::Guard guard = co_await cluster_.locks().LockVolume(id);
  const Result<Stored<EpochRecord>> epoch = co_await store_.Get<EpochRecord>(id);
  if (!epoch) co_return ForwardError(epoch);
  const VolumeEntry* const volume = cluster_.FindVolume(id);
  if (volume == nullptr || !HasRequests(*volume) || volume->epoch.epoch != epoch->record.epoch) {
    co_return {};
  }
  SpaceAllocator::Reservation reservation(planner_.space());
  const Answer answer =
      BuildAnswer(*volume, [&](DiskId disk) { return reservation.GetUsedSize(disk); });
  if (!answer.has_change) co_return {};

  VolumeRecord record = volume->record();
  for (const auto [index, size] : answer.reserved_sizes) {
    record.runs[index].unreserved_size = record.runs[index].range.length - size;
  }
  if (record.full_runs.empty() && !answer.full_runs.empty()) {
    environment_.probes().RecordHit("controller.reservation_refused");
    events_.RecordEvent("volume_space_low", record.name,
                        "its disks have no space, so writes to new chunks can fail");
  }
  record.full_runs = answer.full_runs;
  // The space that the volume returns is free only once the record is stored.
  VolumeRecord maximum = record;
  for (size_t index = 0; RunPlacement& run : maximum.runs) {
    run.unreserved_size =
        std::min(run.unreserved_size, volume->record().runs[index++].unreserved_size);
  }
  reservation.ReserveGrowth(*volume, maximum);
  spare_size_ = SubtractToZero(spare_size_, answer.added_size);
  uncommitted_size_ += answer.added_size;
  const absl::Cleanup end_commit = [&] { uncommitted_size_ -= answer.added_size; };
  // A later manager has made no offer, and may already use the space.
  std::vector<Transaction::Comparison> conditions;
  if (answer.has_offer) conditions.push_back({MakeKey<EpochRecord>(id), epoch->revision});
  const auto written = co_await cluster_.WriteVolumeRecords({std::move(record)}, conditions);
  if (!written) co_return ForwardError(written);
  co_return {};
}

}  // namespace spindown
