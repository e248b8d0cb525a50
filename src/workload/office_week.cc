#include "workload/office_week.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "workload/distributions.h"
#include "workload/unlabelled_workload.h"

namespace spindown {
namespace {

constexpr double kVolumesPerDisk = 4.0 / 12;
constexpr double kVolumeBytesPerDisk = 4e12 / 12;
constexpr double kPeakRatePerDisk = 150.0 / 12;
// Of the disks that hold one copy. The reference volumes fill the reference disks to 78%.
constexpr double kMaxUtilization = 0.78;
constexpr uint64_t kMinVolumeSize = 2 * kMiB;

constexpr double kDatabaseShare = 0.25;
constexpr double kArchiveShare = 0.2;
constexpr double kSizeSigma = 1;
constexpr double kRateSigma = 1.5;
constexpr double kReadShare = 0.4;

constexpr Duration kDay = 24h;
constexpr Duration kWeek = 7 * kDay;
constexpr Duration kOfficeStart = 8h;
constexpr Duration kOfficeEnd = 18h;
constexpr Duration kRampDuration = 1h;

constexpr double kOffHoursWriterShare = 2.0 / 3;  // Of the shares and databases.
constexpr double kOffHoursWriteLevel = 0.1;
constexpr double kOffHoursReaderShare = 0.1;  // Of all volumes.
constexpr double kOffHoursReadLevel = 0.2;
constexpr double kNightlyJobShare = 0.15;  // Of all volumes.
constexpr Duration kBurstInterval = 6h;
constexpr Duration kArchiveBurstInterval = 3 * kDay;
constexpr std::chrono::minutes kMaxScheduleShift = 45min;

constexpr uint64_t kMaxVolumesPerTenant = 12;
constexpr double kDetachedShare = 0.1;
constexpr double kHourlyReaderShare = 0.5;  // Of the attached volumes.
constexpr Duration kMinJournalInterval = 5s;
constexpr Duration kMaxJournalInterval = 300s;

Duration DrawMinutes(Random& random, std::chrono::minutes minimum, std::chrono::minutes maximum) {
  return minimum + std::chrono::minutes(random.DrawBelow((maximum - minimum).count() + 1));
}

size_t GetRoundedShare(size_t count, double share) { return std::llround(count * share); }

std::vector<OfficeVolume> DrawVolumeKinds(Random& random, size_t volume_count) {
  std::vector<std::string_view> kinds(GetRoundedShare(volume_count, kArchiveShare), "archive");
  kinds.insert(kinds.end(), GetRoundedShare(volume_count, kDatabaseShare), "database");
  kinds.resize(volume_count, "share");
  std::ranges::shuffle(kinds, random);

  std::vector<OfficeVolume> volumes(volume_count);
  for (size_t index = 0; index < volume_count; ++index) {
    volumes[index].description.name = fmt::format("{}-{:04}", kinds[index], index);
    volumes[index].tenant_index = index;
    if (kinds[index] == "archive") volumes[index].description.volume_class = VolumeClass::kArchive;
  }
  return volumes;
}

double ComputeTotalSize(const SyntheticOptions& options) {
  // With an odd node count, the smaller half of the nodes must still hold one copy.
  const double copy_capacity = static_cast<double>(options.home_capacity) * options.disks_per_node *
                               std::floor(options.node_count / 2.0);
  return std::min(kVolumeBytesPerDisk * options.node_count * options.disks_per_node,
                  kMaxUtilization * copy_capacity);
}

void DrawSizes(Random& random, double total_size, std::span<OfficeVolume> volumes) {
  std::vector<double> weights(volumes.size());
  for (double& weight : weights) weight = DrawLogNormal(random, kSizeSigma);
  const double scale = total_size / std::accumulate(weights.begin(), weights.end(), 0.0);
  for (size_t index = 0; index < volumes.size(); ++index) {
    const auto size = static_cast<uint64_t>(weights[index] * scale);
    volumes[index].description.size = std::max(AlignDown(size, kMiB), kMinVolumeSize);
  }
}

void DrawRates(Random& random, double peak_rate, std::span<OfficeVolume> volumes) {
  double total_weight = 0;
  for (OfficeVolume& volume : volumes) {
    volume.daytime_rate = DrawLogNormal(random, kRateSigma);
    if (volume.description.is_detached) volume.daytime_rate = 0;
    if (!volume.is_archive()) total_weight += volume.daytime_rate;
  }
  for (OfficeVolume& volume : volumes) volume.daytime_rate *= peak_rate / total_weight;
}

void DrawSchedules(Random& random, std::span<OfficeVolume> volumes) {
  std::vector<OfficeVolume*> standard;
  for (OfficeVolume& volume : volumes) {
    if (volume.is_archive()) {
      volume.job_start = DrawMinutes(random, 0h, 24h - 1min);
      volume.job_duration = 10min;
    } else {
      volume.schedule_shift = DrawMinutes(random, -kMaxScheduleShift, kMaxScheduleShift);
      if (!volume.description.is_detached) standard.push_back(&volume);
    }
  }

  std::ranges::shuffle(standard, random);
  const size_t writer_count = GetRoundedShare(standard.size(), kOffHoursWriterShare);
  for (OfficeVolume* volume : std::span(standard).first(writer_count)) {
    volume->writes_off_hours = true;
  }

  std::ranges::shuffle(standard, random);
  const size_t reader_count = GetRoundedShare(volumes.size(), kOffHoursReaderShare);
  const size_t job_count = GetRoundedShare(volumes.size(), kNightlyJobShare);
  for (OfficeVolume* volume : std::span(standard).first(reader_count)) {
    volume->reads_off_hours = true;
  }
  for (OfficeVolume* volume : std::span(standard).subspan(reader_count, job_count)) {
    // From 20:00 to 05:00, which keeps a job clear of the shifted ramps.
    volume->job_start = DrawMinutes(random, 20h, 29h) % kDay;
    volume->job_duration = DrawMinutes(random, 20min, 60min);
  }
}

void DrawGuests(Random& random, std::span<OfficeVolume> volumes) {
  std::vector<OfficeVolume*> shuffled;
  for (OfficeVolume& volume : volumes) shuffled.push_back(&volume);
  std::ranges::shuffle(shuffled, random);
  const size_t detached_count = GetRoundedShare(volumes.size(), kDetachedShare);
  const size_t reader_count = GetRoundedShare(volumes.size() - detached_count, kHourlyReaderShare);
  for (size_t index = 0; index < shuffled.size(); ++index) {
    if (index < detached_count) {
      shuffled[index]->description.is_detached = true;
      continue;
    }
    const Duration excess(random.DrawBelow((kMaxJournalInterval - kMinJournalInterval).count()));
    shuffled[index]->guest = {.journal_interval = kMinJournalInterval + excess,
                              .reads_hourly = index < detached_count + reader_count};
  }
}

// A tenant's volumes are consecutive, and so are created together.
void DrawTenants(Random& random, std::span<OfficeVolume> volumes) {
  for (uint32_t tenant_index = 0; !volumes.empty(); ++tenant_index) {
    const size_t count = std::min(1 + random.DrawBelow(kMaxVolumesPerTenant), volumes.size());
    const Duration shift = DrawMinutes(random, -kMaxScheduleShift, kMaxScheduleShift);
    for (OfficeVolume& volume : volumes.first(count)) {
      volume.tenant_index = tenant_index;
      volume.schedule_shift = shift;
    }
    volumes = volumes.subspan(count);
  }
}

// Returns 1 in office hours, 0 in off hours, and a linear transition on the ramps.
double GetOfficeLevel(Duration calendar_time) {
  const Duration time_of_week = (calendar_time + kWeek) % kWeek;
  if (time_of_week >= 5 * kDay) return 0;
  const Duration time_of_day = time_of_week % kDay;
  const Duration distance = std::max(kOfficeStart - time_of_day, time_of_day - kOfficeEnd);
  return std::clamp(1 - (ToSeconds(distance) / ToSeconds(kRampDuration)), 0.0, 1.0);
}

}  // namespace

std::vector<OfficeVolume> DrawOfficeVolumes(const SyntheticOptions& options) {
  Random random(options.seed);
  const size_t disk_count = size_t{options.node_count} * options.disks_per_node;
  const bool has_tenants = options.volumes_per_server > 0;
  const size_t volume_count = has_tenants ? size_t{options.node_count} * options.volumes_per_server
                                          : GetRoundedShare(disk_count, kVolumesPerDisk);
  std::vector<OfficeVolume> volumes = DrawVolumeKinds(random, std::max<size_t>(volume_count, 1));
  if (has_tenants) DrawGuests(random, volumes);
  DrawSizes(random, ComputeTotalSize(options), volumes);
  DrawRates(random, kPeakRatePerDisk * disk_count, volumes);
  DrawSchedules(random, volumes);
  if (has_tenants) DrawTenants(random, volumes);
  return volumes;
}

VolumeActivity GetOfficeActivity(const OfficeVolume& volume, Duration calendar_time) {
  const double read_rate = volume.daytime_rate * kReadShare;
  const double write_rate = volume.daytime_rate - read_rate;
  const bool is_job_running =
      (calendar_time + kWeek - volume.job_start) % kDay < volume.job_duration;
  if (volume.is_archive()) {
    return {.sequential_write_rate = is_job_running ? write_rate : 0,
            .burst_rate = 1 / ToSeconds(kArchiveBurstInterval)};
  }
  const double level = GetOfficeLevel(calendar_time - volume.schedule_shift);
  const double read_level = std::lerp(volume.reads_off_hours ? kOffHoursReadLevel : 0, 1, level);
  const double write_level = std::lerp(volume.writes_off_hours ? kOffHoursWriteLevel : 0, 1, level);
  return {.read_rate = read_rate * read_level,
          .write_rate = write_rate * write_level,
          .sequential_read_rate = is_job_running ? read_rate : 0,
          .burst_rate = 1 / ToSeconds(kBurstInterval)};
}

SyntheticModel MakeOfficeModel(const SyntheticOptions& options,
                               OfficeActivityFunction get_activity) {
  std::vector<OfficeVolume> volumes = DrawOfficeVolumes(options);
  SyntheticModel model;
  for (const OfficeVolume& volume : volumes) {
    model.volumes.push_back(volume.description);
    model.guests.push_back(volume.guest);
  }
  if (options.volumes_per_server > 0) RemoveClassLabels(model.volumes);
  model.get_activity = [volumes = std::move(volumes), get_activity = std::move(get_activity)](
                           uint32_t index, Duration calendar_time) {
    if (volumes[index].description.is_detached) return VolumeActivity();
    return get_activity(volumes[index], index, calendar_time);
  };
  return model;
}

SyntheticModel MakeOfficeWeekModel(const SyntheticOptions& options) {
  return MakeOfficeModel(options, [](const OfficeVolume& volume, uint32_t, Duration calendar_time) {
    return GetOfficeActivity(volume, calendar_time);
  });
}

}  // namespace spindown
