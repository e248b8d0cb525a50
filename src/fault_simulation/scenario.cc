#include "fault_simulation/scenario.h"

#include "base/text.h"
#include "device/disk_layout.h"
#include "metadata/failure_domain.h"

namespace spindown::fault_simulation {
namespace {

constexpr uint64_t kHomeRegionSize = 8 * kMiB;
constexpr double kSnapshotProbability = 0.25;
constexpr double kThinProbability = 0.25;
constexpr double kStandardBmcProbability = 0.125;
// A server has several partners only in a larger cluster, and only for data that fills a part of
// a disk.
constexpr double kSeveralPartnersProbability = 0.04;
constexpr uint64_t kSmallHomeRegionSize = kMiB;

Config DrawConfig(Random& random) {
  Config config;
  config.policy.name = DrawPolicyName(random);
  config.policy.reclaim_interval = DrawDuration(random, 10s, 3h);
  config.policy.max_disk_cycles_per_day = DrawChoice(random, {12.0, 1e6});
  config.policy.stripe_width = DrawChoice(random, {1, 1, 2, 4});
  config.disk.profile = DrawChoice(random, {"sas-10k", "sas-10k", "nearline-7200", "passthrough"});
  config.disk.spin_up_seconds = DrawChoice(random, {DiskConfig::kProfileValue, 1.0});
  config.disk.log_capacity = DrawChoice(random, {64 * kKiB, 128 * kKiB, 512 * kKiB, 16 * kMiB});
  config.disk.capacity = config.disk.log_capacity + DiskLayout::kReservedSize + kHomeRegionSize;
  config.disk.extent_size = DrawChoice(random, {4 * kKiB, 16 * kKiB, 64 * kKiB});
  config.node.disk_count = DrawChoice(random, {1, 2, 3});
  config.node.cache_size = DrawChoice<uint64_t>(random, {0, 64 * kKiB, 64 * kMiB});
  config.node.boot_time = DrawChoice<Duration>(random, {100ms, 5s, 60s});
  config.node.shutdown_time = DrawChoice<Duration>(random, {100ms, 7s});
  config.node.garbage_collection_interval = DrawChoice<Duration>(random, {10s, 10min});
  config.controller.repair_delay = DrawChoice<Duration>(random, {5s, 1min, 5min});
  config.controller.rack_repair_delay = 2 * config.controller.repair_delay;
  config.controller.off_check_interval = DrawChoice<Duration>(random, {30s, 10min});
  config.manager = {
      .request_timeout = DrawChoice<Duration>(random, {20s, 10min, 10min}),
      .hedge_delay = DrawChoice<Duration>(random, {5ms, 70ms, 70ms}),
      .max_map_entry_count = DrawChoice(random, {32U, 1'000'000U, 1'000'000U}),
      .max_offloaded_size = DrawChoice(random, {64 * kKiB, kGiB, kGiB}),
      .lazy_reclaim_age = DrawDuration(random, 1s, 15min),
      .commit_interval = DrawDuration(random, 1s, 20s),
      .commit_spacing = DrawChoice<Duration>(random, {5ms, 5ms, 1min}),
  };
  config.node.scrub_period = DrawChoice<Duration>(random, {0s, 2min, 30min});
  config.manager.write_buffer_fraction = DrawChoice(random, {0.0, 0.25});
  config.manager.cache_block_size = DrawChoice(random, {4 * kKiB, 64 * kKiB});
  config.manager.read_ahead_size =
      DrawChoice<uint64_t>(random, {0, kSectorSize, 8 * kKiB, 64 * kKiB});
  config.manager.max_reclaim_mib_per_second = DrawChoice(random, {0.0, 0.0, 0.25});
  config.node.has_flash_log = random.DrawBernoulli(0.125);
  config.manager.fences_newer_connections = random.DrawBernoulli(0.2);
  return config;
}

// Half of the clusters have labels: equal racks, or unequal ones and nodes without a label.
std::vector<std::string> DrawRacks(Random random, uint32_t node_count) {
  if (random.DrawBernoulli(0.5)) return {};
  if (random.DrawBernoulli(0.5)) {
    return MakeEqualRackLabels(node_count, DrawChoice(random, {2, 3, 3})).value();
  }
  std::vector<std::string> racks(node_count);
  for (std::string& rack : racks) rack = DrawChoice(random, {"r1", "r1", "r1", "r2", "r3", ""});
  return racks;
}

}  // namespace

std::string DrawPolicyName(Random& random) {
  return DrawChoice(random, {"always-on", "idle-timeout", "offload", "adaptive", "adaptive"});
}

Scenario DrawScenario(Random& random) {
  Scenario scenario{
      .cluster = {.config = DrawConfig(random),
                  .node_count = DrawChoice(random, {3U, 4U, 4U, 5U, 6U, 8U}),
                  .controller_count = DrawChoice(random, {1U, 2U, 3U}),
                  .storage = {.max_latency = DrawDuration(random, 100us, 20ms)}},
      .gateway_count = DrawChoice(random, {2U, 3U}),
      .max_request_size = DrawChoice(random, {kKiB, 4 * kKiB, 16 * kKiB}),
      .write_fraction = DrawChoice(random, {0.3, 0.6, 0.9}),
      .zeroing_fraction = DrawChoice(random, {0.0, 0.03, 0.2}),
      .max_client_idle_time = DrawDuration(random, 10s, 5min),
      .fault_phase_duration = DrawDuration(random, 20s, 5min),
  };
  scenario.max_fault_interval = scenario.fault_phase_duration / DrawChoice(random, {2, 5, 15});
  for (uint32_t count = DrawChoice(random, {1, 2, 3}); scenario.volumes.size() < count;) {
    scenario.volumes.push_back({
        .name = fmt::format("volume{}", scenario.volumes.size() + 1),
        .size = DrawChoice(random, {16 * kKiB, 100 * kKiB, 512 * kKiB}),
        .volume_class = DrawChoice(random, {VolumeClass::kStandard, VolumeClass::kStandard,
                                            VolumeClass::kLatency, VolumeClass::kArchive}),
        .replica_count = scenario.cluster.node_count > 3 ? DrawChoice(random, {2U, 2U, 2U, 3U}) : 2,
        .is_preallocated = random.DrawBernoulli(0.3),
    });
  }
  // Separate sequences, so that these do not change the other draws of a seed.
  scenario.cluster.config.disk.has_slot_power_control = Random(Random(random)()).DrawBernoulli(0.3);
  Random size_random(Random(random)() + 44);
  const bool has_several_partners = size_random.DrawBernoulli(kSeveralPartnersProbability);
  if (has_several_partners) {
    scenario.cluster.node_count = DrawChoice(size_random, {16U, 24U});
    scenario.volumes.front().size = 512 * kKiB;
  }
  scenario.cluster.racks = DrawRacks(Random(~Random(random)()), scenario.cluster.node_count);
  Random memory_random(Random(random)() + 1);
  scenario.cluster.config.node.memory_size =
      DrawChoice(memory_random, {256 * kKiB, 8 * kMiB, 4 * kGiB, 4 * kGiB});
  Random plan_random(Random(random)() + 40);
  scenario.cluster.plan_duration = DrawChoice(plan_random, {0ms, 0ms, 5ms, 50ms, 300ms});
  scenario.checks_plans = plan_random.DrawBernoulli(0.25);
  scenario.has_snapshots = Random(Random(random)() + 25).DrawBernoulli(kSnapshotProbability);
  if (Random bmc_random(Random(random)() + 31); bmc_random.DrawBernoulli(kStandardBmcProbability)) {
    scenario.cluster.bmc_state_lag = DrawChoice<Duration>(bmc_random, {0s, 20s, kMaxBmcStateDelay});
  }
  if (Random(Random(random)() + 45).DrawBernoulli(kThinProbability)) {
    scenario.cluster.config.policy.overcommit_ratio = 3;
  } else if (has_several_partners && scenario.cluster.racks.empty()) {
    // Such disks would leave no space for thin volumes, or for all copies in a small rack.
    scenario.cluster.config.disk.capacity -= kHomeRegionSize - kSmallHomeRegionSize;
  }
  // Without room for their stores, writes would rightly be refused for good.
  if (scenario.has_snapshots) scenario.cluster.config.disk.capacity += 3 * kHomeRegionSize;
  return scenario;
}

std::string DescribeScenario(const Scenario& scenario) {
  const Config& config = scenario.cluster.config;
  std::string text = fmt::format(
      "nodes={} disks={} controllers={} policy={} profile={} log={} memory={} cache={} "
      "boot={}s timeout={}s",
      scenario.cluster.node_count, config.node.disk_count, scenario.cluster.controller_count,
      config.policy.name, config.disk.profile, FormatSize(config.disk.log_capacity),
      FormatSize(config.node.memory_size), FormatSize(config.node.cache_size),
      ToSeconds(config.node.boot_time), ToSeconds(config.manager.request_timeout));
  for (const VolumeSpecification& volume : scenario.volumes) {
    text += fmt::format(" {}={}x{},{}", volume.name, volume.replica_count, FormatSize(volume.size),
                        FormatEnum(volume.volume_class));
  }
  if (config.disk.has_slot_power_control) text += " slot_power_control";
  for (const std::string& rack : scenario.cluster.racks) text += " rack=" + rack;
  if (const auto lag = scenario.cluster.bmc_state_lag) {
    text += fmt::format(" bmc_lag={}s", ToSeconds(*lag));
  }
  if (config.policy.overcommit_ratio > 1) text += " thin";
  if (scenario.has_snapshots) text += " snapshots";
  return text;
}

}  // namespace spindown::fault_simulation
