#include "policy/forecast/read_history.h"

#include <algorithm>

#include "base/codec.h"
#include "base/protobuf.h"

namespace spindown {
namespace {

// The first byte of a saved history. The positional encoding of release 0.1.0 starts with 2.
constexpr char kSavedFormatVersion = 3;
constexpr uint32_t kSteadyMinuteCount = 4;
// Beyond this time, cache hits neither start nor prolong an episode; see journal/cached-reads.md.
constexpr Duration kMaxCachedTime = 20min;
constexpr Duration kReportInterval = 5s;
constexpr Duration kHistoryTimeConstant = 168h;
// A peak above this multiple of the hourly rate ends before a migration could relieve it.
constexpr double kMaxPeakFactor = 2.5;
// The weight of the population's statistics against a volume's own, in wakes.
constexpr double kPriorWakeCount = 8;
// The prior odds that a volume that has never been read is unused, rather than typical.
constexpr double kUnusedOdds = 0.25;
// Assumed for a time of day that has not been observed yet: a start every two days. It is slower
// than the volume's peak, and its later reads raise the allowance of its own window.
constexpr Duration kUnknownStartInterval = 48h;
constexpr double kUnknownStartPeakShare = 0.2;

}  // namespace

void ReadHistory::Observe(const Sample& sample) {
  UpdateAverages(sample);
  idle_time_ = sample.read_count > 0 ? 0s : idle_time_ + sample.elapsed;
  episode_idle_time_ += sample.elapsed;
  if (episode_) {
    episode_->age += sample.elapsed;
    cached_time_ += sample.elapsed;
  }
  if (sample.home_read_count > 0 || sample.stalled_read_count > 0) cached_time_ = {};
  if (episode_ && episode_idle_time_ >= kEpisodeGap) {
    if (!IsSteady()) RecordWake(learned_.bursts);
    episode_.reset();
  }
  const bool has_reads = sample.read_count > 0 && cached_time_ < kMaxCachedTime;
  if (has_reads) RecordReads(sample);
  schedule_.Observe(sample.wall_time, has_reads && IsSteady(), sample.home_read_count);
}

WakeRisk ReadHistory::EstimateBurstRisk(const WakeRisk& prior) const {
  const auto [prior_rate, prior_size] = prior;
  if (prior_rate <= 0) return {};
  const WakeStatistics& own = learned_.bursts;
  if (!has_been_read()) {
    const double typical_likelihood = std::exp(-prior_rate * own.idle_seconds);
    return {prior_rate * typical_likelihood / (typical_likelihood + kUnusedOdds), prior_size};
  }
  const double wake_count = own.wake_count + kPriorWakeCount;
  return {wake_count / (own.idle_seconds + (kPriorWakeCount / prior_rate)),
          (own.early_read_count + (kPriorWakeCount * prior_size)) / wake_count};
}

WakeRisk ReadHistory::EstimateUnscheduledRisk() const {
  if (!schedule_.is_time_known()) {
    return {1 / ToSeconds(kUnknownStartInterval),
            kUnknownStartPeakShare * learned_.peak_read_rate * ToSeconds(spin_up_time_)};
  }
  const WakeStatistics& starts = learned_.unscheduled_starts;
  if (starts.wake_count <= 0) return {};
  return {starts.wake_count / starts.idle_seconds, starts.early_read_count / starts.wake_count};
}

std::string ReadHistory::Save() const {
  return kSavedFormatVersion + EncodeProtobuf(Saved{learned_, schedule_.levels()});
}

void ReadHistory::Restore(const std::string& saved) {
  const Result<Saved> decoded = saved.starts_with(kSavedFormatVersion)
                                    ? DecodeProtobuf<Saved>(saved.substr(1))
                                    : DecodeFromString<Saved>(saved);
  if (!decoded) return;
  is_restored_ = true;
  learned_ = decoded->learned;
  schedule_.RestoreLevels(decoded->levels);
}

bool ReadHistory::IsSteady() const {
  return episode_ && episode_->active_minute_count >= kSteadyMinuteCount;
}

void ReadHistory::UpdateAverages(const Sample& sample) {
  const double decay = GetDecayFactor(sample.elapsed, kHistoryTimeConstant);
  const bool is_idle = !episode_ && !schedule_.GetForecast();
  for (WakeStatistics* statistics : {&learned_.bursts, &learned_.unscheduled_starts}) {
    statistics->idle_seconds =
        (statistics->idle_seconds * decay) + (is_idle ? ToSeconds(sample.elapsed) : 0);
    statistics->wake_count *= decay;
    statistics->early_read_count *= decay;
  }
  read_rate_.AddSample(sample.read_count, sample.elapsed);
  home_read_rate_.AddSample(sample.home_read_count, sample.elapsed);
  hourly_home_read_rate_.AddSample(sample.home_read_count, sample.elapsed);
  learned_.peak_read_rate = std::max(learned_.peak_read_rate * decay, read_rate_.per_second());
  const double sustained_rate =
      std::min(home_read_rate_.per_second(), kMaxPeakFactor * hourly_home_read_rate_.per_second());
  learned_.peak_home_read_rate = std::max(learned_.peak_home_read_rate * decay, sustained_rate);
}

void ReadHistory::RecordReads(const Sample& sample) {
  if (!episode_) {
    episode_ =
        Episode{.start_time = sample.wall_time,
                .was_unexpected = episode_idle_time_ >= kEpisodeGap && !schedule_.GetForecast(),
                .was_time_known = schedule_.is_time_known()};
  }
  learned_.has_been_read = true;
  episode_idle_time_ = {};
  if (episode_->age <= spin_up_time_ + kReportInterval) {
    episode_->early_read_count += sample.read_count;
  }
  if (episode_->age - episode_->last_active_minute < 1min) return;

  episode_->last_active_minute = episode_->age;
  if (++episode_->active_minute_count != kSteadyMinuteCount) return;
  schedule_.MarkBusy(episode_->start_time);
  if (episode_->was_time_known) RecordWake(learned_.unscheduled_starts);
}

void ReadHistory::RecordWake(WakeStatistics& statistics) const {
  if (!episode_->was_unexpected) return;
  statistics.wake_count += 1;
  statistics.early_read_count += static_cast<double>(episode_->early_read_count);
}

}  // namespace spindown
