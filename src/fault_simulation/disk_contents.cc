#include "fault_simulation/disk_contents.h"

namespace spindown::fault_simulation {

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

}  // namespace spindown::fault_simulation
