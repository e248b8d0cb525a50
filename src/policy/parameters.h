#pragma once

#include <cstddef>
#include <cstdint>

#include "base/units.h"

namespace spindown {

// The tuning constants of the policy, by pass. They are not settings: only
// benchmarks/policy_experiment varies them. It needs each on one line, as `type name = value;`.
struct PolicyParameters {
  struct History {
    Duration episode_gap = 10min;
    uint32_t steady_minute_count = 4;
    // Beyond this time, cache hits neither start nor prolong an episode; see
    // journal/cached-reads.md.
    Duration max_cached_time = 20min;
    Duration report_interval = 5s;
    Duration history_time_constant = 168h;
    // A peak above this multiple of the hourly rate ends before a migration could relieve it.
    double max_peak_factor = 2.5;
    // The weight of the population's statistics against a volume's own, in wakes.
    double prior_wake_count = 8;
    // The prior odds that a volume that has never been read is unused, rather than typical.
    double unused_odds = 0.25;
    // The same for starts, whose rates differ more between volumes than those of bursts.
    double prior_start_count = 2;
    // A start with fewer reads within a spin-up time is gradual, and stalls too few to count.
    uint64_t min_start_read_count = 4;
    // Starts are counted separately while more than this share of the volumes is read steadily.
    double busy_cluster_share = 0.25;
    // Assumed for a time of day that has not been observed yet: a start every two days, at this
    // share of the volume's peak read rate.
    Duration unknown_start_interval = 48h;
    double unknown_start_peak_share = 0.6;
    // Until a volume has been in use, its peak read rate is estimated as this multiple of its mean
    // write rate, and without writes as this multiple of the mean of its class.
    double peak_reads_per_write = 11;
    double unused_peak_share = 1.5;
    // The later reads of a start raise the allowance of its window, which offsets the other stalls.
    double net_start_stall_share = 0.6;
  } history;

  struct Surges {
    // A surge starts when the reads of this share of the volumes, and of at least this many, jump
    // to a multiple of their recent rate within `early_time`.
    double min_volume_share = 0.15;
    size_t min_volume_count = 4;
    double jump_factor = 5;
    Duration early_time = 15s;
    // The reads of this time raise the allowance of its window.
    Duration measured_time = 10min;
  } surges;

  struct Schedule {
    Duration lead_time = 2min;
    Duration suspension_delay = 20min;
    int64_t continuous_percent = 80;
  } schedule;

  struct QueueModel {
    double typical_read_size = 128 * kKiB;
    double squared_service_time_variation = 0.1;
    // Cache hits and quiet disks leave the busiest disks this multiple of the allowed slow share.
    double busy_disk_allowance = 2;
    // The lowest latency that a disk can meet, as a multiple of its mean positioning time.
    double min_latency_factor = 2.5;
    double utilization_step = 0.01;
    double min_utilization = 0.05;
    double max_utilization = 0.7;
  } queue_model;

  struct Volumes {
    Duration offload_idle_time = 60s;
    Duration wake_command_hold_time = 10min;
    Duration sleep_command_hold_time = 1h;
    Duration initial_active_time = 2min;
    Duration unread_hold_time = 20min;
    Duration burst_hold_time = 60s;
    // An awake volume takes its servers out of the shed reserve.
    Duration reserve_burst_hold_time = 6s;
    Duration overload_hold_time = 20min;
    // A window that queueing violates shows that load rises faster than servers boot.
    Duration hold_time_after_violation = 2h;
    // Converts a forecast 15-minute mean to the rate of its busier minutes.
    double forecast_peak_factor = 1.5;
    // Second homes are activated when a disk exceeds this multiple of its sustainable read rate, or
    // when queueing uses this share of the cluster's allowed slow reads.
    double overload_factor = 2.5;
    double max_queueing_share = 0.6;
    // A read that is slow at its disk explains at most this many slow reads of volumes: others wait
    // for it, or miss the target by their round trips.
    double slow_reads_per_disk_read = 3;
    // The share of either limit that makes a volume one of the causes.
    double significant_share = 0.2;
    // In a large cluster no volume reaches that share of the allowed slow reads.
    double significant_slow_reads_per_second = 1;
  } volumes;

