#include "controller/api/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <map>
#include <utility>

#include "base/text.h"
#include "controller/api/capacity.h"
#include "controller/api/scrub_status.h"
#include "controller/membership/node_status.h"

namespace spindown {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;

// Groups samples into families. A name that ends in "_total" is a counter, any other a gauge.
class MetricSet {
 public:
  void AddSample(std::string_view name, std::string_view help, double value, Labels labels = {}) {
    prometheus::MetricFamily& family = families_[name];
    if (family.metric.empty()) {
      family.name = fmt::format("spindown_{}", name);
      family.help = help;
      family.type = name.ends_with("_total") ? prometheus::MetricType::Counter
                                             : prometheus::MetricType::Gauge;
    }
    family.metric.push_back({.label = std::move(labels), .counter = {value}, .gauge = {value}});
  }

  void AddHistogram(std::string_view name, std::string_view help, const PhaseHistogram& histogram,
                    Labels labels) {
    // Each is the bound of a bucket of `histogram`.
    static constexpr auto kBounds = std::to_array<Duration>(
        {125us, 250us, 500us, 1ms,  2ms,  3ms,  4ms,   6ms,   8ms,    12ms,
         16ms,  20ms,  24ms,  32ms, 48ms, 64ms, 128ms, 256ms, 1024ms, 16384ms});
    AddSample(name, help, 0, std::move(labels));
    prometheus::MetricFamily& family = families_[name];
    family.type = prometheus::MetricType::Histogram;
    prometheus::ClientMetric::Histogram& sample = family.metric.back().histogram;
    sample.sample_count = histogram.CountSamples();
    sample.sample_sum = static_cast<double>(histogram.sum_microseconds) / 1e6;
    for (const Duration bound : kBounds) {
      sample.bucket.push_back({histogram.CountSamplesBelow(bound), ToSeconds(bound)});
    }
  }

  std::string Serialize() && {
    std::vector<prometheus::MetricFamily> families;
    families.reserve(families_.size());
    for (auto& [name, family] : families_) families.push_back(std::move(family));
    return prometheus::TextSerializer().Serialize(families);
  }

