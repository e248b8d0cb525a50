#include "manager/state/volume.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace spindown::manager {
namespace {

constexpr size_t kMaxDamagedRangeCount = 4096;

}  // namespace

Volume::Volume(HostContext& host_context, VolumeDirective first_directive, ChangeSignal& stopped)
    : host(host_context),
      clock(host.runtime.clock),
      model_clock(host.runtime.model_clock),
      directive(std::move(first_directive)),
      allocation(host.config.disk.extent_size),
      cache_owner(host.cache.AllocateOwnerId()),
      write_buffer(host.memory, reclaim_requested),
      waits(host.request_report),
      stopped_(stopped) {}

Result<> Volume::ValidateRange(ByteRange range, uint64_t max_length) const {
  if (range.length > 0 && range.length <= max_length && range.offset % kSectorSize == 0 &&
      range.length % kSectorSize == 0 && ByteRange{0, size}.Contains(range)) {
    return {};
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "offset={} length={} is empty, unaligned, longer than {} or beyond size={}",
                   range.offset, range.length, max_length, size);
}

void Volume::AppendRuns(std::span<const RunState> stored_runs) {
  for (size_t index = runs.size(); index < record.runs.size(); ++index) {
    const RunPlacement& placement = record.runs[index];
    std::vector<HomeRecord> homes;
    if (index < stored_runs.size()) {
      homes = stored_runs[index].homes;
    } else {
      for (const DiskId disk : placement.disks) homes.push_back({next_home_id++, disk});
    }
    for (const HomeRecord& home : homes) home_disks.insert(home.disk);
    runs.emplace_back(placement.range, backlog, record.is_preallocated)
        .LoadHomes(homes, host.cluster);
    run_lookup_.push_back({placement.range.end(), &runs.back()});
    first_run_size_ = run_lookup_.front().end_offset;
  }
}

size_t Volume::FindRunIndex(uint64_t offset) const {
  // Runs usually have equal sizes.
  const size_t index = offset / first_run_size_;
  if (index == 0 || (index < run_lookup_.size() && run_lookup_[index - 1].end_offset <= offset &&
                     offset < run_lookup_[index].end_offset)) {
    return index;
  }
  const auto entry = std::ranges::upper_bound(run_lookup_, offset, {}, &RunLookupEntry::end_offset);
  SPINDOWN_CHECK(entry != run_lookup_.end());
  return entry - run_lookup_.begin();
}

void Volume::ApplyRecord(const Redirect& entry, TimePoint model_time) {
  FindRun(entry.offset).ApplyRecord(entry, model_time);
  if (!entry.is_zero) allocation.MarkWritten(entry.range());
  if (entry.version > loss_version) lost_ranges.Erase(entry.range());
}

Stream& Volume::AddStream(const StreamRecord& stream_record) {
  Stream& stream = streams.emplace(stream_record.id, Stream{stream_record}).first->second;
  stream.cluster = &host.cluster;
  for (size_t member = 0; member < stream.members.size(); ++member) {
    stream.disks[member] = &host.cluster.GetDisk(stream.members[member].disk);
    stream.verified_boot_ids[member] = stream.members[member].boot_id;
  }
  return stream;
}

Stream* Volume::FindStream(StreamId stream_id) {
  const auto entry = streams.find(stream_id);
  return entry == streams.end() ? nullptr : &entry->second;
}

std::map<StreamId, uint64_t> Volume::ComputeStartIndexes() const {
  std::map<StreamId, uint64_t> start_indexes;
  for (const auto& [stream_id, stream] : streams) {
    const uint64_t first_early_index =
        stream.early_indexes.empty() ? UINT64_MAX : *stream.early_indexes.begin();
    start_indexes[stream_id] =
        std::min({stream.committed_end_index, stream.first_unapplied_index, first_early_index});
  }
  for (const Run& run : runs) {
    for (const LogLocation& pin : run.pins()) {
      uint64_t& start_index = start_indexes.at(pin.stream);
      start_index = std::min(start_index, pin.index);
    }
  }
  return start_indexes;
}

