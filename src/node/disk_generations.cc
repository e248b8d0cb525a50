#include "node/disk_generations.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <vector>

#include "metadata/records.h"

namespace spindown {
namespace {

constexpr size_t kRegionsPerDisk = 2;

bool IsLogRegion(size_t region_index) { return region_index % kRegionsPerDisk == 0; }

VersionedDevice& GetRegion(DiskArray& disks, size_t region_index) {
  Disk& disk = disks.GetDisk(region_index / kRegionsPerDisk);
  return IsLogRegion(region_index) ? disk.GetLogRegion() : disk.GetHomeRegion();
}

// The result has one generation for each region.
Task<Result<Stored<DiskGenerationRecord>>> LoadGenerations(const NodeOptions& options,
                                                           NodeId node) {
  auto stored = co_await GetRecord<DiskGenerationRecord>(options.metadata, node);
  if (HasError(stored, ErrorCode::kNotFound)) stored = Stored<DiskGenerationRecord>();
  if (stored) stored->record.generations.resize(kRegionsPerDisk * options.disks.GetDiskCount());
  co_return stored;
}

}  // namespace

Task<Result<>> CheckDiskGenerations(const NodeOptions& options, NodeRecord& record) {
  const auto stored = co_await LoadGenerations(options, record.id);
  if (!stored) co_return ForwardError(stored);
  const std::vector<uint64_t>& expected = stored->record.generations;
  std::vector<Future<Result<uint64_t>>> reads;
  reads.reserve(expected.size());
  for (size_t index = 0; index < expected.size(); ++index) {
    reads.push_back(GetRegion(options.disks, index).ReadGeneration());
  }
  for (size_t index = 0; index < expected.size(); ++index) {
    const Result<uint64_t> generation = co_await reads[index];
    if (!generation || *generation >= expected[index]) continue;
    options.runtime.probes.RecordHit("node.outdated_disk");
    spdlog::warn("the {} file of disk {} is empty or rolled back: generation={}, expected {}",
                 IsLogRegion(index) ? "log" : "home", index / kRegionsPerDisk, *generation,
                 expected[index]);
    record.unplanned_boot_id = record.boot_id;
    if (IsLogRegion(index)) record.log_reset_boot_ids.at(index / kRegionsPerDisk) = record.boot_id;
  }
  co_return {};
}

Task<Result<DiskGenerationRecord>> AdvanceDiskGenerations(const NodeOptions& options, NodeId node,
                                                          TimePoint deadline) {
  auto stored = co_await LoadGenerations(options, node);
  if (!stored) co_return ForwardError(stored);
  std::vector<uint64_t>& generations = stored->record.generations;
  std::vector<Future<Result<uint64_t>>> updates;
  updates.reserve(generations.size());
  for (size_t index = 0; index < generations.size(); ++index) {
    updates.push_back(GetRegion(options.disks, index).AdvanceGeneration(generations[index]));
  }
  for (size_t index = 0; index < generations.size(); ++index) {
    const Future<Result<uint64_t>>& update = updates[index];
    if (update.is_ready() ||
        co_await options.runtime.clock.WaitUntil(update.completed(), deadline)) {
      generations[index] = (co_await update).value_or(generations[index]);
    }
  }
  co_return std::move(stored->record);
}

Task<Result<>> StoreDiskGenerations(const NodeOptions& options, NodeId node,
                                    DiskGenerationRecord record) {
  auto stored = co_await LoadGenerations(options, node);
  if (!stored) co_return ForwardError(stored);
  std::ranges::transform(record.generations, stored->record.generations, record.generations.begin(),
                         std::ranges::max);
  if (record.generations == stored->record.generations) co_return {};
  stored->record = std::move(record);
  const Result<Revision> committed = co_await SwapRecord(options.metadata, node, *stored);
  if (!committed) co_return ForwardError(committed);
  co_return {};
}

}  // namespace spindown
