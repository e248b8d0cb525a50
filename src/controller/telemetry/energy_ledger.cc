#include "controller/telemetry/energy_ledger.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/text.h"
#include "controller/state/disk_power.h"

namespace spindown {
namespace {

constexpr Duration kFirstSaveDelay = 10s;
constexpr Duration kSaveInterval = 2min;
constexpr Duration kMaxReadingGap = 1min;
constexpr Duration kMaxSlowReadingGap = 4min;  // A reading takes three requests.

uint32_t GetDayKey(EnergyLedger::Day day) {
  return static_cast<uint32_t>((day.time_since_epoch() % EnergyLedger::kRetention).count());
}

}  // namespace

Task<Result<>> EnergyLedger::Load() {
  std::optional<MeterRecord> meters;
  if (Result<> loaded = co_await store_.LoadSingleton(meters); !loaded) co_return loaded;
  if (meters) {
    for (const MeterCounters& counters : meters->counters) counters_[counters.node] = counters;
  }
  day_ = GetToday();
  Result<> loaded = co_await volumes_.LoadNames();
  if (loaded && meters && !meters->has_volume_pages) loaded = co_await MigrateVolumeAccounts();
  if (loaded) loaded = co_await volumes_.StartDay(day_.time_since_epoch().count());
  if (loaded) loaded = co_await AddStoredDay(day_, day_report_);
  if (loaded) tasks_.Spawn(SavePeriodically());
  co_return loaded;
}

double EnergyLedger::AddReading(const NodeEntry& node, const BmcReading& reading,
                                TimePoint reading_time) {
  std::optional<double> seconds;
  const bool may_be_slow = node.has_standard_bmc() && !node.is_bmc_silent;
  if (node.reading &&
      reading_time - node.reading_time <= (may_be_slow ? kMaxSlowReadingGap : kMaxReadingGap) &&
      node.reading->has_watts && reading.has_watts) {
    seconds = ToSeconds(reading_time - node.reading_time) * environment_.config().time_scale;
  }
  if (reading.has_joules) return AddCounters(node, reading, seconds);
  return seconds ? IntegrateWatts(node, reading, *seconds) : 0;
}

void EnergyLedger::CountUnmeteredTime(const NodeEntry& node) {
  const TimePoint now = environment_.GetTime();
  const TimePoint previous_time =
      std::exchange(coverage_times_.try_emplace(node.id(), now).first->second, now);
  if (node.is_metered()) return;
  day_report_.servers[node.id()].unmetered_seconds +=
      ToSeconds(now - previous_time) * environment_.config().time_scale;
}

double EnergyLedger::AddCounters(const NodeEntry& node, const BmcReading& reading,
                                 std::optional<double> seconds) {
  MeterCounters current{
      .node = node.id(), .joules = reading.joules, .system_uuid = reading.system_uuid};
  for (const DiskMeterReading& disk : reading.disks) current.disk_joules += disk.joules;
  const MeterCounters previous =
      std::exchange(counters_.try_emplace(node.id(), current).first->second, current);
  if (!previous.system_uuid.empty() && previous.system_uuid != current.system_uuid) return 0;
  if (current.joules < previous.joules) return 0;  // The period has no baseline either.
  const double joules = current.joules - previous.joules;
  const double disk_joules = GetJoulesIncrease(previous.disk_joules, current.disk_joules);

  double chassis_baseline = joules - disk_joules;
  double disk_baseline = disk_joules;
  if (seconds && node.reading->disks.size() == reading.disks.size()) {
    disk_baseline = EstimateBaseline(node, reading, *seconds);
    JoulesByCause causes;
    AttributeDiskEnergy(planner_.plan(), node.id(), node.is_running(), *node.reading, reading,
                        causes);
    AddCauses(causes);
    if (!node.is_running() || node.lifecycle.state_change_time() > node.reading_time) {
      chassis_baseline = environment_.config().node.idle_watts * *seconds;
    }
  }
  day_report_.disks.Add({disk_joules, disk_baseline});
  day_report_.servers[node.id()].Add({joules, chassis_baseline + disk_baseline});
  return joules;
}

// Such a BMC does not meter the disks, so their saving follows from the states that the node
// reports. A server that is neither running nor off saves nothing.
double EnergyLedger::IntegrateWatts(const NodeEntry& node, const BmcReading& reading,
                                    double seconds) {
  counters_.erase(node.id());  // A counter that returns would count this period again.
  const double watts = std::midpoint(node.reading->watts, reading.watts);
  double baseline_watts = watts;
  if (node.is_running()) {
    EstimateCauses(node, seconds);
    for (size_t index = 0; const DiskReport& disk : node.observation.disks) {
      const PowerCosts power = GetDiskPower(environment_, node.record(), index++);
      if (disk.state == DiskState::kStandby || disk.state == DiskState::kSpinningUp) {
        baseline_watts += power.idle_watts - GetDiskWatts(power, disk.state, disk.is_slot_off);
      }
    }
  } else if (node.reading->power_state == BmcPowerState::kOff &&
             reading.power_state == BmcPowerState::kOff) {
    baseline_watts = environment_.config().node.idle_watts;
    for (size_t index = 0; index < node.record().disk_count; ++index) {
      baseline_watts += GetDiskPower(environment_, node.record(), index).idle_watts;
    }
  }
  day_report_.servers[node.id()].Add({watts * seconds, baseline_watts * seconds});
  return watts * seconds;
}

void EnergyLedger::EstimateCauses(const NodeEntry& node, double seconds) {
  JoulesByCause causes;
  for (uint32_t index = 0; const DiskReport& disk : node.observation.disks) {
    const double joules = GetDiskWatts(GetDiskPower(environment_, node.record(), index), disk.state,
                                       disk.is_slot_off) *
                          seconds;
    causes[GetEnergyCause(planner_.plan(), {node.id(), index++}, disk.state)] += joules;
    day_report_.estimated_disk_joules += joules;
  }
  AddCauses(causes);
}

void EnergyLedger::AddCauses(const JoulesByCause& causes) {
  for (const auto& [cause, joules] : causes) {
    term_joules_[cause] += joules;
    day_report_.cause_joules[std::string(FormatEnum(cause))] += joules;
  }
}

Task<> EnergyLedger::Save() {
  const Semaphore::Permit permit = co_await save_mutex_.Acquire();
  const auto disk_energies = std::exchange(unattributed_, {});
  EnergyDayRecord record{.day = day_.time_since_epoch().count(),
                         .disks = day_report_.disks,
                         .estimated_disk_joules = day_report_.estimated_disk_joules};
  for (const auto& [name, joules] : day_report_.cause_joules) {
    record.causes.push_back({name, joules});
  }
  for (const auto& [node, energy] : day_report_.servers) record.servers.push_back({node, energy});
  MeterRecord meters{.has_volume_pages = true};
  for (const auto& [node, counters] : counters_) meters.counters.push_back(counters);
  Transaction transaction{.puts = {MakePut("", meters), MakePut(GetDayKey(day_), record)}};
  if (GetToday() > day_) {
    day_ = GetToday();
    day_report_ = {};
  }
  const Result<Revision> written = co_await store_.Write(std::move(transaction));
  Result<> saved = co_await volumes_.AddAndSave(disk_energies);
  if (!written) saved = ForwardError(written);
  if (!saved) spdlog::warn("cannot save the energy ledger: {}", saved.error().message);
  if (const int64_t day = day_.time_since_epoch().count(); day != volumes_.day()) {
    saved = co_await volumes_.StartDay(day);
    if (!saved) spdlog::warn("cannot read the energy ledger: {}", saved.error().message);
  }
}

Task<Result<EnergyReport>> EnergyLedger::BuildReport(Day first_day, Day last_day,
                                                     bool includes_volumes) {
  co_await Save();
  EnergyReport report;
  for (Day day = std::max(first_day, day_ - kRetention); day <= std::min(last_day, day_); ++day) {
    Result<> added = co_await AddStoredDay(day, report);
    if (added && includes_volumes) {
      added = co_await volumes_.AddStoredDay(day.time_since_epoch().count(), report.volumes);
    }
    if (!added) co_return ForwardError(added);
  }
  co_return report;
}

EnergyLedger::Day EnergyLedger::GetToday() const {
  return std::chrono::floor<std::chrono::days>(environment_.clock().GetWallTime());
}

// Returns the baseline of the node's disks. A disk that spun throughout is its own baseline.
double EnergyLedger::EstimateBaseline(const NodeEntry& node, const BmcReading& reading,
                                      double seconds) {
  std::vector<Energy>& unattributed = unattributed_[node.id()];
  unattributed.resize(reading.disks.size());
  double total = 0;
  for (size_t index = 0; index < reading.disks.size(); ++index) {
    const DiskMeterReading& previous = node.reading->disks[index];
    const DiskMeterReading& current = reading.disks[index];
    const double joules = GetJoulesIncrease(previous.joules, current.joules);
    const bool has_spun = IsSpinning(previous.state) && IsSpinning(current.state) &&
                          previous.spin_up_count == current.spin_up_count;
    const double baseline =
        has_spun ? joules : GetDiskPower(environment_, node.record(), index).idle_watts * seconds;
    unattributed[index].Add({joules, baseline});
    total += baseline;
  }
  return total;
}

// Reads one day at a time, because together they can exceed the size of a response.
Task<Result<>> EnergyLedger::MigrateVolumeAccounts() {
  for (uint32_t key = 0; key < kEnergyDayCount; ++key) {
    auto stored = co_await store_.Get<EnergyDayRecord>(key);
    if (HasError(stored, ErrorCode::kNotFound)) continue;
    if (!stored) co_return ForwardError(stored);
    if (stored->record.volumes.empty()) continue;
    if (Result<> moved = co_await volumes_.MigrateAccounts(stored->record); !moved) co_return moved;
    stored->record.volumes.clear();
    const auto written = co_await store_.Write({.puts = {MakePut(key, stored->record)}});
    if (!written) co_return ForwardError(written);
  }
  co_return {};
}

Task<Result<>> EnergyLedger::AddStoredDay(Day day, EnergyReport& report) {
  const auto stored = co_await store_.Get<EnergyDayRecord>(GetDayKey(day));
  if (HasError(stored, ErrorCode::kNotFound)) co_return {};
  if (!stored) co_return ForwardError(stored);
  const EnergyDayRecord& record = stored->record;
  if (record.day != day.time_since_epoch().count()) co_return {};
  report.disks.Add(record.disks);
  report.estimated_disk_joules += record.estimated_disk_joules;
  for (const auto& [name, joules] : record.causes) report.cause_joules[name] += joules;
  for (const auto& [node, energy] : record.servers) report.servers[node].Add(energy);
  co_return {};
}

Task<> EnergyLedger::SavePeriodically() {
  for (Duration interval = kFirstSaveDelay;; interval = kSaveInterval) {
    const Duration until_midnight =
        GetToday() + std::chrono::days(1) - environment_.clock().GetWallTime();
    co_await environment_.clock().SleepFor(std::min(interval, until_midnight));
    co_await Save();
  }
}

}  // namespace spindown