bool Volume::UsesDisk(DiskId disk) const {
  const auto is_in_stream = [&](const auto& entry) {
    return std::ranges::count(entry.second.members, disk, &StreamMember::disk) > 0;
  };
  const auto is_in_pair = [&](const LogPair& pair) { return std::ranges::count(pair, disk) > 0; };
  return home_disks.contains(disk) || std::ranges::any_of(streams, is_in_stream) ||
         std::ranges::any_of(directive.log_pairs, is_in_pair);
}

double Volume::GetBacklogFraction() const {
  return std::max(static_cast<double>(backlog.entry_count) / config().max_map_entry_count,
                  static_cast<double>(backlog.data_size) / config().max_offloaded_size);
}

bool Volume::CanReclaim(const Home& home) const {
  return home.is_readable && !home.IsOutdated() && home.status->AllowsBackgroundIo() &&
         clock.GetTime() >= std::max(home.retry_time, home.status->unreachable_until);
}

bool Volume::CanReclaim(const Run& run) const {
  return std::ranges::all_of(
      run.homes(), [&](const Home& home) { return !run.HasPendingData(home) || CanReclaim(home); });
}

Task<bool> Volume::ReplicateState(const DiskStatus& disk) const {
  if (!host.replicate_volume_state || disk.id.node == host.node) co_return true;
  co_return (co_await host.replicate_volume_state(id(), disk.peer)).has_value();
}

void Volume::HandleDiskError(DiskStatus& disk, const Error& error) {
  switch (error.code) {
    case ErrorCode::kFenced:
      RecordProbe("manager.fenced");
      Stop(error.message);
      break;
    case ErrorCode::kCorrupt:
    case ErrorCode::kNoSpace:
    case ErrorCode::kNotFound:
    case ErrorCode::kOutOfOrder:
    case ErrorCode::kStaleHome:
      break;
    default:
      disk.unreachable_until = clock.GetTime() + DiskStatus::kPenaltyDuration;
  }
}

void Volume::HandleHomeError(Run& run, HomeId home_id, const Error& error,
                             std::span<const ByteRange> read_ranges) {
  Home* const home = run.FindHome(home_id);
  if (home == nullptr) return;
  HandleDiskError(*home->status, error);
  if (!home->is_readable) return;
  if (error.code == ErrorCode::kStaleHome) {
    RecordProbe("manager.stale_home");
    if (home->IsOutdated()) return;
    home->outdated_boot_id = home->status->boot_id;
    home->verified_boot_id = 0;
    if (run.HasVerifiedHome()) InvalidateHome(run, *home);
    conditions_changed.Notify();
    host.request_report();
  } else if (error.code == ErrorCode::kCorrupt &&
             home->damaged_ranges.size() < kMaxDamagedRangeCount) {
    RecordProbe("manager.corrupt_home");
    home->damaged_ranges.insert(home->damaged_ranges.end(), read_ranges.begin(), read_ranges.end());
    reclaim_requested.Notify();
  }
}

void Volume::InvalidateHome(Run& run, Home& home) {
  spdlog::warn("volume {}: home {} on disk {} of {} is lost and must be rebuilt", id(), home.id,
               home.disk.index, FormatNodeName(home.disk.node));
  run.MakeUnreadable(home, model_clock.GetTime());
  conditions_changed.Notify();
}

void Volume::MarkStreamDamaged(Stream& stream) {
  if (std::exchange(stream.is_damaged, true)) return;
  RecordProbe("manager.damaged_stream");
  spdlog::warn("volume {}: a member of stream {} has lost committed records", id(), stream.id);
  conditions_changed.Notify();
}

bool Volume::MarkLost(ByteRange range) {
  if (lost_ranges.ranges().size() >= kMaxLostRangeCount) return false;
  if (std::ranges::any_of(FindRun(range.offset).homes(), &Home::IsOutdated)) return false;
  RecordProbe("manager.range_lost");
  spdlog::error("volume {}: every copy of offset={} length={} is destroyed", id(), range.offset,
                range.length);
  lost_ranges.Insert(range);
  loss_version = committed_version;
  return true;
}

void Volume::Stop(std::string_view reason) {
  if (phase == ManagerPhase::kStopped) return;
  spdlog::info("volume {}: the manager of epoch {} stops: {}", id(), epoch(), reason);
  phase = ManagerPhase::kStopped;
  stopped_.Notify();
}

}  // namespace spindown::manager