  struct Stalls {
    uint64_t min_window_read_count = 1000;
    // Queueing that violates a window is recent for this time.
    Duration queueing_violation_hold_time = 2h;
    // The allowance is forecast from the successors of past windows with a similar one. The width
    // is the standard deviation of the similarity, in the natural logarithm of their ratio.
    size_t past_window_count = 288;
    double similarity_width = 0.5;
    double rate_noise_factor = 1.25;
    // The share of the windows that may miss the target. Each window earns it as credit, and each
    // whole unit of credit multiplies the planned probability of a violation.
    double credit_per_window = 0.01;
    double violation_rate_with_one_credit = 0.003;
    double violation_rate_growth = 4;
    // Without credit, the next violation misses the target, so each missing unit divides it by
    // more.
    double violation_rate_backoff = 12;
    // After this many windows without a violation, the probability is at least this, whatever the
    // credit. It is far below `credit_per_window`, so a debt is still repaid.
    uint32_t recovery_window_count = 24;
    double recovered_violation_rate = 0.001;
    double min_violation_credit = -1;
    double max_violation_credit = 3.99;
    // Keeping a server powered, and its share of the shed reserve, costs this many spinning disks.
    double server_risk_factor = 15;
    // A candidate keeps sleeping up to this multiple of the risk at which one may start to.
    double hysteresis = 1.5;
    // A sleeping candidate is ranked as if it saved this multiple of its watts.
    double rank_hysteresis = 2;
  } stalls;

  struct Allowance {
    // Up to this rate, a volume has too few reads for a percentile of its own.
    double max_rare_reads_per_week = 500;
    // The share of a volume's allowed slow reads up to which it may sleep. The rest covers
    // queueing.
    double spent_share = 0.8;
    // It must afford a wake of this multiple of the expected size.
    double wake_size_factor = 3;
    // It holds no disk once queueing alone has used this multiple of its allowance.
    double lost_target_factor = 2;
    // Logs avoid its disks once queueing uses this share. The prior discounts its first slow reads.
    double min_pressure_share = 0.4;
    double prior_allowed_count = 5;
  } allowance;

  struct Cycles {
    // The share of a day's start/stop budget that a disk starts with. It repays that on its first
    // day.
    double initial_cycle_share = 0.4;
    // The share of the budget that accrues. The rest is left for spin-ups that no plan foresees.
    double planned_cycle_share = 0.95;
  } cycles;

  struct Nodes {
    // A new node stays powered for this long, since its first volumes usually follow.
    Duration initial_power_time = 10min;
    // One in this many servers may be powered only for its scrub.
    size_t servers_per_scrub = 8;
  } nodes;

  struct Disks {
    Duration fixed_idle_timeout = 60s;
    // Longer than the delay between a read miss and the plan that keeps its disk spinning.
    Duration released_idle_timeout = 5s;
    // Covers the time for which a manager can keep appending to a pair that is no longer planned.
    Duration log_switch_time = 30s;
    // Until this age, little is known about the read load of a volume.
    Duration steady_age = 30min;
  } disks;

  struct Core {
    // With three core nodes, any one failure leaves a log pair.
    size_t min_core_count = 3;
    // A node replaces a core node only if its resident size is higher by this share of a disk.
    double core_hysteresis = 0.5;
    // Under `adaptive`, the share of the permanently powered nodes that form the core.
    double core_share = 0.3;
    double quiet_disk_share = 0.08;
    // The sustained writes for each disk of the log hosts, as a share of its transfer rate. A
    // log group needs eight disks of its hosts, and then uses a third of one pair's rate.
    double sustained_transfer_share = 0.04;
    double overflow_start_fill = 0.6;
    // Among thousands of logs, reclaim has always just emptied one.
    double overflow_start_mean_fill = 0.65;
    double overflow_end_fill = 0.2;
  } core;

