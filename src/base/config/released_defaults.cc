#include "base/config/released_defaults.h"

#include <algorithm>
#include <array>
#include <utility>

namespace spindown {
namespace {

using KeyAndValue = std::pair<std::string_view, std::string_view>;

constexpr auto kReleasedDefaults = std::to_array<KeyAndValue>({
    {"cluster.time_scale", "1"},
    {"disk.profile", "sas-10k"},
    {"disk.capacity", "0"},
    {"disk.log_capacity", "0"},
    {"disk.extent_size", "4M"},
    {"disk.rotation_rpm", "-1"},
    {"disk.track_seek_ms", "-1"},
    {"disk.full_seek_ms", "-1"},
    {"disk.transfer_mib_per_second", "-1"},
    {"disk.active_watts", "-1"},
    {"disk.idle_watts", "-1"},
    {"disk.standby_watts", "-1"},
    {"disk.spin_up_watts", "-1"},
    {"disk.spin_up_seconds", "-1"},
    {"disk.spin_down_seconds", "-1"},
    {"disk.max_concurrent_spin_ups", "12"},
    {"disk.scheduler_window", "16"},
    {"disk.scheduler_slice_ms", "4"},
    {"disk.failure_timeout_seconds", "60"},
    {"node.disk_count", "12"},
    {"node.cache_size", "4G"},
    {"node.boot_seconds", "60"},
    {"node.shutdown_seconds", "7"},
    {"node.idle_watts", "95"},
    {"node.boot_watts", "120"},
    {"node.off_watts", "10"},
    {"node.heartbeat_interval_ms", "500"},
    {"node.garbage_collection_interval_seconds", "600"},
    {"logger.max_group_commit_size", "2M"},
    {"logger.max_queued_size", "256M"},
    {"logger.release_fill_fraction", "0.7"},
    {"manager.request_timeout_seconds", "600"},
    {"manager.hedge_delay_ms", "70"},
    {"manager.append_interval_ms", "0"},
    {"manager.max_map_entry_count", "8000000"},
    {"manager.max_offloaded_size", "256G"},
    {"manager.lazy_reclaim_age_seconds", "900"},
    {"manager.max_reclaim_mib_per_second", "0"},
    {"manager.commit_interval_seconds", "20"},
    {"manager.scrub_interval_seconds", "30"},
    {"manager.write_buffer_fraction", "0.25"},
    {"manager.cache_block_size", "64K"},
    {"manager.read_ahead_size", "64K"},
    {"gateway.max_connection_count", "4096"},
    {"gateway.buffer_size", "1G"},
    {"gateway.connection_buffer_size", "64M"},
    {"gateway.handshake_timeout_seconds", "30"},
    {"gateway.multi_conn", "true"},
    {"controller.failure_timeout_ms", "1750"},
    {"controller.election_timeout_ms", "2000"},
    {"controller.reset_delay_seconds", "30"},
    {"controller.repair_delay_seconds", "900"},
    {"controller.boot_interval_ms", "200"},
    {"controller.emergency_hold_seconds", "600"},
    {"controller.max_concurrent_recoveries", "256"},
    {"controller.handovers_per_second", "16"},
    {"policy.name", "adaptive"},
    {"policy.target_percentile", "99"},
    {"policy.target_latency_ms", "20"},
    {"policy.max_disk_cycles_per_day", "12"},
    {"policy.reclaim_interval_seconds", "9000"},
    {"policy.shed_reserve_percent", "30"},
    {"policy.shed_reserve_start_hour", "0"},
    {"policy.shed_reserve_end_hour", "24"},
    {"policy.sleep_volumes", "true"},
    {"policy.power_off_servers", "true"},
    {"policy.use_forecast", "true"},
    {"policy.spread_volumes", "true"},
    {"policy.consolidate_volumes", "true"},
    {"policy.separate_archives", "true"},
    {"policy.dedicate_log_disks", "false"},
    {"policy.colocate_managers", "false"},
    {"policy.stripe_width", "1"},
});

}  // namespace

std::optional<std::string_view> FindReleasedDefault(std::string_view key) {
  const auto* const entry = std::ranges::find(kReleasedDefaults, key, &KeyAndValue::first);
  if (entry == kReleasedDefaults.end()) return std::nullopt;
  return entry->second;
}

}  // namespace spindown
