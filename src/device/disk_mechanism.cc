#include "device/disk_mechanism.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace spindown {
namespace {

// A disk fails after this many consecutive slices of at least this duration.
constexpr uint32_t kMaxSlowSliceCount = 16;
constexpr Duration kSlowSliceDuration = 500ms;
// The typical part of a client read's latency that is spent outside the disk.
constexpr Duration kReadNetworkTime = 700us;
// Prevents the overflow of a deadline.
constexpr Duration kMaxIdleTimeout = std::chrono::years(10);

}  // namespace

DiskMechanism::AccessAwaiter::AccessAwaiter(DiskMechanism& mechanism,
                                            std::span<const ByteRange> ranges, uint64_t base_offset,
                                            IoPriority priority)
    : is_queued_(mechanism.scheduler_ && std::ranges::any_of(ranges, &ByteRange::length)) {
  if (!is_queued_) return;
  priority = std::min(priority, IoPriority::kBackground);  // A peer can send any value.
  mechanism.usage_.access_counts[std::to_underlying(priority)] += ranges.size();
  request_.arrival_time = mechanism.clock_.GetTime();
  if (priority == IoPriority::kLogAppend) mechanism.last_append_time_ = request_.arrival_time;
  if (priority == IoPriority::kClientRead) {
    request_.deadline = request_.arrival_time + mechanism.enclosure_.config.policy.target_latency -
                        kReadNetworkTime;
  }
  mechanism.scheduler_->Enqueue(request_, ranges, base_offset, priority);
  if (!mechanism.slice_) mechanism.StartSlice();
}

DiskMechanism::DiskMechanism(DiskEnclosure& enclosure, uint32_t index)
    : enclosure_(enclosure), clock_(enclosure.runtime.model_clock), index_(index) {
  if (enclosure.profile.has_mechanics) {
    scheduler_.emplace(enclosure.config.disk, enclosure.runtime.random.DrawFraction());
  }
  SetState(DiskState::kStandby);
  tasks_.Spawn(RunPowerCycles());
}

void DiskMechanism::ApplyDirective(const DiskDirective& directive) {
  idle_timeout_ = directive.idle_timeout;
  if (!idle_timeout_ && report_.state != DiskState::kIdle) Wake(IoPriority::kBackground);
  demand_changed_.NotifyAll();
}

void DiskMechanism::Wake(IoPriority priority) {
  last_use_time_ = clock_.GetTime();
  if (report_.state == DiskState::kIdle) return;
  wake_priority_ = std::min(priority, wake_priority_.value_or(priority));
  demand_changed_.NotifyAll();
}

void DiskMechanism::EndOperation() {
  if (--operation_count_ > 0) return;
  last_use_time_ = clock_.GetTime();
  if (is_waiting_for_operations_) demand_changed_.NotifyAll();
}

void DiskMechanism::CountClientRead(bool is_slow) {
  ++report_.client_read_count;
  if (is_slow) ++report_.slow_client_read_count;
}

void DiskMechanism::InjectFault(const DiskFault& fault) {
  fault_ = fault;
  if (fault.is_failed) Fail("injected fault");
}

void DiskMechanism::Fail(const std::string& reason) {
  if (failure_) return;
  Halt();
  SetState(DiskState::kFailed);
  failure_ = MakeError(ErrorCode::kIoError, "disk {} of node {} has failed: {}", index_,
                       FormatNodeName(enclosure_.node), reason)
                 .error();
  spdlog::error("{}", failure_->message);
  enclosure_.runtime.probes.RecordHit("disk.failed");
}

void DiskMechanism::Halt() {
  if (is_armed()) clock_.Disarm(*this);
  slice_.reset();
}

DiskReport DiskMechanism::BuildReport() const {
  DiskReport report = report_;
  report.state = GetState();
  report.client_read_busy_time = usage_.busy_times[std::to_underlying(IoPriority::kClientRead)];
  return report;
}

