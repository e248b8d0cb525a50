#pragma once

#include "base/config/setting_visitor.h"

namespace spindown {

// Components read the device parameters from ResolveDiskProfile (device/disk_profile.h).
struct DiskConfig {
  static constexpr double kProfileValue = -1;

  std::string profile = "sas-10k";
  uint64_t capacity = 0;
  uint64_t log_capacity = 0;
  uint64_t extent_size = 4 * kMiB;

  double rotation_rpm = kProfileValue;
  double track_seek_ms = kProfileValue;
  double full_seek_ms = kProfileValue;
  double transfer_mib_per_second = kProfileValue;
  double active_watts = kProfileValue;
  double idle_watts = kProfileValue;
  double standby_watts = kProfileValue;
  double spin_up_watts = kProfileValue;
  double spin_up_seconds = kProfileValue;
  double spin_down_seconds = kProfileValue;
  double slot_off_watts = kProfileValue;
  double slot_power_on_seconds = kProfileValue;

  // Saves about ten more points of disk energy (journal/slot-power.md). It is off because most
  // enclosures cannot switch single slots. Turn it on to model one that can.
  bool has_slot_power_control = false;

  uint32_t max_concurrent_spin_ups = 12;
  Duration failure_timeout = 60s;

  void VisitSettings(SettingVisitor& visitor) {
    visitor.VisitText("disk.profile", profile,
                      {"sas-10k", "sas-15k", "nearline-7200", "passthrough"},
                      "Mechanics and power draw of the simulated disks.");
    visitor.VisitSize("disk.capacity", capacity, {0, 1024 * kTiB},
                      "Size of a disk, including its log. 0 selects the capacity of the profile.");
    visitor.VisitSize("disk.log_capacity", log_capacity, {0, 1024 * kTiB},
                      "Size of the log of a disk. 0 selects 5% of disk.capacity.");
    visitor.VisitSize("disk.extent_size", extent_size, {4 * kKiB, kGiB},
                      "Unit of space allocation.");
    VisitProfileOverrides(visitor);
    visitor.VisitFlag("disk.slot_power_control", has_slot_power_control,
                      "The enclosure can power single disks off, and the policy adaptive does so.");
    visitor.VisitCount("disk.max_concurrent_spin_ups", max_concurrent_spin_ups, {1, 64},
                       "Disks of one server that may spin up at the same time.");
    visitor.VisitDuration("disk.failure_timeout_seconds", failure_timeout, {1s, 1h},
                          "Time after which an overdue spin-up or a stalled command fails a disk.");
  }

 private:
  void VisitProfileOverrides(SettingVisitor& visitor) {
    const auto visit = [&](std::string_view key, double& value, double maximum, std::string help) {
      visitor.VisitNumber(key, value, {kProfileValue, maximum},
                          help.append(" -1 selects the value of the profile."));
    };
    visit("disk.rotation_rpm", rotation_rpm, 1e5, "Rotation speed.");
    visit("disk.track_seek_ms", track_seek_ms, 100, "Seek time to an adjacent track.");
    visit("disk.full_seek_ms", full_seek_ms, 100, "Seek time across the whole disk.");
    visit("disk.transfer_mib_per_second", transfer_mib_per_second, 1e4, "Media transfer rate.");
    visit("disk.active_watts", active_watts, 1e3, "Power while serving a request.");
    visit("disk.idle_watts", idle_watts, 1e3, "Power while idle or spinning down.");
    visit("disk.standby_watts", standby_watts, 1e3, "Power in standby.");
    visit("disk.spin_up_watts", spin_up_watts, 1e3, "Power while spinning up.");
    visit("disk.spin_up_seconds", spin_up_seconds, 3600, "Spin-up time.");
    visit("disk.spin_down_seconds", spin_down_seconds, 3600, "Spin-down time.");
    visit("disk.slot_off_watts", slot_off_watts, 1e3, "Power of a slot that is off.");
    visit("disk.slot_power_on_seconds", slot_power_on_seconds, 3600,
          "Spin-up time after the slot was off.");
  }
};

}  // namespace spindown
