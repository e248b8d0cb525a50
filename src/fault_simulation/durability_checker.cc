#include "fault_simulation/durability_checker.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "fault_simulation/disk_contents.h"
#include "fault_simulation/rack_checker.h"

namespace spindown::fault_simulation {
namespace {

uint64_t GetFingerprint(std::string_view sector) {
  uint64_t fingerprint = 0;
  std::memcpy(&fingerprint, &sector[kSectorSize - sizeof(fingerprint)], sizeof(fingerprint));
  return fingerprint;
}

}  // namespace

DurabilityChecker::DurabilityChecker(SimulationContext& context) : context_(context) {
  for (const VolumeSpecification& volume : context.scenario.volumes) {
    const uint32_t volume_index = volumes_.size();
    std::vector<Sector>& sectors = volumes_.emplace_back();
    for (uint64_t offset = 0; offset < volume.size; offset += kSectorSize) {
      sectors.push_back({.volume_index = volume_index, .offset = offset});
    }
  }
}

void DurabilityChecker::RecordWriteStart(const HistoryOperation& write) {
  const WriteValue value = write.values.front().value;
  std::array<char, kSectorSize> bytes{};
  for (Sector& sector : GetSectors(write)) {
    if (value != kZeroValue) FillSectors(value, sector.offset, bytes);
    sector.candidates.push_back({value, GetFingerprint({bytes.data(), bytes.size()}), write.client,
                                 write.start_time, Duration::max(), /*has_succeeded=*/false});
  }
}

void DurabilityChecker::RecordWriteEnd(const HistoryOperation& write) {
  const auto is_superseded = [&](const Candidate& other) {
    return write.has_succeeded && other.end_time < write.start_time &&
           (other.has_succeeded || other.client == write.client);
  };
  for (Sector& sector : GetSectors(write)) {
    for (Candidate& candidate : sector.candidates) {
      if (candidate.client != write.client || candidate.start_time != write.start_time) continue;
      candidate.end_time = write.end_time;
      candidate.has_succeeded = write.has_succeeded;
    }
    const auto superseded = std::ranges::remove_if(sector.candidates, is_superseded);
    sector.candidates.erase(superseded.begin(), superseded.end());
  }
}

void DurabilityChecker::CheckTwoCopies() {
  for (const Sector* sector : LocateCopies()) {
    std::vector<NodeId> nodes = ListNodes(sector->log_nodes | sector->home_nodes);
    if (nodes.size() < 2) {
      return ReportSector(*sector, "P1: an acknowledged write is not durable on two machines");
    }
    nodes.insert(nodes.end(), context_.recovered_nodes.begin(), context_.recovered_nodes.end());
    if (!MeetsRackConstraint(context_, sector->volume_index + 1, sector->offset, nodes)) {
      return ReportSector(*sector, "P1: an acknowledged write is not durable in two racks");
    }
  }
}

void DurabilityChecker::CheckLogsAreUnneeded(NodeId node) {
  for (const Sector* sector : LocateCopies()) {
    if (sector->log_nodes[node] && sector->log_nodes.count() <= 2 &&
        sector->home_nodes.count() < 2) {
      return ReportSector(
          *sector, fmt::format("P3: {} powers off with a live log record", FormatNodeName(node)));
    }
  }
}

void DurabilityChecker::CheckFullyReclaimed() {
  const std::vector<VolumeRecord> volumes = context_.ListMetadata<VolumeRecord>();
  for (const Sector* sector : LocateCopies()) {
    if (sector->home_nodes.count() >= volumes[sector->volume_index].replica_count) continue;
    return ReportSector(*sector, "convergence: a home lacks an acknowledged write after reclaim");
  }
}

void DurabilityChecker::CheckReportedCopies(const ReportedCopies& reported) {
  NodeSet counted_nodes = NodeSet().set();
  for (const NodeId node : reported.down_nodes) counted_nodes.reset(node);
  for (const Sector* sector : LocateCopies(!reported.is_damage_detectable)) {
    const auto entry = reported.copy_counts.find(sector->volume_index + 1);
    if (entry == reported.copy_counts.end() || (sector->log_nodes & counted_nodes).count() >= 2 ||
        ((sector->log_nodes | sector->home_nodes) & counted_nodes).count() >= entry->second) {
      continue;
    }
    return ReportSector(*sector, fmt::format("P1: status shows {} copies with down_nodes=[{}]",
                                             entry->second, fmt::join(reported.down_nodes, ",")));
  }
}

std::span<DurabilityChecker::Sector> DurabilityChecker::GetSectors(const HistoryOperation& write) {
  return std::span(volumes_[write.volume - 1])
      .subspan(write.offset / kSectorSize, write.values.front().length / kSectorSize);
}

std::vector<const DurabilityChecker::Sector*> DurabilityChecker::LocateCopies(
    bool counts_damaged_machine) {
  NodeSet initial_nodes;
  if (context_.damaged_node != 0) initial_nodes.set(context_.damaged_node);
  for (const NodeId node : context_.destroyed_rack_nodes) initial_nodes.set(node);
  if (!counts_damaged_machine) initial_nodes.reset();
  std::vector<const Sector*> nonzero_sectors;
  absl::flat_hash_map<uint64_t, Sector*> sectors_by_fingerprint;
  for (std::vector<Sector>& sectors : volumes_) {
    for (Sector& sector : sectors) {
      if (std::ranges::count(sector.candidates, kZeroValue, &Candidate::value) > 0) continue;
      sector.log_nodes = sector.home_nodes = initial_nodes;
      nonzero_sectors.push_back(&sector);
      for (const Candidate& candidate : sector.candidates) {
        sectors_by_fingerprint[candidate.fingerprint] = &sector;
      }
    }
  }
  for (SimulatedServer& server : context_.cluster.servers()) {
    VisitStoredSectors(server.storage(), [&](std::string_view bytes, bool is_log) {
      const auto entry = sectors_by_fingerprint.find(GetFingerprint(bytes));
      if (entry == sectors_by_fingerprint.end()) return;
      (is_log ? entry->second->log_nodes : entry->second->home_nodes).set(server.id());
    });
  }
  return nonzero_sectors;
}

std::vector<NodeId> DurabilityChecker::ListNodes(NodeSet nodes) {
  std::vector<NodeId> ids;
  for (NodeId id = 0; id < nodes.size(); ++id) {
    if (nodes[id]) ids.push_back(id);
  }
  return ids;
}

void DurabilityChecker::ReportSector(const Sector& sector, std::string_view problem) {
  context_.ReportViolation(
      "{}: volume={} offset={} value={:#x} logs=[{}] homes=[{}] damaged_node={}", problem,
      sector.volume_index + 1, sector.offset, sector.candidates.front().value,
      fmt::join(ListNodes(sector.log_nodes), ","), fmt::join(ListNodes(sector.home_nodes), ","),
      context_.damaged_node);
}

}  // namespace spindown::fault_simulation
