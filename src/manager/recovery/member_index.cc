#include "manager/recovery/member_index.h"

#include <algorithm>

namespace spindown::manager {
namespace {

constexpr Duration kFetchTimeout = 3s;
// A request to a silent node releases its slot, so that it does not delay those to other nodes.
constexpr Duration kMaxSlotTime = 100ms;

}  // namespace

Task<Result<MemberIndex>> FetchMemberIndex(VolumeContext& volume, StreamRecord stream,
                                           size_t member) {
  Semaphore::Permit permit = co_await volume.host().index_fetch_slots.Acquire();
  DiskStatus& disk = volume.host().cluster.GetDisk(stream.members[member].disk);
  MemberIndex index{.boot_id = disk.boot_id};
  FetchLogIndexRequest request{
      .disk_index = disk.id.index, .stream = stream.id, .first_index = stream.start_index};
  while (true) {
    const auto call = volume.CallNode(disk, index.boot_id, request, kFetchTimeout);
    if (!call.is_ready() && !co_await volume.clock().WaitFor(call.completed(), kMaxSlotTime)) {
      permit = {};
    }
    const Result<FetchLogIndexResponse> page = co_await call;
    if (!page) {
      // The first request after a boot times out while the disk spins up.
      if (!HasError(page, ErrorCode::kTimeout)) volume.HandleDiskError(disk, page.error());
      co_return ForwardError(page);
    }
    const auto sealed_end = std::ranges::lower_bound(
        page->entries, stream.end_index.value_or(UINT64_MAX), {}, &LogIndexEntry::index);
    index.entries.insert(index.entries.end(), page->entries.begin(), sealed_end);
    index.committed_end_index = page->committed_end_index;
    if (!page->has_more || page->entries.empty()) co_return index;
    request.first_index = page->entries.back().index + 1;
  }
}

uint64_t FindFirstMissingIndex(std::span<const LogIndexEntry> entries, uint64_t first_index) {
  auto entry = std::ranges::lower_bound(entries, first_index, {}, &LogIndexEntry::index);
  for (; entry != entries.end() && entry->index == first_index; ++entry) ++first_index;
  return first_index;
}

}  // namespace spindown::manager
