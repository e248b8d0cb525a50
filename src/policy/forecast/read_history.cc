#include "policy/forecast/read_history.h"

#include <algorithm>

#include "base/codec.h"
#include "base/protobuf.h"
#include "policy/parameters.h"

namespace spindown {
namespace {

// The first byte of a saved history. The positional encoding of release 0.1.0 starts with 2.
constexpr char kSavedFormatVersion = 3;

}  // namespace

void ReadHistory::Observe(const Sample& sample, const SampleInterval& interval) {
  spin_up_time_ = sample.spin_up_time;
  is_cluster_busy_ = sample.is_cluster_busy;
  UpdateAverages(sample, interval);
  idle_time_ = sample.read_count > 0 ? 0s : idle_time_ + sample.elapsed;
  episode_idle_time_ += sample.elapsed;
  if (episode_) {
    episode_->age += sample.elapsed;
    cached_time_ += sample.elapsed;
  }
  if (sample.home_read_count > 0 || sample.stalled_read_count > 0) cached_time_ = {};
  if (episode_ && episode_idle_time_ >= kParameters.history.episode_gap) {
    if (!is_in_use()) {
      RecordWake(learned_.bursts);
      const auto size = static_cast<double>(episode_->early_read_count);
      burst_sizes_.sum += size;
      burst_sizes_.square_sum += size * size;
    } else if (!IsSteady()) {
      RecordStart();
    }
    episode_.reset();
  }
  const bool has_reads =
      sample.read_count > 0 && cached_time_ < kParameters.history.max_cached_time;
  if (has_reads) RecordReads(sample);
  const bool was_time_known = schedule_.is_time_known() || is_restored_;
  schedule_.Observe(sample.wall_time, has_reads && IsSteady(), sample.home_read_count);
  // The starts of the first day are now forecast.
  if (!was_time_known && schedule_.is_time_known()) learned_.unscheduled_starts = {};
}

std::string ReadHistory::Save() const {
  return kSavedFormatVersion +
         EncodeProtobuf(Saved{learned_, schedule_.levels(), usage_.Save(), allowance_});
}

void ReadHistory::Restore(const std::string& saved) {
  // The positional encoding accepts no missing field.
  struct PositionalSaved {
    Learned learned;
    WeeklySchedule::Levels levels{};
  };
  Saved decoded;
  if (saved.starts_with(kSavedFormatVersion)) {
    const Result<Saved> current = DecodeProtobuf<Saved>(saved.substr(1));
    if (!current) return;
    decoded = *current;
  } else {
    const Result<PositionalSaved> positional = DecodeFromString<PositionalSaved>(saved);
    if (!positional) return;
    decoded = {positional->learned, positional->levels};
  }
  is_restored_ = true;
  learned_ = decoded.learned;
  allowance_ = decoded.allowance;
  schedule_.RestoreLevels(decoded.levels);
  usage_.Restore(decoded.usage);
}

bool ReadHistory::IsAlmostSteady() const {
  return episode_ && episode_idle_time_ < 2min &&
         episode_->active_minute_count + 1 >= kParameters.history.steady_minute_count;
}

bool ReadHistory::IsSteady() const {
  return episode_ && episode_->active_minute_count >= kParameters.history.steady_minute_count;
}

void ReadHistory::UpdateAverages(const Sample& sample, const SampleInterval& interval) {
  const double decay = interval.GetDecay(kParameters.history.history_time_constant).factor;
  const bool is_idle = !episode_ && !schedule_.GetForecast();
  for (WakeStatistics* statistics :
       {&learned_.bursts, &learned_.unscheduled_starts, &busy_time_starts_}) {
    statistics->idle_seconds *= decay;
    if (is_idle && (statistics == &learned_.bursts || statistics == &unscheduled_starts())) {
      statistics->idle_seconds += ToSeconds(sample.elapsed);
    }
    statistics->wake_count *= decay;
    statistics->early_read_count *= decay;
  }
  allowance_.Decay(decay, ToSeconds(sample.elapsed));
  allowance_.AddReads(sample.read_count, sample.slow_read_count, sample.stalled_read_count);
  burst_sizes_.sum *= decay;
  burst_sizes_.square_sum *= decay;
  read_rate_.AddSample(sample.read_count, interval);
  home_read_rate_.AddSample(sample.home_read_count, interval);
  hourly_home_read_rate_.AddSample(sample.home_read_count, interval);
  learned_.peak_read_rate = std::max(learned_.peak_read_rate * decay, read_rate_.per_second());
  const double sustained_rate =
      std::min(home_read_rate_.per_second(),
               kParameters.history.max_peak_factor * hourly_home_read_rate_.per_second());
  learned_.peak_home_read_rate = std::max(learned_.peak_home_read_rate * decay, sustained_rate);
}

void ReadHistory::RecordReads(const Sample& sample) {
  if (!episode_) {
    episode_ = Episode{.start_time = sample.wall_time,
                       .was_unexpected = episode_idle_time_ >= kParameters.history.episode_gap &&
                                         !schedule_.GetForecast()};
  }
  learned_.has_been_read = true;
  episode_idle_time_ = {};
  if (episode_->age <= spin_up_time_ + kParameters.history.report_interval) {
    episode_->early_read_count += sample.read_count;
  }
  if (episode_->age - episode_->last_active_minute < 1min) return;

  episode_->last_active_minute = episode_->age;
  if (++episode_->active_minute_count != kParameters.history.steady_minute_count) return;
  schedule_.MarkBusy(episode_->start_time);
  RecordStart();
}

void ReadHistory::RecordStart() {
  if (episode_->early_read_count < kParameters.history.min_start_read_count) return;
  RecordWake(is_cluster_busy_ ? busy_time_starts_ : learned_.unscheduled_starts);
}

void ReadHistory::RecordWake(WakeStatistics& statistics) const {
  if (!episode_->was_unexpected) return;
  statistics.wake_count += 1;
  statistics.early_read_count += static_cast<double>(episode_->early_read_count);
}

}  // namespace spindown
