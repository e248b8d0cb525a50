#include "controller/telemetry/volume_ledger.h"

#include <cmath>
#include <ranges>

#include "controller/state/time_slicer.h"
#include "policy/tables.h"

namespace spindown {
namespace {

constexpr uint32_t kPageSize = VolumeEnergyRecord::kMaxVolumeCount;

std::string FormatDayPrefix(int64_t day) { return fmt::format("{:03}/", day % kEnergyDayCount); }

uint64_t ToMillijoules(double joules) { return std::llround(std::max(joules, 0.0) * 1000); }

std::string FormatLabels(const VolumeRecord& volume) {
  std::string text;
  for (const auto& [key, value] : volume.labels) text.append(key).append("=").append(value) += '\n';
  return text;
}

// Calls visit(id, energy) for each account.
template <typename Visitor>
void VisitAccounts(const VolumeEnergyRecord& page, Visitor visit) {
  VolumeId id = 0;
  const size_t count =
      std::min({page.id_steps.size(), page.millijoules.size(), page.baseline_millijoules.size()});
  for (size_t index = 0; index < count; ++index) {
    visit(id += page.id_steps[index],
          Energy{static_cast<double>(page.millijoules[index]) / 1000,
                 static_cast<double>(page.baseline_millijoules[index]) / 1000});
  }
}

}  // namespace

std::optional<std::string_view> VolumeEnergy::FindLabel(std::string_view key) const {
  for (const auto line : std::views::split(labels, '\n')) {
    const std::string_view label(line);
    if (label.substr(0, label.find('=')) == key && label.size() > key.size()) {
      return label.substr(key.size() + 1);
    }
  }
  return std::nullopt;
}

std::map<DiskId, double> GetDiskShares(const ClusterState& cluster, const VolumeRecord& volume) {
  std::map<DiskId, double> shares;
  for (const RunPlacement& run : volume.runs) {
    for (const DiskId disk : run.disks) {
      const std::vector<DiskOccupancy>& occupancy = cluster.GetNode(disk.node).occupancy;
      if (disk.index >= occupancy.size() || run.GetReservedSize() == 0) continue;
      shares[disk] +=
          static_cast<double>(run.GetReservedSize()) / occupancy[disk.index].placed_bytes;
    }
  }
  return shares;
}

Task<Result<>> VolumeLedger::LoadNames() {
  auto pages = co_await store_.List<VolumeLedgerNamesRecord>();
  if (!pages) co_return ForwardError(pages);
  for (auto& page : *pages) {
    for (VolumeLedgerName& name : page.record.names) names_[name.id] = std::move(name);
  }
  co_return {};
}

// A name without a volume gets an ID from the top of the range, which no volume reaches.
Task<Result<>> VolumeLedger::MigrateAccounts(const EnergyDayRecord& record) {
  std::map<std::string, VolumeId> deleted_ids;
  VolumeId next_id = UINT32_MAX;
  for (auto name = names_.rbegin(); name != names_.rend() && name->first == next_id; ++name) {
    deleted_ids[name->second.name] = next_id--;
  }
  Accounts accounts;
  for (const auto& [name, energy] : record.volumes) {
    const VolumeEntry* const volume = cluster_.FindVolumeByName(name);
    const auto deleted = deleted_ids.find(name);
    VolumeId id = volume == nullptr ? 0 : volume->id();
    if (volume == nullptr) id = deleted == deleted_ids.end() ? next_id-- : deleted->second;
    if (!names_.contains(id)) AddName(id, name);
    accounts[id] = energy;
  }
  if (Result<> saved = co_await SaveNames(); !saved) co_return saved;
  co_return co_await SaveAccounts(record.day, accounts);
}

Task<Result<>> VolumeLedger::StartDay(int64_t day) {
  day_ = day;
  accounts_.clear();
  const std::string prefix = FormatDayPrefix(day);
  const auto pages = co_await store_.List<VolumeEnergyRecord>(/*min_revision=*/0, prefix);
  if (!pages) co_return ForwardError(pages);
  for (const auto& [page, revision] : *pages) {
    if (page.day == day) {
      VisitAccounts(page, [&](VolumeId id, Energy energy) { accounts_[id] = energy; });
      continue;
    }
    const std::string key = MakeKey<VolumeEnergyRecord>(prefix + std::to_string(page.index));
    const auto deleted = co_await store_.Write({.deletes = {key}});
    if (!deleted) co_return ForwardError(deleted);
  }
  for (auto entry = names_.begin(); entry != names_.end();) {
    VolumeLedgerName& name = entry->second;
    const bool is_new_deletion = !name.end_day && cluster_.FindVolume(name.id) == nullptr;
    if (is_new_deletion) name.end_day = day;
    const bool has_expired = name.end_day && *name.end_day + kEnergyDayCount < day;
    if (is_new_deletion || has_expired) unsaved_name_pages_.insert(name.id / kPageSize);
    entry = has_expired ? names_.erase(entry) : std::next(entry);
  }
  co_return {};
}

Task<Result<>> VolumeLedger::AddAndSave(std::map<NodeId, std::vector<Energy>> disk_energies) {
  DiskTable<Energy> byte_energies;
  for (const auto& [id, disks] : disk_energies) {
    const std::vector<DiskOccupancy>& occupancy = cluster_.GetNode(id).occupancy;
    for (uint32_t index = 0; index < std::min(disks.size(), occupancy.size()); ++index) {
      const auto size = static_cast<double>(occupancy[index].placed_bytes);
      if (size > 0) byte_energies[{id, index}].Add(disks[index], 1 / size);
    }
  }
  TimeSlicer slicer(clock_);
  for (auto entry = cluster_.volumes().begin(); entry != cluster_.volumes().end();) {
    const VolumeId id = entry->first;
    const VolumeRecord& record = entry->second.record();
    std::string labels = FormatLabels(record);
    if (const VolumeLedgerName& known = names_[id];
        known.name != record.name || known.labels != labels) {
      AddName(id, record.name, std::move(labels));
    }
    Energy& energy = accounts_[id];
    for (const RunPlacement& run : record.runs) {
      for (const DiskId disk : run.disks) {
        energy.Add(std::as_const(byte_energies)[disk], static_cast<double>(run.GetReservedSize()));
      }
    }
    if (slicer.ShouldYield()) {
      co_await slicer.Yield();
      entry = cluster_.volumes().upper_bound(id);
    } else {
      ++entry;
    }
  }
  if (Result<> saved = co_await SaveNames(); !saved) co_return saved;
  co_return co_await SaveAccounts(day_, accounts_);
}

Task<Result<>> VolumeLedger::AddStoredDay(int64_t day, std::map<VolumeId, VolumeEnergy>& volumes) {
  const auto pages =
      co_await store_.List<VolumeEnergyRecord>(/*min_revision=*/0, FormatDayPrefix(day));
  if (!pages) co_return ForwardError(pages);
  for (const auto& [page, revision] : *pages) {
    if (page.day != day) continue;
    VisitAccounts(page, [&](VolumeId id, Energy energy) {
      const auto [entry, is_new] = volumes.try_emplace(id);
      entry->second.energy.Add(energy);
      if (!is_new) return;
      if (const auto name = names_.find(id); name != names_.end()) {
        entry->second.name = name->second.name;
        entry->second.labels = name->second.labels;
      }
      entry->second.is_deleted = cluster_.FindVolume(id) == nullptr;
    });
    if (pages->size() > 1) co_await TimeSlicer(clock_).Yield();
  }
  co_return {};
}

void VolumeLedger::AddName(VolumeId id, std::string name, std::string labels) {
  names_[id] = {.id = id, .name = std::move(name), .labels = std::move(labels)};
  unsaved_name_pages_.insert(id / kPageSize);
}

Task<Result<>> VolumeLedger::SaveNames() {
  while (!unsaved_name_pages_.empty()) {
    const uint32_t index = *unsaved_name_pages_.begin();
    VolumeLedgerNamesRecord page;
    for (auto name = names_.lower_bound(index * kPageSize);
         name != names_.end() && name->first / kPageSize == index; ++name) {
      page.names.push_back(name->second);
    }
    Transaction transaction{.puts = {MakePut(index, page)}};
    if (page.names.empty()) transaction = {.deletes = {MakeKey<VolumeLedgerNamesRecord>(index)}};
    const auto saved = co_await store_.Write(std::move(transaction));
    if (!saved) co_return ForwardError(saved);
    unsaved_name_pages_.erase(index);
  }
  co_return {};
}

// A volume stays in the page of its ID, so a save that ends early counts no energy twice.
Task<Result<>> VolumeLedger::SaveAccounts(int64_t day, const Accounts& accounts) {
  constexpr size_t kMaxBatchPageCount = 16;
  for (auto account = accounts.begin(); account != accounts.end();) {
    Transaction batch;
    while (account != accounts.end() && batch.puts.size() < kMaxBatchPageCount) {
      VolumeEnergyRecord page{.day = day, .index = account->first / kPageSize};
      for (VolumeId previous_id = 0;
           account != accounts.end() && account->first / kPageSize == page.index; ++account) {
        page.id_steps.push_back(account->first - std::exchange(previous_id, account->first));
        page.millijoules.push_back(ToMillijoules(account->second.joules));
        page.baseline_millijoules.push_back(ToMillijoules(account->second.baseline_joules));
      }
      batch.puts.push_back(MakePut(FormatDayPrefix(day) + std::to_string(page.index), page));
    }
    const auto saved = co_await store_.Write(std::move(batch));
    if (!saved) co_return ForwardError(saved);
  }
  co_return {};
}

}  // namespace spindown
