#include "workload/busy_tenants.h"

#include <algorithm>

#include "workload/distributions.h"
#include "workload/office_week.h"

namespace spindown {
namespace {

// Keys of the independent random sequences.
enum RandomKey : uint64_t { kTenantKey = 400, kVolumeKey };

constexpr Duration kDay = 24h;
constexpr Duration kMondayNoon = 12h;
constexpr double kTenantRateSigma = 1;
constexpr double kOvertimeShare = 1.0 / 3;  // Of the tenants.
constexpr double kOvertimeLevel = 0.5;      // Of the daytime rates.
constexpr double kBackupShare = 0.3;        // Of the tenants.
constexpr double kBackupReadRate = 20;
constexpr double kScanShare = 0.2;  // Of the volumes.
constexpr double kScanReadRate = 5;

struct DailyPeriod {
  Duration start{};  // From midnight; less than two days.
  Duration duration{};

  bool Contains(Duration calendar_time) const {
    return (calendar_time + (2 * kDay) - start) % kDay < duration;
  }
};

struct BusyVolume {
  double rate_factor = 1;
  DailyPeriod overtime;
  DailyPeriod backup;
  DailyPeriod scan;
};

Duration DrawDuration(Random& random, Duration minimum, Duration maximum) {
  return minimum + Duration(random.DrawBelow((maximum - minimum).count()));
}

BusyVolume DrawBusyVolume(uint64_t seed, const OfficeVolume& volume, uint32_t volume_index) {
  Random tenant_random = MakeKeyedRandom({seed, kTenantKey, volume.tenant_index});
  Random volume_random = MakeKeyedRandom({seed, kVolumeKey, volume_index});
  BusyVolume busy{.rate_factor = DrawLogNormal(tenant_random, kTenantRateSigma)};
  if (tenant_random.DrawBernoulli(kOvertimeShare)) {
    busy.overtime = {18h + volume.schedule_shift, DrawDuration(tenant_random, 2h, 6h)};
  }
  if (tenant_random.DrawBernoulli(kBackupShare)) {
    busy.backup = {DrawDuration(tenant_random, 21h, 28h),
                   DrawDuration(volume_random, 15min, 90min)};
  }
  if (volume_random.DrawBernoulli(kScanShare)) {
    busy.scan = {DrawDuration(volume_random, 0h, kDay), DrawDuration(volume_random, 10min, 40min)};
  }
  return busy;
}

// The rate factors keep the sum of the daytime rates.
std::vector<BusyVolume> DrawBusyVolumes(const SyntheticOptions& options) {
  std::vector<BusyVolume> volumes;
  double total_rate = 0;
  double skewed_rate = 0;
  for (const OfficeVolume& volume : DrawOfficeVolumes(options)) {
    volumes.push_back(DrawBusyVolume(options.seed, volume, volumes.size()));
    if (volume.is_archive()) continue;
    total_rate += volume.daytime_rate;
    skewed_rate += volume.daytime_rate * volumes.back().rate_factor;
  }
  for (BusyVolume& volume : volumes) volume.rate_factor *= total_rate / skewed_rate;
  return volumes;
}

}  // namespace

SyntheticModel MakeBusyTenantsModel(const SyntheticOptions& options) {
  return MakeOfficeModel(options, [busy_volumes = DrawBusyVolumes(options)](
                                      OfficeVolume volume, uint32_t index, Duration time) {
    const BusyVolume& busy = busy_volumes[index];
    volume.daytime_rate *= busy.rate_factor;
    VolumeActivity activity = GetOfficeActivity(volume, time);
    if (busy.overtime.Contains(time)) {
      const VolumeActivity daytime = GetOfficeActivity(volume, kMondayNoon);
      activity.read_rate = std::max(activity.read_rate, kOvertimeLevel * daytime.read_rate);
      activity.write_rate = std::max(activity.write_rate, kOvertimeLevel * daytime.write_rate);
    }
    if (busy.backup.Contains(time)) activity.sequential_read_rate += kBackupReadRate;
    if (busy.scan.Contains(time)) activity.cold_read_rate = kScanReadRate;
    return activity;
  });
}

}  // namespace spindown