  struct Reclaim {
    // A backlog below this share of one log waits for `small_backlog_factor` reclaim intervals.
    double small_backlog_share = 0.02;
    double small_backlog_factor = 5;
    // It waits only until the writes have taken this share of the hosted logs.
    double max_pinned_fill = 0.12;
    // A disk that spins up for another reason catches up from this share of its interval.
    double early_age = 0.25;
    // Every backlog is urgent if the usable logs exceed this fill, or would within `log_horizon`.
    double urgent_log_fill = 0.6;
    Duration log_horizon = 10min;
    // Urgency outlasts its cause by this long, since the logs may fill again faster than a server
    // boots.
    Duration urgent_hold_time = 5min;
    // One in this many servers may be powered only for a catch-up that is not urgent.
    size_t servers_per_catch_up = 8;
    double urgent_backlog_fraction = 0.6;
    Duration caught_up_age = 30s;
    // A volume has sustained writes once its backlog would reach its bound within this time. They
    // end when the backlog, and what they would add to it in that time, are below these fractions.
    Duration backlog_horizon = 3h;
    double reclaimed_backlog_fraction = 0.05;
    double min_sustained_growth = 0.5;
  } reclaim;

  struct Logs {
    // A change of a group makes managers resend their uncommitted records, and queued records count
    // toward a log's fill. Faster changes would cause each other, and no record would commit.
    Duration min_change_interval = 1s;
    // What one group should take: a share of the disks' transfer rate, a rate of writes, and a
    // byte rate that leaves time to spin up the next disks before a log fills.
    Duration min_fill_time = 2min;
    double min_usable_log_share = 0.2;
    double group_transfer_share = 0.2;
    double group_writes_per_second = 3000;
    // Balances idle volumes by count, and bounds the volumes that one change of a group affects.
    double min_volume_load = 1.0 / 2000;
    double tolerated_burst_factor = 2;
    double shrink_load = 0.6;
    size_t max_groups_per_volume = 12;
    // Costs of logging on a disk. 1 is the cost of keeping an empty disk spinning.
    double empty_node_cost = 0.9;
    double empty_disk_cost = 1;
    double shared_disk_cost = 1.75;
    double replacement_margin = 0.5;
    // For each member of the group in the disk's rack, whose failure would then break both pairs.
    double shared_rack_cost = 10;
    // For each member of any group in the disk's rack, whose uplink all their appends share.
    double rack_traffic_cost = 2;
    double full_log_cost = 100;
    // Among full logs, whose space can run out before a spin-up completes.
    double full_standby_log_cost = 3;
    // A log is replaced at this share of the fill at which its logger asks managers to re-log.
    double full_log_share = 0.93;
    // A read rate of this share of a disk's limit costs 1, because appends delay those reads.
    double unit_cost_read_share = 0.03;
    // For each volume that the disk serves entirely, and whose allowance queueing has used.
    double queueing_pressure_cost = 6;
  } logs;

  struct Reserve {
    Duration recent_read_time = 10s;
    Duration min_cap_endurance = 1h;
    // A read miss takes a node with sleeping volumes out of the reserve faster than another boots.
    size_t candidates_per_uncounted_node = 8;
    // A stray burst takes a node out of the reserve for a spin-up and at most this time. A
    // replacement would finish its boot only afterwards.
    Duration max_burst_time = 35s;
    // The reserve relies on the lowest count of idle permanent nodes within this time.
    Duration busy_hold_time = 4min;
    // Up to this many boots, the node with more start/stop budget left boots first.
    double max_ranked_credit = 5;
  } reserve;

