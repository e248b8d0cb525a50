#include "fault_simulation/reservation_checker.h"

#include "base/byte_ranges.h"
#include "metadata/copy_rule.h"

namespace spindown::fault_simulation {

void ReservationChecker::CheckChanges() {
  const Revision revision = context_.cluster.metadata().revision();
  // A restore can combine a VolumeState with an older VolumeRecord.
  if (context_.scenario.cluster.config.policy.overcommit_ratio == 1 ||
      context_.was_store_replaced || std::exchange(checked_revision_, revision) == revision) {
    return;
  }
  std::map<DiskId, uint64_t> disk_sizes;
  std::set<DiskId> grown_disks;
  for (const VolumeRecord& volume : context_.ListMetadata<VolumeRecord>()) {
    if (volume.chunk_size != 0) CheckUsedChunks(volume);
    for (size_t index = 0; const RunPlacement& run : volume.runs) {
      const uint64_t size = run.GetReservedSize();
      for (const DiskId disk : run.disks) disk_sizes[disk] += size;
      uint64_t& known_size = reserved_sizes_.try_emplace({volume.id, index++}, size).first->second;
      if (std::exchange(known_size, size) < size) {
        grown_disks.insert(run.disks.begin(), run.disks.end());
      }
    }
  }
  for (const DiskId disk : grown_disks) {
    const auto node = context_.GetMetadata<NodeRecord>(disk.node);
    if (disk_sizes[disk] <= node.home_capacity || IsDestroyed(node, disk.index)) continue;
    context_.ReportViolation("reservation: disk {} of {} has reserved {} of {} bytes", disk.index,
                             FormatNodeName(disk.node), disk_sizes[disk], node.home_capacity);
  }
}

// A revert and a snapshot store may exceed a reservation, which the leader then raises.
void ReservationChecker::CheckUsedChunks(const VolumeRecord& volume) {
  constexpr uint64_t kBitsPerWord = 64;
  if (volume.snapshot_unit_size != 0) return;
  const std::vector<uint64_t> bitmap = context_.GetMetadata<VolumeState>(volume.id).used_chunks;
  uint64_t index = 0;
  for (const RunPlacement& run : volume.runs) {
    uint64_t used_size = 0;
    VisitAlignedParts({0, run.range.length}, volume.chunk_size, [&](ByteRange chunk) {
      const uint64_t word = index / kBitsPerWord < bitmap.size() ? bitmap[index / kBitsPerWord] : 0;
      used_size += ((word >> (index++ % kBitsPerWord)) & 1U) * chunk.length;
    });
    if (used_size <= run.GetReservedSize()) continue;
    context_.ReportViolation(
        "reservation: volume {} uses {} bytes from offset {}, but has reserved {}", volume.id,
        used_size, run.range.offset, run.GetReservedSize());
  }
}

}  // namespace spindown::fault_simulation
