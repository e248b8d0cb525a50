#include "policy/sleep/cycle_budget.h"

#include <algorithm>
#include <utility>

namespace spindown {
namespace {

constexpr Duration kDay = 24h;

void AccrueCycles(const ClusterModel& model, Duration elapsed, NodeModel& node) {
  const double daily_cycles = model.config.policy.max_disk_cycles_per_day;
  const Duration repayment_time = std::clamp(kDay - node.budget_age, Duration::zero(), elapsed);
  const double share = ((kParameters.cycles.planned_cycle_share * ToSeconds(elapsed)) -
                        (kParameters.cycles.initial_cycle_share * ToSeconds(repayment_time))) /
                       ToSeconds(kDay);
  node.budget_age = std::min(kDay, node.budget_age + elapsed);
  for (DiskModel& disk : node.disks) {
    // The lower bound keeps a crash loop of the node from costing weeks of sleep.
    disk.cycle_credit =
        std::clamp(disk.cycle_credit + (share * daily_cycles), -daily_cycles, daily_cycles);
  }
}

void InitializeBudget(ClusterModel& model, NodeModel& node) {
  node.charged_boot_id = node.boot_id;
  for (DiskModel& disk : node.disks) {
    disk.cycle_credit =
        kParameters.cycles.initial_cycle_share * model.config.policy.max_disk_cycles_per_day;
  }
  const auto stored = model.stored_cycle_budgets.extract(node.id);
  node.has_unsaved_cycles = stored.empty();
  if (stored.empty()) return;
  const CycleBudgetRecord& record = stored.mapped();
  node.charged_boot_id = record.boot_id;
  node.budget_age = record.age;
  for (size_t index = 0; index < std::min(node.disks.size(), record.credits.size()); ++index) {
    node.disks[index].cycle_credit = record.credits[index];
  }
  AccrueCycles(model, std::max(model.wall_time - record.time, Duration::zero()), node);
}

}  // namespace

void UpdateCycleBudgets(ClusterModel& model) {
  for (NodeModel& node : model.nodes) {
    if (node.disks.empty()) continue;
    if (!node.charged_boot_id) InitializeBudget(model, node);
    // A restart of the process counts too: it cannot be told from a boot.
    const uint64_t boot_count = node.boot_id - std::min(node.boot_id, *node.charged_boot_id);
    node.charged_boot_id = node.boot_id;
    for (DiskModel& disk : node.disks) {
      const uint64_t cycle_count =
          boot_count + disk.spin_up_counter.TakeIncrement(disk.report.spin_up_count);
      disk.cycle_credit -= static_cast<double>(cycle_count);
      if (cycle_count > 0) node.has_unsaved_cycles = true;
    }
    AccrueCycles(model, model.elapsed, node);
  }
}

std::vector<CycleBudgetRecord> TakeChangedCycleBudgets(ClusterModel& model) {
  std::vector<CycleBudgetRecord> records;
  for (NodeModel& node : model.nodes) {
    if (!std::exchange(node.has_unsaved_cycles, false)) continue;
    records.push_back({.id = node.id,
                       .time = model.wall_time,
                       .age = node.budget_age,
                       .boot_id = *node.charged_boot_id});
    for (const DiskModel& disk : node.disks) records.back().credits.push_back(disk.cycle_credit);
  }
  return records;
}

}  // namespace spindown