  struct Caps {
    // At this mean fill, the records of three nodes still fit in the logs of two.
    double max_fill_without_swaps = 0.45;
    Duration fill_horizon = 2min;
    // In a shorter cap, a read of a node that is off is too unlikely to drain a node in advance.
    Duration short_cap_time = 30min;
    Duration max_deferral_time = 90s;
    double max_fill_without_deferral = 0.7;
    // A volume that was read within this time is being read.
    Duration recent_read_time = 1min;
    // After waiting this long for drains, a shed takes nodes without logs instead. The next plan
    // and a shutdown then still fit in 30 s.
    Duration max_drain_wait_time = 15s;
    // A busy node with more live log bytes than this is not drained for an exchange. At about
    // 40 MB/s, the drain would outlast the request that waits for it.
    uint64_t max_exchange_drain_size = 3 * kGiB;
    // A drain starts, and continues, only if it would fill the other nodes' logs at most this far.
    double max_drain_start_fill = 0.8;
    double max_drain_fill = 1;
  } caps;

  struct Exchanges {
    Duration drain_time = 20s;
    // A node serves the reads that waited for it within this time after its spin-up.
    Duration service_time = 15s;
    // It still has a backlog while reads keep a disk busy for this share of each such interval.
    double min_backlog_utilization = 0.4;
    Duration backlog_sample_interval = 10s;
    // Leaves the busy node time to return before its own reads time out.
    Duration max_catch_up_time = 3min;
    // A blocked repair takes a slot after the first time if that stalls few reads, and after the
    // second in any case.
    Duration min_copy_wait_time = 3min;
    Duration max_copy_wait_time = 20min;
    Duration max_copy_time = 6min;  // Exceeds the copy of one run.
    // A new manager reports no waiting request until the gateway has resent it.
    Duration max_report_gap = 15s;
    // The reads that an exchange may stall in any case, and for each waiting request.
    double min_allowed_stall_count = 5000;
    double stalls_per_waiting_request = 100;
    // The share of the slow reads that the latency target allows during a cap that exchanges may
    // use.
    double stall_budget_share = 0.5;
  } exchanges;

  struct Placement {
    // The load of a new volume is unknown, so only this many share a disk while others are empty.
    size_t max_volumes_per_disk = 6;
    // Under `adaptive`, once the core has first homes, a further server starts only beyond this.
    size_t max_packed_volumes_per_disk = 96;
    // A volume within both limits is striped, because one disk cannot absorb its bursts.
    uint64_t max_small_volume_size = 64 * kGiB;
    double small_volume_disk_share = 0.5;
    size_t small_volume_stripe_width = 4;
    // The consecutive runs of an import that lie on different disks. These fill a link.
    size_t import_stripe_width = 8;
    // Once small volumes fill this share of a disk, larger ones rather start another server.
    double reserved_disk_fill = 0.1;
    // For the choice of the core, each volume counts as this share of a disk of resident data.
    double core_volume_weight = 0.1;
  } placement;

  struct Usage {
    Duration sample_interval = 1min;
    // The cluster is at its peak while more than this share of the volumes is busy.
    double peak_volume_share = 0.25;
    Duration busy_time_constant = 72h;
    // A shorter observation counts as if the rest of this time had been idle.
    Duration min_observed_time = 4h;
    // An episode belongs to the peak for this long before and after it.
    Duration ramp_time = 1h;
    Duration price_time_constant = 6h;
    // Only the first reads of an episode can stall, so a sample counts as at most this many, or as
    // `continued_weight` of that if the previous sample had reads too.
    Duration run_sample_interval = 10min;
    double max_first_read_count = 20;
    double continued_weight = 0.2;
    double prior_read_count = 10;
    Duration prior_time = 6h;
    double max_stalls_per_first_read = 4;
    // Reads are uneven if their chi-square statistic exceeds this multiple of the run count.
    double noise_factor = 2;
    // File systems keep metadata at their start, so other volumes are the prior for these runs.
    size_t leading_run_count = 8;
  } usage;

