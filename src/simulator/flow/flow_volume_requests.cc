// The part of FlowVolume that serves clients.

#include <algorithm>
#include <cmath>
#include <utility>

#include "simulator/flow/flow_parameters.h"
#include "simulator/flow/flow_volume.h"
#include "workload/synthetic_workload.h"

namespace spindown::flow {
namespace {

// Follows manager::ReadPlanner: a spinning home that is not preferred takes the reads that would
// queue on the preferred ones, or all of them if there is none.
double GetReadWeight(const FlowRun& run, const FlowHome& home) {
  if (!home.is_readable() || !home.disk->IsSpinning()) return 0;
  if (home.disk->view().is_read_preferred) return 1;
  for (const FlowHome& other : run.homes) {
    if (other.is_readable() && other.disk->IsSpinning() && other.disk->view().is_read_preferred) {
      return home.disk->view().is_kept_spinning ? other.disk->read_load() : 0;
    }
  }
  return 1;
}

FlowHome* FindAvailableHome(FlowRun& run) {
  auto* const home = std::ranges::find_if(run.homes, [](const FlowHome& other) {
    return other.is_readable() && other.disk->IsAvailable();
  });
  return home == run.homes.end() ? nullptr : home;
}

}  // namespace

size_t FlowVolume::FindRunIndex(uint64_t offset) const {
  const auto get_offset = [&](uint32_t index) { return runs_[index].range.offset; };
  return *(std::ranges::upper_bound(client_run_indexes_, offset, {}, get_offset) - 1);
}

template <typename Visitor>
void FlowVolume::DistributeRequests(uint32_t count, Visitor visit) {
  if (count < client_run_indexes_.size()) {
    for (; count > 0; --count) visit(FindRunIndex(random_.DrawBelow(record_.size)), 1);
    return;
  }
  double position = random_.DrawFraction();
  uint32_t visited_count = 0;
  for (const uint32_t index : client_run_indexes_) {
    position += runs_[index].share * count;
    const uint32_t end = std::min(static_cast<uint32_t>(position), count);
    if (end > visited_count) visit(index, end - std::exchange(visited_count, end));
  }
}

// The cache evicts the data of the volume's earlier reads as the node's misses replace it.
uint32_t FlowVolume::EstimateMissCount(const RequestCounts& requests) {
  const double count = requests.working_set_read_count;
  if (count == 0) return requests.cold_read_count;
  const double turnover = context_.hosts[manager_].cache_turnover;
  cached_read_count_ *= std::exp(std::exchange(cache_turnover_, turnover) - turnover);
  const double start_miss_share =
      locality_.GetNewPartProbability(cached_read_count_ + (count / 2), kCachedPartsPerRange);
  cached_read_count_ += count;
  const double miss_share = std::lerp(start_miss_share, kRunMissShare, kSequentialShare);
  return requests.cold_read_count + RoundRandomly(random_, count * miss_share);
}

ReadOutcomes FlowVolume::ServeReads(const RequestCounts& requests, uint32_t max_queue_depth,
                                    LoadTally& tally) {
  const bool was_stalled = !awaited_disks_.empty();
  awaited_disks_.clear();
  const uint32_t read_count = requests.GetReadCount();
  if (read_count == 0 && !was_stalled) return {};

  ReadOutcomes outcomes;
  const auto read_run = [&](size_t index, uint32_t count) {
    ReadRun(index, count, outcomes, tally);
  };
  for (size_t index = 0; was_stalled && index < runs_.size(); ++index) {
    if (runs_[index].waiting_read_count > 0) read_run(index, 0);
  }
  uint32_t miss_count = EstimateMissCount(requests);
  DistributeRequests(miss_count, read_run);
  if (const uint32_t count = requests.sequential_read_count; count > 0) {
    scan_offset_ = (scan_offset_ + (count * kMeanReadSize)) % record_.size;
    const uint32_t scan_miss_count = RoundRandomly(random_, count * kScanMissShare);
    if (scan_miss_count > 0) read_run(FindRunIndex(scan_offset_), scan_miss_count);
    miss_count += scan_miss_count;
  }
  tally.GetMissCount(manager_) += miss_count;

  // The manager sees only the stalled reads that the client has in flight. The client's later reads
  // wait for them.
  if (!was_stalled) stalled_request_count_ = 0;
  const uint32_t sent_count =
      std::min(outcomes.stalled_count, max_queue_depth - stalled_request_count_);
  stalled_request_count_ += sent_count;
  VolumeCounters& counters = report_.counters;
  counters.read_count += read_count;
  counters.home_read_count += miss_count;
  counters.slow_read_count += outcomes.slow_count + sent_count;
  counters.stalled_read_count += sent_count;
  if (stalled_request_count_ == max_queue_depth && !awaited_disks_.empty()) {
    return {.stalled_count = read_count};
  }
  outcomes.fast_count = read_count - outcomes.slow_count - outcomes.stalled_count;
  return outcomes;
}

void FlowVolume::ReadRun(size_t run_index, uint32_t count, ReadOutcomes& outcomes,
                         LoadTally& tally) {
  FlowRun& run = runs_[run_index];
  if (run_index >= report_.run_read_counts.size()) report_.run_read_counts.resize(run_index + 1);
  report_.run_read_counts[run_index] += count;
  double total_weight = 0;
  uint32_t source_count = 0;
  for (const FlowHome& home : run.homes) {
    const double weight = GetReadWeight(run, home);
    total_weight += weight;
    source_count += weight > 0 ? 1 : 0;
  }
  if (source_count == 0) {
    outcomes.stalled_count += count;
    run.waiting_read_count += count;
    FlowHome* const home = FindAvailableHome(run);
    if (home != nullptr) {
      tally.GetLoad(*home->disk).AddReads(std::exchange(run.waiting_read_count, 0));
    }
    awaited_disks_.push_back((home != nullptr ? *home : run.homes.front()).disk);
    return;
  }

  uint32_t remaining_count = count + std::exchange(run.waiting_read_count, 0);
  double slow_count = 0;
  for (const FlowHome& home : run.homes) {
    const double weight = GetReadWeight(run, home);
    if (weight == 0) continue;
    const uint32_t home_count =
        std::min(remaining_count, RoundRandomly(random_, remaining_count * weight / total_weight));
    total_weight -= weight;
    remaining_count -= home_count;
    if (home_count == 0) continue;
    tally.GetLoad(*home.disk).AddReads(home_count);
    // With a choice, a read queues only while the other homes are reading too.
    const double queue_share =
        source_count > 1 ? std::max(home.disk->read_load(), kMinQueueShare) : 1;
    slow_count += home_count * home.disk->slow_read_probability() * queue_share;
  }
  outcomes.slow_count += std::min(count, RoundRandomly(random_, slow_count));
}

void FlowVolume::AddBacklog(FlowRun& run, double working_set_write_count, double size,
                            double range_count) {
  for (FlowHome& home : run.homes) {
    if (!home.is_readable()) continue;
    Backlog& backlog = home.backlog;
    const double new_share =
        working_set_write_count == 0
            ? 1
            : locality_.GetNewPartProbability(
                  (backlog.working_set_write_count + (working_set_write_count / 2)) / run.share,
                  kWrittenPartsPerRange);
    backlog.start_time = std::min(backlog.start_time, context_.step_time);
    backlog.working_set_write_count += working_set_write_count;
    backlog.size += new_share * size;
    backlog.range_count += new_share * range_count;
  }
  unflushed_size_ += size;
}

void FlowVolume::ServeWrites(const RequestCounts& requests, LoadTally& tally) {
  const uint32_t write_count = requests.GetWriteCount();
  if (write_count == 0) return;
  const auto written_size = static_cast<double>(requests.written_size);
  report_.counters.write_count += write_count;
  report_.counters.written_bytes += requests.written_size;
  streams_.Append(write_count, written_size, tally);

  const double mean_size = written_size / write_count;
  const auto unit_size = static_cast<double>(record_.snapshot_unit_size);
  const auto add_units = [&](FlowRun& run, double count) {
    run.pending_unit_count += count;
    preserved_size_ += count * unit_size;
  };
  double units_per_write = 0;
  if (!record_.snapshots.empty() && requests.working_set_write_count > 0) {
    snapshot_write_count_ += requests.working_set_write_count;
    units_per_write =
        (1 - kSequentialShare) * kUnitsPerWriteRun *
        locality_.GetNewPartProbability(snapshot_write_count_, kPreservedPartsPerRange);
  }
  DistributeRequests(requests.working_set_write_count, [&](size_t index, uint32_t count) {
    AddBacklog(runs_[index], count, count * mean_size, count * (1 - kSequentialShare));
    add_units(runs_[index], count * units_per_write);
  });
  const auto write_sequentially = [&](uint64_t offset, uint32_t count) {
    if (count == 0) return;
    FlowRun& run = runs_[FindRunIndex(offset)];
    AddBacklog(run, 0, count * mean_size, count * mean_size / kMiB);
    if (!record_.snapshots.empty()) add_units(run, count * mean_size / unit_size);
  };
  write_sequentially(record_.size / 2, requests.journal_write_count);
  write_sequentially(scan_offset_, requests.sequential_write_count);
}

}  // namespace spindown::flow
