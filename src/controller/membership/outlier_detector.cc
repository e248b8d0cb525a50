#include "controller/membership/outlier_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <utility>
#include <vector>

namespace spindown {
namespace {

constexpr Duration kSummaryLifetime = 1s;
// A heartbeat is late from this multiple of that percentile of the nodes' last delays. The median
// would make many heartbeats late on a noisy fleet, which would hide its worst nodes.
constexpr int kLateDelayFactor = 2;
constexpr int kPeerDelayPercentile = 90;
// The late share of an outlier is at least kMinLateShare + kPeerShareFactor * that of its peers.
constexpr double kMinLateShare = 0.25;
constexpr double kPeerShareFactor = 4;
// Stolen CPU time comes in bursts on most hosts, and lasts on a few; see journal/slow-parts.md.
// With half of its samples late, a node reaches this excess after two minutes.
constexpr double kMinExcessLateCount = 60;
// A node with this many late samples among its newest ones needs no such excess.
constexpr uint32_t kRecentSampleCount = 24;
constexpr int kMinContinuousLateCount = 22;
constexpr uint64_t kMinPeerCount = 2;
constexpr uint32_t kMaxRecoveredLateCount = 1;
// Model time. The hold time doubles if a unit becomes slow again within kRelapseTime.
constexpr Duration kMinHoldTime = 5min;
constexpr Duration kMaxHoldTime = 80min;
constexpr Duration kRelapseTime = 1h;
// Bulk writes can fill the link of a node, on which its heartbeats then queue.
constexpr Duration kMinLatenessOnBusyLink = 100ms;

Duration GetMinLateness(const NodePlan* plan) {
  const bool has_busy_link =
      plan != nullptr && std::ranges::any_of(plan->disks, &DiskPlan::takes_bulk_writes);
  return has_busy_link ? kMinLatenessOnBusyLink : LatenessHistory::kMinLateness;
}

bool IsContinuouslyLate(const LatenessHistory& lateness) {
  return std::popcount(lateness.late_bits & ((1U << kRecentSampleCount) - 1)) >=
         kMinContinuousLateCount;
}

}  // namespace

Task<Result<>> OutlierDetector::Load() {
  std::optional record = SlowUnitsRecord();
  if (Result<> loaded = co_await store_.LoadSingleton(record); !loaded) co_return loaded;
  for (const SlowUnit& stored : record->units) {
    if (cluster_.FindNode(stored.node) == nullptr) continue;
    const StorageUnit unit{stored.node, stored.disk_index};
    slow_units_[unit] = {.start_time = environment_.model_clock().GetTime(),
                         .hold_time = stored.hold_time};
    MarkUnit(unit, /*is_slow=*/true);
  }
  co_return {};
}

void OutlierDetector::PeerTotals::AddSamples(const LatenessHistory& lateness) {
  if (lateness.sample_count > 0) ++sampled_unit_count;
  sample_count += lateness.sample_count;
  late_sample_count += lateness.CountLateSamples();
}

void OutlierDetector::HandleHeartbeat(const HeartbeatRequest& request, const NodePlan* plan) {
  const NodeEntry* const node = cluster_.FindNode(request.node);
  if (node == nullptr || !node->is_running() || request.boot_id != node->record().boot_id) return;
  if (const std::optional<Duration> delay = request.previous_delay) {
    NodeSamples& samples = node_samples_[node->id()];
    if (samples.boot_id != request.boot_id) samples = {.boot_id = request.boot_id};
    samples.last_delay = *delay;
    const bool is_late =
        *delay >= GetMinLateness(plan) && *delay >= kLateDelayFactor * GetSummary().peer_delay;
    samples.lateness.AddSample(is_late);
    samples.excess_late_count = std::clamp(
        samples.excess_late_count + (is_late ? 1 : 0) - kMinLateShare, 0.0, kMinExcessLateCount);
    if (samples.lateness.IsPersistentlyLate()) EvaluateUnit({node->id()});
  }
  for (uint32_t index = 0; const DiskReport& disk : node->observation.disks) {
    if (disk.access_lateness.IsPersistentlyLate()) EvaluateUnit({node->id(), index});
    ++index;
  }
}

void OutlierDetector::Update() {
  for (auto entry = slow_units_.begin(); entry != slow_units_.end();) {
    auto& [unit, episode] = *entry;
    const char* const reason = FindEndReason(unit, episode);
    if (reason == nullptr) {
      ++entry;
      continue;
    }
    episode.end_time = environment_.model_clock().GetTime();
    ended_episodes_[unit] = episode;
    PublishState(unit, /*is_slow=*/false, reason);
    entry = slow_units_.erase(entry);
    summary_.reset();
  }
  if (has_unsaved_changes_ && saves_.empty()) saves_.Spawn(SaveSlowUnits());
}

LatenessHistory OutlierDetector::GetLateness(StorageUnit unit) const {
  const NodeEntry& node = cluster_.GetNode(unit.node);
  if (unit.disk_index) return node.observation.disks[*unit.disk_index].access_lateness;
  const auto found = node_samples_.find(unit.node);
  const bool is_current =
      found != node_samples_.end() && found->second.boot_id == node.record().boot_id;
  return is_current ? found->second.lateness : LatenessHistory();
}

OutlierDetector::Summary& OutlierDetector::GetSummary() {
  const TimePoint now = environment_.GetTime();
  if (summary_ && now - summary_->time < kSummaryLifetime) return *summary_;
  Summary& summary = summary_.emplace(Summary{.time = now});
  const auto add_unit = [&](StorageUnit unit, bool is_running, PeerTotals& totals) {
    ++totals.unit_count;
    if (slow_units_.contains(unit)) {
      ++totals.slow_unit_count;
    } else if (is_running) {
      const LatenessHistory lateness = GetLateness(unit);
      totals.AddSamples(lateness);
      if (lateness.IsPersistentlyLate()) summary.candidates[unit] = lateness;
    }
  };
  std::vector<Duration> delays;
  for (const auto& [id, node] : cluster_.nodes()) {
    if (node.record().is_removed) continue;
    add_unit({id}, node.is_running(), summary.nodes);
    for (uint32_t index = 0; index < node.observation.disks.size(); ++index) {
      add_unit({id, index}, cluster_.IsDiskReachable({id, index}), summary.disks);
    }
    const auto samples = node_samples_.find(id);
    if (node.is_running() && samples != node_samples_.end() && !node.observation.is_slow) {
      delays.push_back(samples->second.last_delay);
    }
  }
  if (delays.empty()) return summary;
  const auto percentile = delays.begin() + ((std::ssize(delays) - 1) * kPeerDelayPercentile / 100);
  std::ranges::nth_element(delays, percentile);
  summary.peer_delay = *percentile;
  return summary;
}

void OutlierDetector::EvaluateUnit(StorageUnit unit) {
  if (slow_units_.contains(unit)) return;
  Summary& summary = GetSummary();
  const auto candidate = summary.candidates.find(unit);
  if (candidate == summary.candidates.end()) return;
  const LatenessHistory lateness = candidate->second;
  PeerTotals& totals = unit.disk_index ? summary.disks : summary.nodes;
  uint64_t max_slow_count =
      DivideRoundingUp(totals.unit_count * environment_.config().controller.max_slow_percent, 100);
  if (!unit.disk_index && !IsContinuouslyLate(GetLateness(unit))) {
    if (node_samples_[unit.node].excess_late_count < kMinExcessLateCount) return;
    max_slow_count = DivideRoundingUp(max_slow_count, 2);
  }
  const uint64_t peer_sample_count = totals.sample_count - lateness.sample_count;
  if (totals.slow_unit_count >= max_slow_count || totals.sampled_unit_count <= kMinPeerCount ||
      peer_sample_count < LatenessHistory::kMaxSampleCount) {
    return;
  }
  const uint32_t late_count = lateness.CountLateSamples();
  const double peer_share = static_cast<double>(totals.late_sample_count - late_count) /
                            static_cast<double>(peer_sample_count);
  if (late_count <
      (kMinLateShare + (kPeerShareFactor * peer_share)) * LatenessHistory::kMaxSampleCount) {
    return;
  }
  ++totals.slow_unit_count;
  StartEpisode(unit,
               fmt::format("{} of its last {} {} were late, and {:.0f}% of those of its peers",
                           late_count, lateness.sample_count,
                           unit.disk_index ? "sampled accesses" : "heartbeats", 100 * peer_share));
}

void OutlierDetector::StartEpisode(StorageUnit unit, std::string reason) {
  Episode episode{.start_time = environment_.model_clock().GetTime(), .hold_time = kMinHoldTime};
  if (const auto previous = ended_episodes_.extract(unit);
      previous && episode.start_time - previous.mapped().end_time < kRelapseTime) {
    episode.hold_time = std::min(2 * previous.mapped().hold_time, kMaxHoldTime);
  }
  slow_units_[unit] = episode;
  if (unit.disk_index) {
    environment_.probes().RecordHit("controller.slow_disk");
  } else {
    environment_.probes().RecordHit("controller.slow_node");
  }
  PublishState(unit, /*is_slow=*/true, std::move(reason));
}

const char* OutlierDetector::FindEndReason(StorageUnit unit, const Episode& episode) const {
  if (environment_.config().controller.max_slow_percent == 0) return "the detection is disabled";
  const NodeEntry& node = cluster_.GetNode(unit.node);
  if (node.record().is_removed) return "the node was removed";
  if (!unit.disk_index) {
    if (!node.is_running()) return "the node has stopped";
  } else if (*unit.disk_index >= node.observation.disks.size() ||
             cluster_.GetDiskState({unit.node, *unit.disk_index}) == DiskState::kFailed) {
    return "the disk has failed";
  }
  const LatenessHistory lateness = GetLateness(unit);
  const auto samples = node_samples_.find(unit.node);
  const bool has_excess =
      !unit.disk_index && samples != node_samples_.end() && samples->second.excess_late_count > 0;
  const bool has_recovered =
      !has_excess &&
      environment_.model_clock().GetTime() - episode.start_time >= episode.hold_time &&
      lateness.sample_count == LatenessHistory::kMaxSampleCount &&
      lateness.CountLateSamples() <= kMaxRecoveredLateCount;
  return has_recovered ? "it is as fast as its peers again" : nullptr;
}

void OutlierDetector::MarkUnit(StorageUnit unit, bool is_slow) {
  NodeObservation& node = cluster_.FindNode(unit.node)->observation;
  if (!unit.disk_index) {
    node.is_slow = is_slow;
  } else if (is_slow) {
    node.slow_disk_indexes.push_back(*unit.disk_index);
  } else {
    std::erase(node.slow_disk_indexes, *unit.disk_index);
  }
}

void OutlierDetector::PublishState(StorageUnit unit, bool is_slow, std::string reason) {
  MarkUnit(unit, is_slow);
  has_unsaved_changes_ = true;
  if (unit.disk_index) reason = fmt::format("disk {}: {}", *unit.disk_index, reason);
  events_.RecordEvent(
      fmt::format("{}_{}", unit.disk_index ? "disk" : "node", is_slow ? "slow" : "slow_ended"),
      FormatNodeName(unit.node), std::move(reason));
  cluster_.changed().Set();
}

Task<> OutlierDetector::SaveSlowUnits() {
  while (std::exchange(has_unsaved_changes_, false)) {
    std::optional record = SlowUnitsRecord();
    for (const auto& [unit, episode] : slow_units_) {
      record->units.push_back({unit.node, unit.disk_index, episode.hold_time});
    }
    const auto saved = co_await store_.SaveSingleton(record);
    if (!saved) spdlog::warn("cannot save the slow nodes and disks: {}", saved.error().message);
  }
}

}  // namespace spindown
