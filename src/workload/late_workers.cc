#include "workload/late_workers.h"

#include <algorithm>
#include <cmath>

#include "workload/distributions.h"
#include "workload/office_week.h"
#include "workload/unlabelled_workload.h"

namespace spindown {
namespace {

// Keys of the independent random sequences.
enum RandomKey : uint64_t { kStartRateKey = 100, kPeriodKey };

constexpr double kMeanStartsPerMinute = 1.0 / (8 * 60);
constexpr double kStartRateSigma = 1;
constexpr uint64_t kMinPeriodMinutes = 5;
constexpr uint64_t kMaxPeriodMinutes = 50;
constexpr double kPeriodLevel = 0.3;  // Of the daytime rates.
constexpr Duration kMondayNoon = 12h;

// Each minute has its own random sequence, so every slice of a week has the same periods.
bool IsInPeriodOfUse(uint64_t seed, uint32_t volume_index, uint64_t minute) {
  Random rate_random = MakeKeyedRandom({seed, kStartRateKey, volume_index});
  const double start_probability =
      -std::expm1(-kMeanStartsPerMinute * DrawLogNormal(rate_random, kStartRateSigma));
  for (uint64_t age_minutes = 0; age_minutes < kMaxPeriodMinutes; ++age_minutes) {
    Random random = MakeKeyedRandom({seed, kPeriodKey, volume_index, minute - age_minutes});
    if (!random.DrawBernoulli(start_probability)) continue;
    const uint64_t period_minutes =
        kMinPeriodMinutes + random.DrawBelow(kMaxPeriodMinutes - kMinPeriodMinutes + 1);
    if (age_minutes < period_minutes) return true;
  }
  return false;
}

}  // namespace

SyntheticModel MakeLateWorkersModel(const SyntheticOptions& options) {
  SyntheticModel model = MakeOfficeModel(
      options, [seed = options.seed](OfficeVolume volume, uint32_t index, Duration time) {
        volume.reads_off_hours = false;
        VolumeActivity activity = GetOfficeActivity(volume, time);
        if (volume.is_archive() || !IsInPeriodOfUse(seed, index, time / 1min)) return activity;
        const VolumeActivity daytime = GetOfficeActivity(volume, kMondayNoon);
        activity.read_rate = std::max(activity.read_rate, kPeriodLevel * daytime.read_rate);
        activity.write_rate = std::max(activity.write_rate, kPeriodLevel * daytime.write_rate);
        return activity;
      });
  RemoveClassLabels(model.volumes);
  return model;
}

}  // namespace spindown
