#include "simulator/flow/flow_disk.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "policy/parameters.h"
#include "simulator/flow/flow_parameters.h"

namespace spindown::flow {
namespace {

// A disk with a lower load of appends has idle seconds, in which it scrubs.
constexpr double kMinAppendLoad = 0.01;
// The spread of the service time of a read, as a share of its mean.
constexpr double kServiceTimeSpread = 0.2;
// Each plan replaces one of the four members of a log group, if it finds a log with space.
constexpr uint32_t kMaxReplacementStepCount = 4;

}  // namespace

DiskModel::DiskModel(const Config& config)
    : target_latency_seconds(ToSeconds(config.policy.target_latency)),
      scrub(config.node.scrub_period, 1) {
  const DiskProfile profile = ResolveDiskProfile(config.disk);
  positioning_seconds = ToSeconds(profile.DescribeDevice().access.GetPositioningTime());
  seconds_per_byte = profile.has_mechanics ? 1 / profile.transfer_bytes_per_second : 0;
  spin_up_seconds = ToSeconds(profile.spin_up_time);
  log_capacity = static_cast<double>(profile.log_capacity);
  segment_size = std::min(kMaxLogSegmentSize, log_capacity / kMinLogSegmentCount);
  replacement_fill = kParameters.logs.full_log_share * config.logger.release_fill_fraction;
}

void DiskLoad::AddAppends(double count, double size) {
  is_used = true;
  append_count += std::round(count);
  append_size += std::round(size);
}

// One live record keeps its whole segment in use.
void DiskLoad::AddLiveRecords(const DiskModel& model, double record_count, double size,
                              double start_position, double end_position) {
  live_size += std::ceil(size);
  pinned_size += std::ceil(
      std::min(end_position - start_position, std::max(size, record_count * model.segment_size)));
  live_positions.AddRange(start_position, end_position);
}

void FlowDisk::ApplyView(const NodeView& node) {
  view_ = node.disks.at(id_.index);
  boot_id_ = node.boot_id;
  is_node_draining_ = node.power_state == NodePowerState::kDraining;
  is_node_running_ = is_node_draining_ || node.power_state == NodePowerState::kOn;
}

void FlowDisk::SetDevice(SimulatedDisks* disks) {
  disks_ = disks;
  is_spinning_ = disks != nullptr && spindown::IsSpinning(disks->GetDisk(id_.index).GetState());
}

void FlowDisk::BeginStep(double seconds) {
  step_ = {};
  SetDevice(disks_);
  const double share =
      append_load_ > kMinAppendLoad
          ? std::lerp(kBackgroundShare, kBackgroundShareBesideAppends, append_load_)
          : kBackgroundShare;
  const double ready_seconds = is_spinning_ ? seconds : seconds - model_->spin_up_seconds;
  free_seconds_ = IsAvailable() ? std::max(0.0, ready_seconds) * (1 - read_load_) * share : 0;
  free_append_size_ =
      model_->seconds_per_byte == 0 ? INFINITY : free_seconds_ / model_->seconds_per_byte;
}

void FlowDisk::AddLoad(const DiskLoad& load) {
  step_.is_used |= load.is_used;
  step_.read_count += load.read_count;
  step_.append_count += load.append_count;
  step_.append_size += load.append_size;
  step_.live_size += load.live_size;
  step_.pinned_size += load.pinned_size;
  step_.live_positions.Merge(load.live_positions);
  appended_size_ += load.append_size;
}

void FlowDisk::AddBackgroundWork(double seconds, double access_count) {
  step_.is_used = true;
  step_.background_seconds += seconds;
  step_.background_access_count += access_count;
  free_seconds_ = std::max(0.0, free_seconds_ - seconds);
}

double FlowDisk::GetFreeAppendSize() const {
  const bool awaits_replacement =
      ExceedsReplacementFill() && full_step_count_ <= kMaxReplacementStepCount;
  return awaits_replacement ? 0 : free_append_size_;
}

void FlowDisk::ReserveAppendSize(double size) {
  step_.is_used = true;
  step_.background_append_size += size;
  free_append_size_ = std::max(0.0, free_append_size_ - size);
}

double FlowDisk::GetAffordableShare(double seconds) {
  step_.is_used = true;
  return seconds <= free_seconds_ ? 1 : free_seconds_ / seconds;
}

void FlowDisk::EndStep(double seconds, WallTime now) {
  live_log_size_ = step_.live_size;
  unstalled_read_count_ = is_spinning_ ? step_.read_count : 0;
  const double used_size = std::min(step_.pinned_size, step_.live_positions.SumLengths());
  log_fill_fraction_ = std::clamp(used_size / model_->log_capacity, 0.0, 1.0);
  full_step_count_ = log_fill_fraction_ > model_->replacement_fill ? full_step_count_ + 1 : 0;
  if (disks_ == nullptr || (!step_.is_used && !is_spinning_)) {
    read_load_ = append_load_ = 0;
    return;
  }
  if (step_.is_used) disks_->GetDisk(id_.index).Wake();

  const auto read_count = static_cast<double>(step_.read_count);
  const double read_seconds =
      std::min(seconds, read_count * model_->GetAccessSeconds(kReadAccessCost, kMissSize));
  read_load_ = read_seconds / seconds;
  // A group commit takes every append that has arrived during the previous one.
  const double arrival_count =
      step_.append_count / seconds * model_->GetAccessSeconds(kGroupCommitCost, 0);
  const double commit_load = arrival_count / (arrival_count + std::exp(-arrival_count));
  append_load_ = std::lerp(commit_load, 1,
                           std::min(1.0, step_.append_size * model_->seconds_per_byte / seconds));
  const double background_seconds =
      std::min(seconds - read_seconds, step_.background_seconds + Scrub(seconds, now));
  const double append_seconds = append_load_ * (seconds - read_seconds - background_seconds);
  slow_read_probability_ =
      EstimateSlowReadProbability((read_seconds + background_seconds + append_seconds) / seconds);
  slow_read_count_ += read_count * slow_read_probability_;
  last_window_ = {.read_rate = read_count / seconds,
                  .append_rate = step_.append_count / seconds,
                  .append_byte_rate = step_.append_size / seconds,
                  .background_share = background_seconds / seconds,
                  .stored_size = stored_size_};

  const auto add_load = [&](IoPriority priority, double busy_seconds, double access_count) {
    if (busy_seconds == 0) return;
    disks_->AddLoad(id_.index, priority, FromSeconds(busy_seconds), std::llround(access_count));
  };
  add_load(IoPriority::kClientRead, read_seconds, read_count);
  add_load(IoPriority::kLogAppend, append_seconds,
           step_.append_count / (arrival_count + std::exp(-arrival_count)));
  add_load(IoPriority::kBackground, background_seconds, step_.background_access_count);
}

// A read waits if it finds the disk busy, for an exponential time that grows with the read load.
double FlowDisk::EstimateSlowReadProbability(double busy_fraction) const {
  const double service_seconds = model_->GetAccessSeconds(kReadAccessCost, kMissSize);
  if (service_seconds == 0) return 0;
  const double slack = (model_->target_latency_seconds - service_seconds) / service_seconds;
  const double service_probability = 1 / (1 + std::exp(slack / kServiceTimeSpread));
  const double wait_probability =
      busy_fraction * std::exp(-std::max(0.0, slack) * (1 - read_load_) / kResidualWaitCost);
  return std::lerp(wait_probability, 1, service_probability);
}

// Follows Scrubber::SelectHome and Scrubber::ScrubHome.
double FlowDisk::Scrub(double seconds, WallTime now) {
  const ScrubSchedule& schedule = model_->scrub;
  if (!schedule.is_enabled() || !is_spinning_ || verified_times_.empty()) return 0;
  const bool is_urgent = schedule.IsUrgent(verified_times_.front(), now);
  const bool is_due =
      home_scrubbed_size_ > 0 || schedule.IsDue(verified_times_.front(), now) ||
      now - verified_times_.back() >= schedule.GetTargetAge() / std::ssize(verified_times_);
  if (!is_due || (append_load_ > kMinAppendLoad && !is_urgent)) return 0;

  const bool is_paced = step_.read_count > 0 && !is_urgent;
  const double read_size = ScrubSchedule::kBusyReadSize;
  const double seconds_per_byte = model_->GetAccessSeconds(is_paced ? 1 : 0, read_size) / read_size;
  const double max_seconds = is_paced ? seconds / (1 + ScrubSchedule::kBusyPauseFactor) : seconds;
  const double remaining_size = std::max(
      0.0, (static_cast<double>(stored_size_) / static_cast<double>(verified_times_.size())) -
               home_scrubbed_size_);
  const double available_seconds = std::min(max_seconds, free_seconds_);
  const bool completes_home = remaining_size * seconds_per_byte <= available_seconds;
  const double size = completes_home ? remaining_size : available_seconds / seconds_per_byte;
  scrubbed_size_ += size;
  home_scrubbed_size_ = completes_home ? 0 : home_scrubbed_size_ + size;
  if (completes_home) {
    verified_times_.pop_front();
    verified_times_.push_back(now);
  }
  step_.background_access_count += size / read_size;
  return size * seconds_per_byte;
}

void FlowDisk::AddHome(uint64_t size, WallTime now) {
  stored_size_ += size;
  verified_times_.push_back(now);
}

void FlowDisk::RemoveHome(uint64_t size) {
  stored_size_ -= size;
  verified_times_.pop_front();
}

DiskReport FlowDisk::BuildReport() const {
  DiskReport report = disks_->GetDisk(id_.index).BuildReport();
  const IoStatistics statistics = disks_->GetStatistics(id_.index);
  constexpr size_t kReadIndex = std::to_underlying(IoPriority::kClientRead);
  report.client_read_count = statistics.access_counts[kReadIndex];
  report.slow_client_read_count = static_cast<uint64_t>(slow_read_count_);
  report.client_read_busy_time = statistics.busy_times[kReadIndex];
  report.busy_time = std::reduce(statistics.busy_times.begin(), statistics.busy_times.end());
  report.live_log_bytes = static_cast<uint64_t>(live_log_size_);
  report.log_fill_fraction = log_fill_fraction_;
  if (!verified_times_.empty()) report.verified_time = verified_times_.front();
  return report;
}

}  // namespace spindown::flow
