#include "manager/state/write_pressure.h"

#include <algorithm>
#include <cmath>

namespace spindown::manager {
namespace {

constexpr uint64_t kCompactionDivisor = 4;
// Of the logged ranges and bytes of the snapshot store: about one batch of preserved units.
constexpr uint64_t kMaxExemptCount = 256;
constexpr uint64_t kMaxExemptSize = kMiB;
// Of the data that the cluster's logs hold in pairs.
constexpr double kLogShare = 0.4;
// The share fraction of a bulk writer is 1 at this mean fill of its logs. Fuller ones relocate.
constexpr double kMaxBulkLogFill = 0.7;
// A smaller backlog would make the passes too short, so the logs are read instead.
constexpr uint64_t kMinPacedBufferSize = 128 * kMiB;
// Pacing starts at this share fraction, and reaches level 1 at kThrottleThreshold.
constexpr double kPacingThreshold = 0.65;
constexpr double kPacingRange = kThrottleThreshold - kPacingThreshold;
constexpr double kTargetPacingLevel = 0.5;
constexpr double kMaxPacingLevel = 0.99;  // Writes get a tenth of the rate of reclaim.
// No writer is slowed down while it would need longer than this to reach kTargetPacingLevel.
constexpr Duration kPacingHorizon = 10min;
constexpr Duration kMaxPacingDelay = 1s;
constexpr double kNearRecordBoundThreshold = 0.7;

}  // namespace

void WritePressure::SetShortOfLogSpace(bool is_short) {
  if (is_short && !is_short_of_log_space_) {
    volume_.reclaim_requested().Notify();
    volume_.host().request_report();
  }
  is_short_of_log_space_ = is_short;
}

WritePressure::Levels WritePressure::GetLevels() const {
  const double fraction = GetShareFraction();
  return {.reclaim = (runs_.backlog().entry_count > 0 ? 1 : 0) +
                     (fraction >= kLazyBacklogThreshold ? 1 : 0) +
                     (GetBacklogFraction() >= kThrottleThreshold ? 1 : 0),
          .relog = HasManyRecords() ? 1 : 0};
}

void WritePressure::NotifyRaisedLevels(Levels previous) {
  const Levels levels = GetLevels();
  if (levels.reclaim > previous.reclaim) volume_.reclaim_requested().Notify();
  if (levels.relog > previous.relog) volume_.relog_requested().Notify();
}

Task<> WritePressure::WatchMapMemory() {
  for (;; co_await volume_.model_clock().SleepFor(5s)) {
    if (runs_.backlog().memory.GetFillFraction() >= kLazyBacklogThreshold) {
      volume_.reclaim_requested().Notify();
    }
  }
}

double WritePressure::GetBacklogFraction(uint64_t exempt_count, uint64_t exempt_size) const {
  const ManagerConfig& config = volume_.config();
  const Backlog& backlog = runs_.backlog();
  const uint64_t count = std::max(backlog.entry_count, streams_.record_count());
  return std::max(
      {backlog.memory.GetFillFraction(),
       static_cast<double>(count - exempt_count) / config.max_map_entry_count,
       static_cast<double>(backlog.data_size - exempt_size) / config.max_offloaded_size});
}

double WritePressure::GetAdmissionFraction() const {
  if (const double fraction = GetBacklogFraction(); fraction < kThrottleThreshold) return fraction;
  uint64_t count = 0;
  uint64_t size = 0;
  for (const Run& run : runs_) {
    if (!run.is_internal()) continue;
    count += run.redirects().entry_count();
    size += run.redirects().data_size();
  }
  return GetBacklogFraction(std::min(count, kMaxExemptCount), std::min(size, kMaxExemptSize));
}

double WritePressure::GetShareSize() const {
  double size = kLogShare * static_cast<double>(volume_.host().cluster.total_log_capacity()) / 2;
  const VolumeDirective& directive = volume_.directive();
  if (directive.is_bulk_writer && directive.log_pairs.size() < kMinWidePairCount) {
    const uint64_t buffer_size = volume_.host().memory.GetBulkBufferSize();
    if (buffer_size >= kMinPacedBufferSize) size = std::min<double>(size, buffer_size);
  }
  return std::clamp<double>(size, 1, volume_.config().max_offloaded_size);
}

double WritePressure::GetShareFraction() const {
  return std::max({GetBacklogFraction(), bulk_log_fill_ / kMaxBulkLogFill,
                   static_cast<double>(runs_.backlog().data_size) / GetShareSize()});
}

double WritePressure::GetCost(uint64_t entry_count, uint64_t data_size) const {
  return (static_cast<double>(entry_count) / volume_.config().max_map_entry_count) +
         (static_cast<double>(data_size) / GetShareSize());
}

// The factor corrects any error of the measured rate, such as that from overwrites. It is flat
// around the target level, because the level drops at the end of each sweep.
Duration WritePressure::GetPacingDelay(uint64_t data_size) const {
  const double level = std::min(GetPacingLevel(), kMaxPacingLevel);
  const std::optional<double> reclaim_rate = reclaim_meter_.GetRate();
  if (level == 0 || !reclaim_rate) return {};
  const double factor = std::sqrt((1 - level) / level);
  const double headroom = std::max(0.0, kTargetPacingLevel - level) * kPacingRange;
  const double rate = (*reclaim_rate * factor) +
                      (headroom / ToSeconds(volume_.host().ToRealDuration(kPacingHorizon)));
  return FromSeconds(std::min(GetCost(1, data_size) / rate, ToSeconds(kMaxPacingDelay)));
}

double WritePressure::GetPacingLevel() const {
  if (!min_share_fraction_) return 0;
  const double growth = GetShareFraction() - std::max(*min_share_fraction_, kPacingThreshold);
  return std::max(0.0, growth / kPacingRange);
}

// A log frees only its oldest records, so it can hold twice the backlog while runs are reclaimed in
// parallel.
void WritePressure::MeasureBulkLogs() {
  bulk_log_fill_ = 0;
  const VolumeDirective& directive = volume_.directive();
  if (!directive.is_bulk_writer || runs_.backlog().data_size < kMiB) return;
  ClusterView& cluster = volume_.host().cluster;
  for (const auto& [first, second] : directive.log_pairs) {
    bulk_log_fill_ += std::max(cluster.GetDisk(first).log_fill_fraction,
                               cluster.GetDisk(second).log_fill_fraction) /
                      static_cast<double>(directive.log_pairs.size());
  }
}

void WritePressure::UpdatePacing(bool can_reclaim) {
  MeasureBulkLogs();
  const double fraction = GetShareFraction();
  if (can_reclaim) {
    min_share_fraction_ = std::min(min_share_fraction_.value_or(fraction), fraction);
  } else {
    min_share_fraction_.reset();
  }
}

bool WritePressure::HasManyRecords() const {
  return streams_.record_count() >= volume_.config().max_map_entry_count / kCompactionDivisor;
}

bool WritePressure::IsNearRecordBound() const {
  return static_cast<double>(streams_.record_count()) >=
         kNearRecordBoundThreshold * volume_.config().max_map_entry_count;
}

}  // namespace spindown::manager
