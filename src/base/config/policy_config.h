#pragma once

#include "base/config/setting_visitor.h"

namespace spindown {

inline constexpr std::initializer_list<std::string_view> kPolicyNames = {
    "always-on", "idle-timeout", "offload", "adaptive"};

struct PolicyConfig {
  std::string name = "adaptive";
  double target_percentile = 99;
  Duration target_latency = 20ms;
  Duration target_window = 15min;
  double max_disk_cycles_per_day = 12;
  Duration reclaim_interval = 150min;
  uint32_t shed_reserve_percent = 30;
  double shed_reserve_start_hour = 0;
  double shed_reserve_end_hour = 24;
  bool targets_each_volume = true;
  bool can_sleep_volumes = true;
  bool can_power_off_servers = true;
  bool uses_forecast = true;
  bool spreads_volumes = true;
  bool consolidates_volumes = true;
  bool separates_archives = true;
  // Shortens the write latency tail. Off because each dedicated disk spins only for its log. Turn
  // it on where the powered servers have empty disks. See journal/log-placement.md.
  bool dedicates_log_disks = false;
  // Wider stripes need less spreading but keep more disks spinning. Raise it where new volumes are
  // busy at once. See journal/power-policy.md.
  uint32_t stripe_width = 1;
  // Above 1, new volumes are thin, so more of them fit. Off because a write can then fail for lack
  // of space. Raise it where volumes stay partly empty. See journal/thin-volumes.md.
  double overcommit_ratio = 1;
  uint32_t partner_count = 4;  // See journal/partners.md.
  bool reserves_repair_space = true;
  bool rebalances_space = true;

  void VisitSettings(SettingVisitor& visitor) {
    visitor.VisitText("policy.name", name, kPolicyNames, "Power policy.");
    visitor.VisitNumber("policy.target_percentile", target_percentile, {50, 100},
                        "Percentage of reads that must complete within policy.target_latency_ms.");
    visitor.VisitDuration("policy.target_latency_ms", target_latency, {1ms, 10min},
                          "Read latency target.");
    visitor.VisitDuration(
        "policy.target_window_seconds", target_window, {15min, 24h},
        "Period over which the read latency target must hold. A longer one lets more disks sleep.");
    visitor.VisitNumber("policy.max_disk_cycles_per_day", max_disk_cycles_per_day, {4, 1e6},
                        "Start/stop budget of a disk under the adaptive policy.");
    visitor.VisitDuration("policy.reclaim_interval_seconds", reclaim_interval, {1s, 168h},
                          "Time between the reclaim turns of a sleeping home with many off-loaded "
                          "writes. A home with few waits five times as long.");
    visitor.VisitCount("policy.shed_reserve_percent", shed_reserve_percent, {0, 50},
                       "Percentage of the powered servers that are kept ready to power off.");
    visitor.VisitNumber("policy.shed_reserve_start_hour", shed_reserve_start_hour, {0, 24},
                        "Hour of the day, in UTC, from which the shed reserve is held.");
    visitor.VisitNumber("policy.shed_reserve_end_hour", shed_reserve_end_hour, {0, 24},
                        "Hour of the day, in UTC, until which the shed reserve is held.");
    visitor.VisitFlag("policy.target_each_volume", targets_each_volume,
                      "Applies the read latency target to each volume, not only to the cluster.");
    visitor.VisitFlag("policy.sleep_volumes", can_sleep_volumes,
                      "Lets the adaptive policy spin down the last home of an idle volume.");
    visitor.VisitFlag("policy.power_off_servers", can_power_off_servers,
                      "Lets the adaptive policy power off servers without a cap.");
    visitor.VisitFlag("policy.use_forecast", uses_forecast,
                      "Lets the adaptive policy wake volumes ahead of their learned schedules.");
    visitor.VisitFlag("policy.spread_volumes", spreads_volumes,
                      "Migrates a busy volume to more disks.");
    visitor.VisitFlag(
        "policy.consolidate_volumes", consolidates_volumes,
        "Lets the adaptive policy migrate volumes that stay awake at night to few servers.");
    visitor.VisitFlag("policy.separate_archives", separates_archives,
                      "Places volumes of class archive on their own servers.");
    visitor.VisitFlag("policy.dedicate_log_disks", dedicates_log_disks,
                      "Logs on disks without homes wherever the core servers have any.");
    visitor.VisitCount("policy.stripe_width", stripe_width, {1, 64},
                       "Disks of one server over which each copy of a new volume is striped.");
    visitor.VisitNumber("policy.overcommit_ratio", overcommit_ratio, {1, 16},
                        "Bound on the size of all volumes, relative to the capacity. Above 1, new "
                        "volumes are thin: they reserve space as they are written.");
    visitor.VisitCount("policy.partner_count", partner_count, {1, 64},
                       "Servers that share the other copies of one server's data, and its repair. "
                       "At most one for each 8 servers of the cluster.");
    visitor.VisitFlag("policy.reserve_repair_space", reserves_repair_space,
                      "From 8 servers, refuses a new or resized volume that would take the space "
                      "for the repair of the largest server.");
    visitor.VisitFlag("policy.rebalance_space", rebalances_space,
                      "Migrates homes into a rack whose free space is otherwise unusable, as after "
                      "its addition to a full cluster.");
  }
};

}  // namespace spindown
