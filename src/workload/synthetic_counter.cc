#include "workload/synthetic_counter.h"

#include <utility>

#include "workload/distributions.h"
#include "workload/guest_schedule.h"

namespace spindown {
namespace {

constexpr uint64_t kCounterRandomKey = 500;
constexpr uint64_t kMeanJournalWriteSize = 9 * kSectorSize / 2;

class SyntheticCounter final : public RequestCounter {
 public:
  SyntheticCounter(SyntheticModel model, const SyntheticOptions& options)
      : get_activity_(std::move(model.get_activity)),
        options_(options),
        random_(MakeKeyedRandom({options.seed, kCounterRandomKey})),
        guests_(std::move(model.guests), options),
        activities_(model.volumes.size()) {}

  Result<> CountRequests(Duration end_time, std::span<RequestCounts> counts) override {
    if (time_ % kRateInterval == 0s) DrawActivities();
    const double seconds = ToSeconds(end_time - std::exchange(time_, end_time));
    for (size_t index = 0; index < counts.size(); ++index) {
      counts[index] = DrawCounts(activities_[index], seconds);
    }
    while (guests_.GetNextTime() < end_time) {
      const GuestRequest request = guests_.TakeRequest();
      RequestCounts& volume = counts[request.volume_index];
      ++(request.is_journal_write ? volume.journal_write_count : volume.working_set_read_count);
      if (request.is_journal_write) volume.written_size += kMeanJournalWriteSize;
    }
    return {};
  }

 private:
  void DrawActivities() {
    const Duration calendar_time = options_.calendar_start + time_ + kRateInterval / 2;
    for (uint32_t index = 0; index < activities_.size(); ++index) {
      VolumeActivity& activity = activities_[index] = get_activity_(index, calendar_time);
      const double factor = options_.load_factor * DrawLogNormal(random_, kMinuteRateSigma);
      for (double* rate :
           {&activity.read_rate, &activity.write_rate, &activity.sequential_read_rate,
            &activity.sequential_write_rate, &activity.cold_read_rate}) {
        *rate *= factor;
      }
    }
  }

  RequestCounts DrawCounts(const VolumeActivity& activity, double seconds) {
    const auto draw_count = [&](double rate) { return RoundRandomly(random_, rate * seconds); };
    RequestCounts counts{.working_set_read_count = draw_count(activity.read_rate),
                         .sequential_read_count = draw_count(activity.sequential_read_rate),
                         .cold_read_count = draw_count(activity.cold_read_rate),
                         .working_set_write_count = draw_count(activity.write_rate),
                         .sequential_write_count = draw_count(activity.sequential_write_rate)};
    counts.written_size = counts.GetWriteCount() * kMeanWriteSize;
    for (uint32_t count = draw_count(activity.burst_rate); count > 0;) {
      ++counts.cold_read_count;
      if (random_.DrawBernoulli(1 / kMeanBurstLength)) --count;
    }
    return counts;
  }

  decltype(SyntheticModel::get_activity) get_activity_;
  SyntheticOptions options_;
  Random random_;
  GuestSchedule guests_;
  std::vector<VolumeActivity> activities_;  // Of the current minute, with its variation.
  Duration time_{};
};

}  // namespace

std::unique_ptr<RequestCounter> MakeSyntheticCounter(SyntheticModel model,
                                                     const SyntheticOptions& options) {
  return std::make_unique<SyntheticCounter>(std::move(model), options);
}

}  // namespace spindown
