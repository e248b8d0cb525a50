#include "rpc/log_index_packing.h"

#include <span>
#include <utility>

namespace spindown {
namespace {

constexpr size_t kValuesPerEntry = 4;

}  // namespace

void PackLogIndexEntries(FetchLogIndexResponse& response) {
  std::vector<uint64_t>& values = response.packed_entries;
  values.reserve(kValuesPerEntry * response.entries.size());
  LogIndexEntry previous;
  for (const LogIndexEntry& entry : std::exchange(response.entries, {})) {
    values.push_back(entry.index - previous.index);
    values.push_back(entry.version.value - previous.version.value);
    values.push_back(entry.range.offset / kSectorSize);
    values.push_back((2 * (entry.range.length / kSectorSize)) + (entry.is_zero ? 1 : 0));
    previous = entry;
  }
}

void UnpackLogIndexEntries(FetchLogIndexResponse& response) {
  const std::vector<uint64_t> packed_entries = std::exchange(response.packed_entries, {});
  response.entries.reserve(packed_entries.size() / kValuesPerEntry);
  LogIndexEntry entry;
  for (std::span values(packed_entries); values.size() >= kValuesPerEntry;
       values = values.subspan(kValuesPerEntry)) {
    entry.index += values[0];
    entry.version.value += values[1];
    entry.range = {values[2] * kSectorSize, values[3] / 2 * kSectorSize};
    entry.is_zero = values[3] % 2 == 1;
    response.entries.push_back(entry);
  }
}

}  // namespace spindown