 private:
  std::map<std::string_view, prometheus::MetricFamily> families_;
};

// Adds a sample for every value of the enumeration, so that a count of zero is present.
template <typename Enum>
void AddStateCounts(MetricSet& metrics, std::string_view name, std::string_view help,
                    std::map<Enum, uint32_t> counts) {
  for (size_t index = 0; index < GetEnumNames(Enum{}).size(); ++index) {
    const auto state = static_cast<Enum>(index);
    metrics.AddSample(name, help, counts[state], {{"state", std::string(FormatEnum(state))}});
  }
}

void AddPowerMetrics(MetricSet& metrics, const Leader& leader) {
  metrics.AddSample("power_watts", "Power of all servers.", leader.meter().GetClusterWatts());
  metrics.AddSample("unmetered_machines", "Powered servers whose watts are estimated.",
                    leader.meter().FindUnmeteredNodes().size());
  metrics.AddSample("powered_machines", "Servers that count against a machine cap.",
                    leader.cluster().CountPoweredNodes());
  metrics.AddSample("power_emergency", "1 during a power emergency.", leader.is_emergency());
  const PowerCap cap = leader.limits().cap().value_or(PowerCap{});
  if (cap.max_watts) metrics.AddSample("power_cap_watts", "The watt cap.", *cap.max_watts);
  if (cap.max_machine_count) {
    metrics.AddSample("power_cap_machines", "The machine cap.", *cap.max_machine_count);
  }
  for (const auto& [cause, joules] : leader.ledger().term_joules()) {
    metrics.AddSample("disk_energy_joules_total", "Energy of all disks in this term, by cause.",
                      joules, {{"cause", std::string(FormatEnum(cause))}});
  }
  const ShedReserve reserve = leader.caps().GetShedReserve();
  metrics.AddSample("shed_reserve_machines", "Servers that can be shed now.",
                    reserve.machine_count);
  metrics.AddSample("shed_reserve_watts", "Power that can be shed now.", reserve.watts);
}

void AddMemoryMetrics(MetricSet& metrics, const MemoryReport& memory,
                      const Labels::value_type& node_label) {
  if (memory.used_bytes.empty()) return;
  metrics.AddSample("node_memory_limit_bytes", "The node's memory budget.", memory.limit_bytes,
                    {node_label});
  for (size_t index = 0; index < std::min(memory.used_bytes.size(), kMemoryUseCount); ++index) {
    metrics.AddSample(
        "node_memory_bytes", "Memory that the node uses or reserves.", memory.used_bytes[index],
        {node_label, {"use", std::string(FormatEnum(static_cast<MemoryUse>(index)))}});
  }
}

void AddNodeMetrics(MetricSet& metrics, const Leader& leader) {
  std::map<NodePowerState, uint32_t> node_counts;
  std::map<DiskState, uint32_t> disk_counts;
  for (const auto& [id, node] : leader.cluster().nodes()) {
    if (node.record().is_removed) continue;
    const NodeStatus status = GetNodeStatus(leader.view(), node);
    ++node_counts[status.power_state];
    const Labels labels = {{"node", FormatNodeName(id)}};
    const auto add = [&](std::string_view name, std::string_view help, double value) {
      metrics.AddSample(name, help, value, labels);
    };
    double disk_joules = 0;
    for (size_t index = 0; index < status.disks.size(); ++index) {
      ++disk_counts[node.observation.disks[index].state];
      disk_joules += status.disks[index].joules;
      metrics.AddSample("disk_spin_ups_total", "Spin-ups of a disk.",
                        status.disks[index].spin_up_count,
                        {labels[0], {"disk", std::to_string(index)}});
      metrics.AddSample("disk_busy_seconds_total", "Time for which a disk has served requests.",
                        ToSeconds(node.observation.disks[index].busy_time),
                        {labels[0], {"disk", std::to_string(index)}});
    }
    add("node_failed", "1 if the node has failed.", status.power_state == NodePowerState::kFailed);
    add("node_slow", "1 if the node is avoided as slow.", node.observation.is_slow);
    add("node_slow_disks", "Disks of the node that are avoided as slow.",
        node.observation.slow_disk_indexes.size());
    add("node_bmc_silent", "1 if the BMC did not answer the last request.", node.is_bmc_silent);
    add("node_bmc_rejected", "1 if the BMC may belong to another server.",
        node.observation.is_bmc_rejected);
    if (node.is_metered()) {
      add("node_power_watts", "Metered power of a server.", leader.meter().GetNodeWatts(node));
    }
    add("node_live_log_bytes", "Live records in the node's logs.", status.live_log_bytes);
    add("node_log_fill_ratio", "Fill of the node's fullest log.", status.max_log_fill_fraction);
    if (node.is_running()) AddMemoryMetrics(metrics, node.memory, labels[0]);
    if (!node.metered_joules) continue;
    add("node_energy_joules_total", "Metered energy of a server.", *node.metered_joules);
    if (!node.reading || node.reading->disks.empty()) continue;
    add("node_disk_energy_joules_total", "Metered energy of a server's disks.", disk_joules);
  }
  AddStateCounts(metrics, "nodes", "Nodes by power state.", node_counts);
  AddStateCounts(metrics, "disks", "Disks by state.", disk_counts);
}

void AddCapacityMetrics(MetricSet& metrics, const ClusterCapacity& capacity) {
  metrics.AddSample("capacity_bytes", "Space for homes on the disks in service.",
                    capacity.total_bytes);
  metrics.AddSample("placed_bytes", "Space that all replicas of all volumes reserve.",
                    capacity.placed_bytes);
  metrics.AddSample("provisioned_bytes", "Space that they would reserve if all were full.",
                    capacity.placed_bytes + capacity.unreserved_bytes);
}

void AddScheduleMetrics(MetricSet& metrics, const SnapshotScheduler& scheduler) {
  metrics.AddSample("schedule_failed_volumes", "Volumes whose due snapshot has failed.",
                    scheduler.failures().size());
  metrics.AddSample("schedule_delay_seconds", "Wait of the oldest due snapshot for its start.",
                    ToSeconds(scheduler.GetDelay()));
}

void AddScrubMetrics(MetricSet& metrics, const LeaderView& view) {
  const ScrubStatus scrub = GetScrubStatus(view);
  const WallTime now = view.environment.clock().GetWallTime();
  metrics.AddSample("scrub_period_seconds", "Time in which every copy should be verified.",
                    ToSeconds(scrub.period));
  metrics.AddSample("scrub_age_seconds", "Time since the oldest verification of any copy.",
                    ToSeconds(now - scrub.oldest_verified_time.value_or(now)));
  metrics.AddSample("scrub_unknown_disks", "Disks whose last verification is unknown.",
                    scrub.unknown_disk_count);
}

void AddGatewayMetrics(MetricSet& metrics, const GatewayRegistry& registry) {
  for (const auto& [name, gateway] : registry.gateways()) {
    metrics.AddSample("gateway_up", "1 if the gateway sends heartbeats.",
                      registry.IsRunning(gateway),
                      {{"gateway", gateway.identity.nbd_address}, {"name", name}});
  }
}

void AddLatencyMetrics(MetricSet& metrics, const Leader& leader) {
  const PolicyConfig& policy = leader.environment().config().policy;
  metrics.AddSample("read_latency_target_seconds", "The read latency target.",
                    ToSeconds(policy.target_latency));
  metrics.AddSample("read_latency_target_ratio", "Share of reads that must meet the target.",
                    policy.target_percentile / 100);
  if (const auto latency = leader.timeline().samples().back().read_latency) {
    metrics.AddSample("read_latency_seconds", "Recent read latency at the target percentile.",
                      ToSeconds(*latency));
  }
}

void AddProfileMetrics(MetricSet& metrics, const RequestProfile& profile) {
  for (size_t index = 0; const auto& [operation, phase] : kRequestPhaseNames) {
    metrics.AddHistogram("request_phase_seconds", "Time of client requests in this term, by phase.",
                         profile.GetPhase(index++),
                         {{"operation", std::string(operation)}, {"phase", std::string(phase)}});
  }
  for (size_t index = 0; const std::string_view source : GetEnumNames(ReadSource{})) {
    const ReadSourceCounts counts = profile.GetReadSource(index++);
    const Labels labels = {{"source", std::string(source)}};
    metrics.AddSample("reads_total", "Client reads of this term, by source.", counts.read_count,
                      labels);
    metrics.AddSample("slow_reads_total", "Reads over the latency target in this term, by source.",
                      counts.slow_read_count, labels);
  }
}

}  // namespace

