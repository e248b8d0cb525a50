#include "device/disk_profile.h"

#include <algorithm>
#include <array>
#include <string_view>
#include <utility>

#include "base/check.h"
#include "device/disk_layout.h"
#include "device/disk_watts.h"

namespace spindown {
namespace {

constexpr uint64_t kGigabyte = 1'000'000'000;
constexpr uint64_t kRegionAlignment = 4 * kKiB;
constexpr uint64_t kMinLogCapacity = 64 * kKiB;
constexpr uint64_t kDefaultLogPercent = 5;
constexpr double kMinRotationRpm = 1000;
constexpr double kMinTransferMibPerSecond = 1;
constexpr double kSlotOffWatts = 0.1;
constexpr uint64_t kFlashCapacity = 1000 * kGigabyte;
constexpr uint64_t kFlashSizeInLogs = 24;
constexpr double kFlashActiveWatts = 5;
constexpr double kFlashIdleWatts = 2;

struct NamedProfile {
  std::string_view name;
  uint64_t capacity_gb;
  double rotation_rpm;
  double track_seek_ms;
  double full_seek_ms;
  double transfer_mib_per_second;
  double active_watts;
  double idle_watts;
  double standby_watts;
  double spin_up_watts;
  double spin_up_seconds;
  double spin_down_seconds;
  double slot_power_on_seconds;
};

constexpr std::array<NamedProfile, 4> kNamedProfiles = {{
    {"sas-10k", 900, 10000, 0.5, 8.0, 160, 8.7, 4.6, 2.0, 13, 10, 3, 20},
    {"sas-15k", 900, 15000, 0.3, 7.0, 160, 16, 12, 2.6, 14, 10, 3, 20},
    {"nearline-7200", 2000, 7200, 0.6, 17.0, 140, 9.6, 5.7, 1.15, 29, 10, 3, 20},
    {"passthrough", 900, 0, 0, 0, 0, 8.7, 4.6, 2.0, 13, 0, 0, 0},
}};

double SelectValue(double configured, double profile_value) {
  return configured < 0 ? profile_value : configured;
}

}  // namespace

double DiskProfile::GetWatts(DiskState state, bool is_slot_off) const {
  return GetDiskWatts({active_watts, idle_watts, standby_watts, spin_up_watts, {}, {}, slot}, state,
                      is_slot_off);
}

DeviceInfo DiskProfile::DescribeDevice() const {
  return {.capacity = capacity,
          .access = {rotation_time, track_seek_time, full_seek_time, transfer_bytes_per_second},
          .power = {active_watts, idle_watts, standby_watts, spin_up_watts, spin_up_time,
                    spin_down_time, slot},
          .dedicated_log_size = is_log_device ? log_capacity : 0};
}

DiskProfile MakeLogDeviceProfile(uint64_t capacity) {
  capacity = AlignDown(capacity, kRegionAlignment);
  SPINDOWN_CHECK(capacity >= kLogDeviceHomeSize + kMinLogCapacity);
  return {.capacity = capacity,
          .log_capacity = capacity - kLogDeviceHomeSize,
          .is_log_device = true,
          .has_mechanics = false,
          .transfer_bytes_per_second = kGigabyte,
          .flash_access_time = 100us,
          .active_watts = kFlashActiveWatts,
          .idle_watts = kFlashIdleWatts,
          .standby_watts = kFlashIdleWatts,
          .spin_up_watts = kFlashIdleWatts};
}

DiskProfile ResolveDeviceProfile(const Config& config, uint32_t index) {
  const DiskProfile disk = ResolveDiskProfile(config.disk);
  if (index < config.node.disk_count) return disk;
  // The device shrinks with the logs of a scaled-down server.
  return MakeLogDeviceProfile(
      std::min(kFlashCapacity, kLogDeviceHomeSize + (kFlashSizeInLogs * disk.log_capacity)));
}

uint64_t GetHomeRegionSize(const DiskConfig& config) {
  const DiskProfile profile = ResolveDiskProfile(config);
  return DiskLayout(profile.capacity, profile.log_capacity)
      .GetRegion(RegionKind::kHomes, /*has_format2_size=*/false)
      .GetSize();
}

Result<> ValidateDiskConfig(const DiskConfig& config) {
  constexpr ErrorCode kCode = ErrorCode::kInvalidArgument;
  if (SelectValue(config.rotation_rpm, kMinRotationRpm) < kMinRotationRpm) {
    return MakeError(kCode, "disk.rotation_rpm={} is below {}", config.rotation_rpm,
                     kMinRotationRpm);
  }
  if (SelectValue(config.transfer_mib_per_second, kMinTransferMibPerSecond) <
      kMinTransferMibPerSecond) {
    return MakeError(kCode, "disk.transfer_mib_per_second={} is below {}",
                     config.transfer_mib_per_second, kMinTransferMibPerSecond);
  }
  if (config.extent_size % kRegionAlignment != 0) {
    return MakeError(kCode, "disk.extent_size={} is not a multiple of {}", config.extent_size,
                     kRegionAlignment);
  }
  const DiskProfile profile = ResolveDiskProfile(config);
  if (profile.full_seek_time < profile.track_seek_time) {
    return MakeError(kCode, "disk.full_seek_ms={} is below disk.track_seek_ms={}",
                     profile.full_seek_time / 1.0ms, profile.track_seek_time / 1.0ms);
  }
  if (profile.log_capacity < kMinLogCapacity) {
    return MakeError(kCode, "disk.log_capacity={} is below {}", profile.log_capacity,
                     kMinLogCapacity);
  }
  if (profile.log_capacity + (2 * config.extent_size) > profile.capacity) {
    return MakeError(
        kCode, "disk.capacity={} must hold disk.log_capacity={} and twice disk.extent_size={}",
        profile.capacity, profile.log_capacity, config.extent_size);
  }
  return {};
}

DiskProfile ResolveDiskProfile(const DiskConfig& config) {
  const auto* named = std::ranges::find(kNamedProfiles, config.profile, &NamedProfile::name);
  SPINDOWN_CHECK(named != kNamedProfiles.end());
  const uint64_t capacity = config.capacity != 0 ? config.capacity : named->capacity_gb * kGigabyte;
  const uint64_t log_capacity =
      config.log_capacity != 0 ? config.log_capacity : capacity * kDefaultLogPercent / 100;
  DiskProfile profile{
      .capacity = AlignDown(capacity, kRegionAlignment),
      .log_capacity = AlignDown(log_capacity, kRegionAlignment),
      .has_mechanics = named->rotation_rpm > 0,
      .active_watts = SelectValue(config.active_watts, named->active_watts),
      .idle_watts = SelectValue(config.idle_watts, named->idle_watts),
      .standby_watts = SelectValue(config.standby_watts, named->standby_watts),
      .spin_up_watts = SelectValue(config.spin_up_watts, named->spin_up_watts),
      .spin_up_time = FromSeconds(SelectValue(config.spin_up_seconds, named->spin_up_seconds)),
      .spin_down_time =
          FromSeconds(SelectValue(config.spin_down_seconds, named->spin_down_seconds)),
  };
  if (config.has_slot_power_control) {
    profile.slot = {
        SelectValue(config.slot_off_watts, kSlotOffWatts),
        FromSeconds(SelectValue(config.slot_power_on_seconds, named->slot_power_on_seconds))};
  }
  if (!profile.has_mechanics) return profile;
  profile.rotation_time = FromSeconds(60 / SelectValue(config.rotation_rpm, named->rotation_rpm));
  profile.track_seek_time =
      FromSeconds(SelectValue(config.track_seek_ms, named->track_seek_ms) / 1000);
  profile.full_seek_time =
      FromSeconds(SelectValue(config.full_seek_ms, named->full_seek_ms) / 1000);
  profile.transfer_bytes_per_second =
      SelectValue(config.transfer_mib_per_second, named->transfer_mib_per_second) * kMiB;
  return profile;
}

}  // namespace spindown