DiskUsage DiskMechanism::GetUsage() const {
  DiskUsage usage = usage_;
  usage.state_times[std::to_underlying(report_.state)] += clock_.GetTime() - state_change_time_;
  usage.state_times[std::to_underlying(DiskState::kIdle)] -= report_.busy_time;
  usage.state_times[std::to_underlying(DiskState::kActive)] = report_.busy_time;
  return usage;
}

DiskMeterReading DiskMechanism::ReadMeter() const {
  return {.state = GetState(),
          .watts = enclosure_.profile.GetWatts(GetState()),
          .joules = meter_.GetJoules(clock_.GetTime()),
          .spin_up_count = report_.spin_up_count};
}

void DiskMechanism::SetState(DiskState state) {
  if (failure_) return;
  const TimePoint now = clock_.GetTime();
  usage_.state_times[std::to_underlying(report_.state)] +=
      now - std::exchange(state_change_time_, now);
  report_.state = state;
  meter_.SetWatts(enclosure_.profile.GetWatts(state), now);
  state_changed_.NotifyAll();
  enclosure_.state_changed.NotifyAll();
}

Task<> DiskMechanism::RunPowerCycles() {
  while (!failure_) {
    while (!wake_priority_) co_await demand_changed_.Wait();
    co_await SpinUp();
    wake_priority_.reset();
    last_use_time_ = clock_.GetTime();
    SetState(DiskState::kIdle);
    co_await WaitForIdleTimeout();
    SetState(DiskState::kSpinningDown);
    co_await clock_.SleepFor(enclosure_.profile.spin_down_time);
    SetState(DiskState::kStandby);
  }
}

Task<> DiskMechanism::SpinUp() {
  SpinUpLimiter::Ticket ticket(enclosure_.spin_up_limiter, *wake_priority_);
  co_await ticket.WaitUntilGranted();
  if (failure_) co_return;
  ++report_.spin_up_count;
  SetState(DiskState::kSpinningUp);
  co_await clock_.SleepFor(enclosure_.profile.spin_up_time);
  if (fault_.is_spin_up_stuck) {
    co_await clock_.SleepFor(enclosure_.config.disk.failure_timeout);
    Fail("its spin-up is overdue by disk.failure_timeout_seconds");
  }
}

Task<> DiskMechanism::WaitForIdleTimeout() {
  while (true) {
    const TimePoint deadline = idle_timeout_
                                   ? last_use_time_ + std::min(*idle_timeout_, kMaxIdleTimeout)
                                   : TimePoint::max();
    const bool has_expired = clock_.GetTime() >= deadline;
    is_waiting_for_operations_ = has_expired && operation_count_ > 0;
    if (has_expired && operation_count_ == 0) co_return;
    co_await clock_.WaitUntil(demand_changed_, has_expired ? TimePoint::max() : deadline);
  }
}

void DiskMechanism::StartSlice() {
  if (is_armed()) clock_.Disarm(*this);
  const TimePoint start_time = scheduler_->GetNextStartTime();
  if (start_time <= clock_.GetTime()) slice_ = scheduler_->PlanSlice(fault_.access_delay);
  clock_.Arm(*this, slice_ ? slice_->end_time : start_time);
}

void DiskMechanism::FinishSlice(const DiskSlice& slice) {
  const DiskProfile& profile = enclosure_.profile;
  const Duration duration = slice.end_time - slice.start_time;
  meter_.AddJoules((profile.active_watts - profile.idle_watts) * ToSeconds(duration));
  report_.busy_time += duration;
  usage_.busy_times[std::to_underlying(slice.priority)] += duration;
  if (slice.completed_request != nullptr) MakeReady(*slice.completed_request);

  slow_slice_count_ = duration >= kSlowSliceDuration ? slow_slice_count_ + 1 : 0;
}

void DiskMechanism::Fire() {
  if (slice_) FinishSlice(*std::exchange(slice_, std::nullopt));
  if (slow_slice_count_ == kMaxSlowSliceCount) {
    Fail(fmt::format("{} consecutive accesses took at least {} ms", kMaxSlowSliceCount,
                     kSlowSliceDuration / 1ms));
  } else if (!scheduler_->empty()) {
    StartSlice();
  }
}

}  // namespace spindown
