#include "workload/stress_workloads.h"

#include <algorithm>

#include "workload/distributions.h"
#include "workload/office_week.h"

namespace spindown {
namespace {

// Keys of the independent random sequences.
enum RandomKey : uint64_t { kDayKey, kRotationKey, kPollerKey, kBurstKey };

Duration DisplaceSchedule(uint64_t seed, Duration calendar_time) {
  constexpr Duration kWednesday = 48h;
  constexpr Duration kSunday = 144h;
  Random random = MakeKeyedRandom({seed, kDayKey, static_cast<uint64_t>(calendar_time / 24h)});
  const Duration displacement = std::chrono::hours(random.DrawBelow(24));
  const Duration day_start = random.DrawBernoulli(5.0 / 7) ? kWednesday : kSunday;
  return day_start + ((calendar_time + displacement) % 24h);
}

bool HasOfficeLoad(const OfficeVolume& volume) {
  return !volume.is_archive() && !volume.description.is_detached;
}

// Returns the rates of the shares and databases, with those of the quieter half moved to the rest.
std::vector<double> ConcentrateRates(std::span<const OfficeVolume> volumes) {
  std::vector<double> rates;
  for (const OfficeVolume& volume : volumes) {
    if (HasOfficeLoad(volume)) rates.push_back(volume.daytime_rate);
  }
  std::ranges::sort(rates);
  for (size_t index = 0; index < rates.size() / 2; ++index) {
    rates[rates.size() - 1 - index] += std::exchange(rates[index], 0);
  }
  return rates;
}

double GetPollerRate(uint64_t seed, uint32_t volume_index, uint64_t minute) {
  constexpr double kPollerShare = 0.5;
  constexpr double kReadsPerPoll = 3;
  Random random = MakeKeyedRandom({seed, kPollerKey, volume_index});
  if (!random.DrawBernoulli(kPollerShare)) return 0;
  const uint64_t period_minutes = 2 + random.DrawBelow(29);
  return minute % period_minutes == random.DrawBelow(period_minutes) ? kReadsPerPoll / 60 : 0;
}

bool IsInCorrelatedBurst(uint64_t seed, uint32_t volume_index, uint64_t minute) {
  constexpr uint64_t kBurstMinutes = 3;
  constexpr double kMeanIntervalMinutes = 180;
  constexpr double kVolumeShare = 0.5;
  const uint64_t slot = minute / kBurstMinutes;
  Random cluster_random = MakeKeyedRandom({seed, kBurstKey, slot});
  Random volume_random = MakeKeyedRandom({seed, kBurstKey, slot, volume_index});
  return cluster_random.DrawBernoulli(kBurstMinutes / kMeanIntervalMinutes) &&
         volume_random.DrawBernoulli(kVolumeShare);
}

}  // namespace

SyntheticModel MakeShiftingScheduleModel(const SyntheticOptions& options) {
  return MakeOfficeModel(
      options, [seed = options.seed](const OfficeVolume& volume, uint32_t, Duration time) {
        return GetOfficeActivity(volume, volume.is_archive() ? time : DisplaceSchedule(seed, time));
      });
}

SyntheticModel MakeMovingHotSetModel(const SyntheticOptions& options) {
  const std::vector<OfficeVolume> volumes = DrawOfficeVolumes(options);
  std::vector<double> rates = ConcentrateRates(volumes);
  std::ranges::shuffle(rates, MakeKeyedRandom({options.seed, kRotationKey}));
  std::vector<size_t> rate_indexes;
  rate_indexes.reserve(volumes.size());
  for (size_t next_index = 0; const OfficeVolume& volume : volumes) {
    rate_indexes.push_back(HasOfficeLoad(volume) ? next_index++ : 0);
  }
  return MakeOfficeModel(options, [rates, rate_indexes, seed = options.seed](
                                      OfficeVolume volume, uint32_t index, Duration time) {
    if (!volume.is_archive()) {
      Random random = MakeKeyedRandom({seed, kRotationKey, static_cast<uint64_t>(time / 3h)});
      const size_t rotation = random.DrawBelow(rates.size());
      volume.daytime_rate = rates[(rate_indexes[index] + rotation) % rates.size()];
    }
    return GetOfficeActivity(volume, time);
  });
}

SyntheticModel MakeNightPollersModel(const SyntheticOptions& options) {
  return MakeOfficeModel(
      options, [seed = options.seed](const OfficeVolume& volume, uint32_t index, Duration time) {
        constexpr Duration kMondayNoon = 12h;
        VolumeActivity activity = GetOfficeActivity(volume, time);
        if (volume.is_archive()) return activity;
        activity.cold_read_rate = GetPollerRate(seed, index, time / 1min);
        if (IsInCorrelatedBurst(seed, index, time / 1min)) {
          activity.read_rate = GetOfficeActivity(volume, kMondayNoon).read_rate;
        }
        return activity;
      });
}

SyntheticModel MakeNoisyTenantModel(const SyntheticOptions& options) {
  constexpr double kReadRate = 1500;
  constexpr double kWriteRate = 12000;
  const std::vector<OfficeVolume> volumes = DrawOfficeVolumes(options);
  const size_t noisy_index =
      (std::ranges::find_if(volumes, HasOfficeLoad) - volumes.begin()) % volumes.size();
  SyntheticModel model = MakeOfficeModel(
      options, [noisy_index](const OfficeVolume& volume, uint32_t index, Duration time) {
        VolumeActivity activity = GetOfficeActivity(volume, time);
        if (index == noisy_index && time / 1min % 5 == 1) activity.cold_read_rate = kReadRate;
        if (index == noisy_index && time / 1min % 5 == 4) {
          activity.sequential_write_rate = kWriteRate;
        }
        return activity;
      });
  model.volumes[noisy_index].is_noisy = true;
  return model;
}

}  // namespace spindown
