#include "controller/power/power_meter.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "controller/power/bmc_identity.h"
#include "controller/power/outage.h"
#include "controller/state/disk_power.h"
#include "metadata/copy_rule.h"
#include "policy/caps/peak_power.h"

namespace spindown {
namespace {

constexpr Duration kSteadyPollInterval = 10s;
constexpr Duration kWattCapPollInterval = 2s;
constexpr Duration kShutdownPollInterval = 250ms;
constexpr Duration kMaxPollDelay = 1s;
constexpr Duration kMaxProbeAge = 50ms;

}  // namespace

Task<> PowerMeter::CollectReadings(TimePoint deadline) {
  // A request to a silent BMC can be pending for a minute, and would delay every call.
  std::set<NodeId> ignored_nodes;
  for (auto& [id, node] : cluster_.nodes()) {
    if (node.is_bmc_silent && pending_nodes_.contains(id)) ignored_nodes.insert(id);
    tasks_.Spawn(PollNode(node));
  }
  while (!std::ranges::includes(ignored_nodes, pending_nodes_)) {
    if (!co_await environment_.clock().WaitUntil(completed_, deadline)) co_return;
  }
}

Task<> PowerMeter::ReadNode(NodeEntry& node) {
  while (pending_nodes_.contains(node.id())) co_await completed_.Wait();
  co_await PollNode(node);
}

Task<Result<>> PowerMeter::VerifyBmc(NodeEntry& node) {
  if (!node.reading) co_await ReadNode(node);
  if (node.reading) co_return {};
  co_return MakeError(node.is_bmc_silent ? ErrorCode::kUnavailable : ErrorCode::kConflict,
                      "cannot use the BMC of node {}: {}", FormatNodeName(node.id()),
                      node.bmc_error);
}

Task<Result<>> PowerMeter::ResetServer(NodeEntry& node, ResetType type,
                                       ResetConditions conditions) {
  if (Result<> verified = co_await VerifyBmc(node); !verified) co_return verified;
  const bool is_power_off = type == ResetType::kGracefulShutdown || type == ResetType::kForceOff;
  Result<> status =
      co_await (is_power_off && limits_.is_powering_off() ? term_verifier_.VerifyTermForEmergency()
                                                          : term_verifier_.VerifyTerm());
  if (!status) co_return status;
  if (conditions.is_process_lost && environment_.GetTime() - conditions.probe_time > kMaxProbeAge &&
      !co_await conditions.is_process_lost()) {
    co_return MakeError(ErrorCode::kConflict, "a node process may run on the server");
  }
  if (conditions.check_state) status = conditions.check_state();
  if (!status) co_return status;
  if (is_power_off && limits_.is_powering_off() && !node.is_running() &&
      environment_.GetTime() < node.boot_grace_deadline) {
    co_return MakeError(ErrorCode::kConflict,
                        "its BMC was silent, so the server may be booting after a power outage");
  }
  // The machine can have joined as another node meanwhile.
  if (!node.reading || !CheckBmcIdentity(cluster_, node, *node.reading)) {
    co_return MakeError(ErrorCode::kConflict, "the BMC of node {} is no longer verified",
                        FormatNodeName(node.id()));
  }

  const BootId next_boot_id = node.record().boot_id + 1;
  status = co_await bmc_.ResetSystem(node.record().bmc_url, type);
  if (is_power_off) {
    histories_[node.id()].power_off_status = status;
  } else {
    node.confirmed_off_boot_id.reset();
    if (node.has_standard_bmc()) node.unreported_boot_id = next_boot_id;
    histories_[node.id()].power_on_time =
        environment_.GetTime();  // A failed one can take effect too.
  }
  co_return status;
}

bool PowerMeter::IsConfirmedOff(const NodeEntry& node) const {
  if (!node.reading) return node.is_bmc_silent && node.WasConfirmedOff();
  if (cluster_.IsPowered(node) || node.GetBmcPowerState() != BmcPowerState::kOff) return false;
  return histories_.at(node.id()).power_on_time <= node.reading_time - node.GetBmcStateDelay();
}

bool PowerMeter::HasFailedPowerOff(const NodeEntry& node) const {
  if (node.record().power_state != NodePowerState::kOff || !node.has_standard_bmc()) return false;
  return !histories_.at(node.id()).power_off_status ||
         (node.power_state() == NodePowerState::kFailed &&
          node.reading->power_state == BmcPowerState::kOn);
}

void PowerMeter::UpdateOffConfirmation(NodeEntry& node) {
  if (!node.GetBmcPowerState()) return;
  std::optional<BootId> boot_id;
  if (node.IsStoredAsOff() && IsConfirmedOff(node)) boot_id = node.record().boot_id;
  if (std::exchange(node.confirmed_off_boot_id, boot_id) != boot_id) cluster_.changed().Set();
}

bool PowerMeter::MayStateLag(const NodeEntry& node, TimePoint reading_time) const {
  const bool is_unreported =
      histories_.at(node.id()).reported_boot_id != node.lifecycle.heartbeat_boot_id() ||
      (node.unreported_boot_id && *node.unreported_boot_id <= node.record().boot_id);
  return is_unreported && reading_time < node.lifecycle.running_since() + kMaxBmcStateDelay;
}

// The BMC simulator shuts a server down when its node exits, even while it is silent. Only it has
// an energy counter, which earlier terms have stored.
void PowerMeter::UpdateShutdownBlock(NodeEntry& node) {
  BmcHistory& history = histories_[node.id()];
  const bool is_off = node.GetBmcPowerState() == BmcPowerState::kOff || node.WasConfirmedOff();
  if (node.is_running() || is_off) history.power_off_status = {};
  const bool has_failed =
      !history.power_off_status && !HasError(history.power_off_status, ErrorCode::kConflict);
  const bool is_blocked =
      !is_off && (node.is_bmc_silent || has_failed) &&
      (node.reading ? node.has_standard_bmc() : !ledger_.HasEnergyCounter(node.id()));
  if (std::exchange(node.observation.is_shutdown_blocked, is_blocked) != is_blocked) {
    cluster_.changed().Set();
  }
}

// Does nothing if a reading of `node` is in progress.
Task<> PowerMeter::PollNode(NodeEntry& node) {
  const NodeRecord& record = node.record();
  const TimePoint start_time = poll_times_[record.id] = environment_.GetTime();
  if (record.is_removed && !record.is_removal_pending) co_return;
  ledger_.CountUnmeteredTime(node);
  if (record.bmc_url.empty()) {
    node.bmc_error.clear();
    node.is_bmc_silent = node.observation.is_bmc_rejected = false;
    UpdateShutdownBlock(node);
    co_return;
  }
  if (!pending_nodes_.insert(record.id).second) co_return;
  if (histories_.try_emplace(record.id).second &&
      (node.unreported_boot_id || !node.IsStoredAsOff())) {
    histories_.at(record.id).power_on_time = start_time;
  }
  const std::string url = record.bmc_url;
  // The caller of ReadNode can be cancelled during the request.
  absl::Cleanup end_poll = [this, id = record.id] { pending_nodes_.erase(id); };
  Result<BmcReading> reading = co_await bmc_.GetReading(url);
  std::move(end_poll).Invoke();
  completed_.NotifyAll();
  if (url != record.bmc_url) co_return;
  // A BMC that serves several systems no longer lists one that was taken out.
  if (record.is_removed && HasError(reading, ErrorCode::kNotFound)) {
    node.SetReading({.has_watts = false, .has_joules = false}, start_time);
  } else {
    StoreReading(node, std::move(reading), start_time);
  }
  UpdateOffConfirmation(node);
  UpdateShutdownBlock(node);
}

void PowerMeter::StoreReading(NodeEntry& node, Result<BmcReading> reading, TimePoint reading_time) {
  const bool was_silent = std::exchange(node.is_bmc_silent, !reading);
  if (!reading) {
    node.bmc_error = reading.error().message;
    if (was_silent) return;
    environment_.probes().RecordHit("controller.bmc_silent");
    events_.RecordEvent("bmc_silent", FormatNodeName(node.id()), node.bmc_error);
    return;
  }
  const Result<> identified = CheckBmcIdentity(cluster_, node, *reading);
  const bool was_rejected = std::exchange(node.observation.is_bmc_rejected, !identified);
  if (!identified) {
    node.bmc_error = identified.error().message;
    node.ClearReading();
    if (was_rejected) return;
    events_.RecordEvent("bmc_rejected", FormatNodeName(node.id()), node.bmc_error);
    cluster_.changed().Set();
    return;
  }
  node.identity_change_count = cluster_.identity_change_count();
  node.bmc_error = reading->has_watts ? "" : "the BMC reports no watts";
  if (reading->has_watts && reading->power_state == BmcPowerState::kOn) {
    node.last_powered_watts = reading->watts;
  }
  const double joules = ledger_.AddReading(node, *reading, reading_time);
  if (reading->has_joules) {
    node.metered_joules = reading->joules;
  } else if (reading->has_watts) {
    node.metered_joules = node.metered_joules.value_or(0) + joules;
  }
  BmcHistory& history = histories_.at(node.id());
  if (reading->power_state == BmcPowerState::kOn) {
    history.reported_boot_id = node.lifecycle.heartbeat_boot_id();
    if (history.power_on_time <= reading_time) {
      history.power_on_time.reset();
      node.unreported_boot_id.reset();
    }
  } else if (!reading->has_process_state() && MayStateLag(node, reading_time)) {
    reading->power_state = BmcPowerState::kOn;
    node.unreported_boot_id = node.record().boot_id;
  } else if (history.power_on_time <= reading_time - kMaxBmcStateDelay) {
    node.unreported_boot_id.reset();
  }
  node.SetReading(*std::move(reading), reading_time);
}

std::vector<NodeId> PowerMeter::FindUnmeteredNodes() const {
  std::vector<NodeId> nodes;
  for (const auto& [id, node] : cluster_.nodes()) {
    if (!node.is_metered() && cluster_.IsPowered(node)) nodes.push_back(id);
  }
  return nodes;
}

double PowerMeter::GetNodeWatts(const NodeEntry& node) const {
  if (node.record().is_removed && !node.record().is_removal_pending) return 0;
  if (node.lifecycle.pending_boot()) return GetBootWatts(node);
  if (node.GetBmcPowerState() && node.is_metered()) return node.reading->watts;
  if (!cluster_.IsPowered(node)) return environment_.config().node.off_watts;
  double watts = environment_.config().node.idle_watts;
  for (size_t index = 0; const DiskReport& disk : node.observation.disks) {
    watts += GetDiskWatts(GetDiskPower(environment_, node.record(), index++), disk.state);
  }
  return node.is_running() && node.is_metered() ? watts : std::max(watts, node.last_powered_watts);
}

double PowerMeter::GetClusterWatts() const {
  double watts = 0;
  for (const auto& [id, node] : cluster_.nodes()) watts += GetNodeWatts(node);
  return watts;
}

double PowerMeter::GetBootWatts(const NodeEntry& node) const {
  return environment_.config().node.boot_watts +
         node.record().disk_count * GetMaxDiskPower(environment_, node.record()).spin_up_watts;
}

double PowerMeter::GetReservedBootWatts(const NodeEntry& node) const {
  const NodeConfig& server = environment_.config().node;
  return GetBootPeakWatts(server, GetMaxDiskPower(environment_, node.record()),
                          node.record().disk_count) -
         server.off_watts;
}

double PowerMeter::GetReservedWatts(const NodeEntry& node) const {
  if (node.lifecycle.pending_boot() || IsRestartPending(node.record())) {
    return GetReservedBootWatts(node);
  }
  const NodeConfig& server = environment_.config().node;
  return GetPeakWatts(server, GetMaxDiskPower(environment_, node.record()),
                      node.record().disk_count) -
         server.off_watts;
}

bool PowerMeter::WouldExceedCap(const NodeEntry& node) const {
  const std::optional<PowerCap>& cap = limits_.cap();
  if (!cap) return false;
  // Only a power-on shows whether a server in the outage has power again, so that is exempt.
  if (const auto& shed = limits_.outage_shed(); shed && !IsInOutage(*shed, node)) {
    const uint32_t powered_count =
        CountPoweredOutsideOutage(*shed, cluster_) + (cluster_.IsPowered(node) ? 0 : 1);
    if (powered_count > GetOutageLimit(*shed, cluster_)) return true;
  }
  size_t machine_count = 0;
  double watts = 0;
  for (const auto& [id, other] : cluster_.nodes()) {
    if (other.record().is_removed && !other.record().is_removal_pending) continue;
    watts += environment_.config().node.off_watts;
    if (id != node.id() && !cluster_.IsPowered(other)) continue;
    ++machine_count;
    if (!cap->max_watts) continue;
    watts += id == node.id() ? GetReservedBootWatts(node) : GetReservedWatts(other);
  }
  if (!cap->max_watts) return !cap->Allows(machine_count, watts);
  // A real server can draw more than the configured watts.
  const double metered_watts = GetClusterWatts() + GetBootWatts(node) - GetNodeWatts(node);
  return !cap->Allows(machine_count, std::max(watts, metered_watts));
}

Duration PowerMeter::GetPollInterval(const NodeEntry& node) const {
  const bool is_stopping = limits_.is_powering_off() ||
                           node.power_state() == NodePowerState::kOff ||
                           node.lifecycle.power_off_revision() != 0;
  if (is_stopping && cluster_.IsPowered(node)) {
    return node.has_standard_bmc() ? kWattCapPollInterval : kShutdownPollInterval;
  }
  const std::optional<PowerCap>& cap = limits_.cap();
  if (cap && cap->max_watts) return kWattCapPollInterval;
  return std::max(kSteadyPollInterval, environment_.config().controller.min_plan_interval);
}

Task<> PowerMeter::PollPeriodically() {
  for (;;) {
    Duration delay = kMaxPollDelay;
    for (auto& [id, node] : cluster_.nodes()) {
      const Duration interval = GetPollInterval(node);
      delay = std::min(delay, interval);
      const TimePoint poll_time = poll_times_[id];
      if (poll_time < node.lifecycle.state_change_time() ||
          environment_.GetTime() - poll_time >= interval) {
        tasks_.Spawn(PollNode(node));
      }
    }
    co_await environment_.clock().SleepFor(delay);
  }
}

}  // namespace spindown
