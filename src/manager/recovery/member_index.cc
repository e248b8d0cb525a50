#include "manager/recovery/member_index.h"

#include <utility>
#include <vector>

#include "base/byte_ranges.h"
#include "rpc/log_index_packing.h"

namespace spindown::manager {
namespace {

// A timeout discards the earlier pages, so a busy link must not cause one.
constexpr CallTimeout kFetchTimeout = MakeSilenceTimeout(3s);
// A request to a silent node releases its slot, so that it does not delay those to other nodes.
constexpr Duration kMaxSlotTime = 100ms;

void StoreRecord(const StreamRecord& stream, const LogIndexEntry& entry, StreamRecords& records) {
  const Redirect record =
      Redirect::Make(entry.range, entry.is_zero, entry.version, {stream.id, entry.index});
  const uint64_t position = entry.index - stream.start_index;
  if (position < records.size()) {
    records[position] = record;
  } else {
    records.resize(position);
    records.push_back(record);
  }
}

}  // namespace

Task<Result<MemberIndex>> FetchMemberIndex(VolumeContext& volume, StreamRecord stream,
                                           size_t member, StreamRecords* records) {
  Semaphore::Permit permit = co_await volume.host().index_fetch_slots.Acquire();
  DiskStatus& disk = volume.host().cluster.GetDisk(stream.members[member].disk);
  const BootId boot_id = disk.boot_id;
  FetchLogIndexRequest request{.disk_index = disk.id.index,
                               .stream = stream.id,
                               .first_index = stream.start_index,
                               .accepts_packed_entries = true};
  std::vector<ByteRange> record_indexes;
  auto call = volume.CallNode(disk, boot_id, request, kFetchTimeout);
  while (true) {
    if (!call.is_ready() && !co_await volume.clock().WaitFor(call.completed(), kMaxSlotTime)) {
      permit = {};
    }
    Result<FetchLogIndexResponse> page = co_await call;
    if (!page) {
      // The logger may only be parsing its summaries after a boot.
      if (!HasError(page, ErrorCode::kTimeout)) volume.HandleDiskError(disk, page.error());
      co_return ForwardError(page);
    }
    UnpackLogIndexEntries(*page);
    const bool has_more = page->has_more && !page->entries.empty();
    if (has_more) {
      request.first_index = page->entries.back().index + 1;
      call = volume.CallNode(disk, boot_id, request, kFetchTimeout);
    }
    for (const LogIndexEntry& entry : page->entries) {
      if (entry.index < stream.start_index ||
          entry.index >= stream.end_index.value_or(UINT64_MAX)) {
        continue;
      }
      AppendMerged(record_indexes, {entry.index, 1});
      if (records != nullptr) StoreRecord(stream, entry, *records);
    }
    if (!has_more) {
      co_return MemberIndex{boot_id, RangeSet(std::move(record_indexes)),
                            page->committed_end_index};
    }
  }
}

}  // namespace spindown::manager