std::string FormatMetrics(const Leader* leader, const EtcdHealth& etcd_health,
                          std::span<const CertificateExpiryRecord> certificates) {
  MetricSet metrics;
  metrics.AddSample("controller_is_leader", "1 on the elected controller.", leader != nullptr);
  if (leader == nullptr) return std::move(metrics).Serialize();
  metrics.AddSample("metadata_store_up", "1 if the leader reaches the metadata store.",
                    leader->store().IsTermConfirmed());
  for (const auto& [url, error] : etcd_health) {
    metrics.AddSample("etcd_member_up", "1 if the member has a quorum and no alarm.", error.empty(),
                      {{"member", url}});
  }
  for (const CertificateExpiryRecord& certificate : certificates) {
    metrics.AddSample("certificate_expiry_timestamp_seconds",
                      "Earliest expiry of the host's certificate and its authorities.",
                      ToSeconds(certificate.expiry_time.time_since_epoch()),
                      {{"host", certificate.host}});
  }
  AddPowerMetrics(metrics, *leader);
  AddNodeMetrics(metrics, *leader);
  AddCapacityMetrics(metrics, SumCapacity(leader->cluster()));
  metrics.AddSample("out_of_space_volumes", "Thin volumes with a run that cannot grow.",
                    leader->reservations().full_volumes().size());
  metrics.AddSample("unlisted_volumes", "Former volumes whose data no volume lists.",
                    leader->unlisted().ListVolumes().size());
  AddScrubMetrics(metrics, leader->view());
  AddScheduleMetrics(metrics, leader->snapshot_scheduler());
  AddGatewayMetrics(metrics, leader->gateways());
  size_t link_count = 0;
  for (const auto& [name, report] : leader->links().reports()) {
    link_count += report.ListTargets().size();
  }
  metrics.AddSample("broken_links", "Links that nodes and gateways report as broken.", link_count);
  AddLatencyMetrics(metrics, *leader);
  AddProfileMetrics(metrics, leader->profile());
  for (const auto& [type, count] : leader->event_log().event_counts()) {
    metrics.AddSample("events_total", "Events of this term.", count, {{"type", type}});
  }
  return std::move(metrics).Serialize();
}

}  // namespace spindown