  struct Tiers {
    // The heat of a run is the wakes of a disk that is full of such runs, in start/stop budgets.
    double max_cold_heat = 1;
    double max_warm_heat = 1.7;
    // The hazard of being busy off-peak of a server that is full of such runs, if each wake keeps
    // it out of the shed reserve for this time.
    double max_server_heat = 0.1;
    Duration server_wake_time = 15s;
    // A disk sleeps only if the expected stalls use at most this share of each volume's allowance.
    double max_allowance_share = 0.6;
    // A volume that is idle at the peak is charged for this many standard deviations fewer wakes.
    double wake_deviation_count = 0.5;
    // The heat of a disk whose stalls are at the cut-off of the stall budget.
    double stall_weight = 1.7;
    // A run keeps the tier of its disk within this factor of a limit.
    double hysteresis = 1.3;
    // Being busy for all of the off-peak time counts as this many start/stop budgets.
    double busy_weight = 8;
    double max_cold_peak_share = 0.1;
    double prior_wake_count = 2;
    Duration prior_idle_time = 12h;
    // A wake reaches a disk with certainty if that has 1 over this of the volume's reads.
    double reads_per_wake = 8;
    // A run has the tier of its volume unless its reads for each byte differ by this factor.
    double min_read_skew = 3;
    // A volume's use at the peak is known after this much of it, or else after 18 hours.
    Duration min_peak_time = 2h;
  } tiers;

  struct Migration {
    Duration min_learning_time = 2h;  // Of the leader.
    Duration min_history_time = 24h;  // Of most volumes.
    // A plan must repay its energy within this time.
    Duration horizon = 72h;
    // Covers the servers of the other homes, the waits between copies, and wrong forecasts.
    double copy_overhead_factor = 2;
    // For which the server of another home is powered, besides the copies.
    Duration min_batch_time = 5min;
    // It stays powered for this long after a move.
    Duration batch_hold_time = 10min;
    // A disk keeps spinning for this long after the start of a move that needs it.
    Duration disk_hold_time = 20min;
    // However cheap, moves must save these watts, and this share of what their bytes cost to spin.
    double min_gain_watts = 0.5;
    // The same for each disk of a cell, unless the plan continues an unfinished one.
    double min_gain_watts_per_disk = 0.04;
    double min_gain_share = 0.2;
    // The shed reserve consists of whole servers.
    double reserve_margin = 1.05;
    // The share of a disk's start/stop budget that reclaim leaves to reads.
    double wake_cycle_share = 0.75;
    // A spin-up and the time after a read miss cost as much as spinning for this long.
    Duration wake_cost_time = 90s;
    // Loads are shares of the read rate that a disk sustains. A tier gets enough disks for the
    // mean, and no move takes a disk beyond the maximum.
    double mean_target_load = 0.85;
    double max_target_load = 1;
    // The runs of a hot volume that leave one disk go to several beyond this load.
    double max_piece_load = 0.15;
    double unknown_volume_load = 0.03;
    // Each further disk of a resident volume spins all night, so its disks are loaded more heavily.
    double resident_load_weight = 0.5;
    // The peak load of a volume counts in full if it is busy for this share of a period.
    double coinciding_busy_share = 0.5;
    // A plan may use the rest of a disk's headroom instead of a further disk.
    double min_headroom_share = 0.7;
    size_t max_cell_node_count = 80;
    Duration plan_interval = 1h;
    // An unfinished plan is replaced if none of its moves starts for this long.
    Duration stall_timeout = 9min;
    Duration balancing_interval = 5min;
    // The moves in progress, in the size of the largest run.
    double max_disk_backlog = 1.5;
    double max_link_backlog = 10;
    // No move starts while queueing uses this share of the allowed slow reads, and this rate.
    double max_queueing_share = 0.6;
    double min_allowed_slow_rate = 0.01;
  } migration;

  // They apply while queueing alone misses the target, whatever spins.
  struct ColdSleep {
    // A disk that expects fewer first reads of episodes sleeps, whatever the stall budget.
    double max_first_reads_per_day = 4.5;
    // Any read then spins all disks of its volume for this long, ahead of reads of its cold runs.
    Duration read_hold_time = 2min;
  } cold_sleep;
};

extern const PolicyParameters kParameters;

}  // namespace spindown
