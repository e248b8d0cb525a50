#include "fault_simulation/disk_contents.h"

#include <algorithm>

namespace spindown::fault_simulation {
namespace {

bool IsHomeRegionEmpty(const VirtualStorage& storage, uint32_t disk_index) {
  return std::ranges::all_of(storage.ListFiles(), [&](const std::string& name) {
    return !name.starts_with(fmt::format("disk{:02}.homes", disk_index)) ||
           storage.GetContents(name).ListStoredRanges().empty();
  });
}

}  // namespace

void VisitStoredSectors(const VirtualStorage& storage,
                        const std::function<void(std::string_view, bool)>& visit) {
  for (const std::string& name : storage.ListFiles()) {
    const SparseContents& contents = storage.GetContents(name);
    const bool is_log = name.ends_with(".log");
    for (const ByteRange range : contents.ListStoredRanges()) {
      const Payload stored = contents.Read(range);
      const std::string_view bytes = stored.segments().front().bytes();
      for (uint64_t offset = AlignUp(range.offset, kSectorSize); offset < range.end();
           offset += kSectorSize) {
        if (offset + kSectorSize <= range.offset + bytes.size()) {
          visit(bytes.substr(offset - range.offset, kSectorSize), is_log);
        } else {
          visit(contents.Read({offset, kSectorSize}).ToString(), is_log);
        }
      }
    }
  }
}

void RecordStorageChange(SimulationContext& context, SimulatedServer& server) {
  context.storage_change_process_ids[server.id()] = server.start_count();
  context.loss_acceptances.clear();
  std::erase_if(context.erased_homes,
                [&](const VolumeHome& home) { return home.node == server.id(); });
  for (const VolumeState& state : context.ListMetadata<VolumeState>()) {
    for (const RunState& run : state.runs) {
      for (const HomeRecord& home : run.homes) {
        if (home.disk.node == server.id() && home.is_readable && home.watermark > Version{} &&
            IsHomeRegionEmpty(server.storage(), home.disk.index)) {
          context.erased_homes.insert({state.id, home.id, server.id()});
        }
      }
    }
  }
}

}  // namespace spindown::fault_simulation
