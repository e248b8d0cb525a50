#include "manager/snapshot/snapshot_reader.h"

#include "base/byte_ranges.h"
#include "base/payload_cursor.h"
#include "base/result_macros.h"
#include "manager/read/queue_timeout.h"

namespace spindown::manager {
namespace {

constexpr Duration kMinQueueTimeout = 2s;

// `data` holds the parts of `range` outside of `zero_ranges`.
Payload InsertZeros(ByteRange range, const Payload& data, std::span<const ByteRange> zero_ranges) {
  PayloadCursor cursor(data);
  Payload contents;
  for (const ByteRange zeros : zero_ranges) {
    contents.Append(cursor.Take(zeros.offset - range.offset - contents.size()));
    contents.Append(Payload::FromZeros(zeros.length));
  }
  contents.Append(cursor.Take(range.length - contents.size()));
  return contents;
}

}  // namespace

Result<> SnapshotReader::CheckSnapshot(Version version, const std::string& name) const {
  if (runs_.HasSnapshot(version) &&
      (name.empty() || volume_.record().FindSnapshot(name) != nullptr)) {
    return {};
  }
  return MakeError(ErrorCode::kIoError, "the snapshot of volume {} is deleted or lost",
                   volume_.record().name);
}

Result<SnapshotReader::Plan> SnapshotReader::PlanRead(Version version, ByteRange range) const {
  SPINDOWN_RETURN_IF_ERROR(CheckSnapshot(version));
  const uint64_t unit_size = store_.layout().unit_size();
  Plan plan;
  for (uint64_t offset = range.offset; offset < range.end();) {
    const ByteRange part = GetAlignedPrefix(MakeRange(offset, range.end()), unit_size);
    offset = part.end();
    VersionedRange source{part, version};
    if (const auto unit = store_.table().FindPreserved({part.offset / unit_size, version})) {
      ++plan.preserved_count;
      if (unit->contents == SlotContents::kZeros) {
        AppendMerged(plan.zero_ranges, part);
        continue;
      }
      if (unit->contents != SlotContents::kData) {
        return MakeError(ErrorCode::kIoError,
                         "every copy of offset {} of a snapshot of volume {} is destroyed",
                         part.offset, volume_.record().name);
      }
      const uint64_t slot_offset = store_.layout().GetSlotRange(unit->slot_index).offset;
      source = {{slot_offset + (part.offset % unit_size), part.length}};
    }
    if (!plan.sources.empty() && plan.sources.back().range.end() == source.range.offset) {
      plan.sources.back().range.length += source.range.length;
    } else {
      plan.sources.push_back(source);
    }
  }
  return plan;
}

// The head of the queue has no timeout, because smaller reads would take the bytes that have become
// available while it waited.
Task<Result<Semaphore::Permit>> SnapshotReader::AcquireReadBytes(ByteRange range,
                                                                 TimePoint issue_time,
                                                                 bool is_urgent) {
  if (is_urgent) {
    co_return co_await Semaphore::Awaiter(urgent_read_bytes_, range.length, issue_time);
  }
  const std::optional<Semaphore::Permit> turn =
      co_await AcquireWithTimeout(volume_, read_bytes_turn_, issue_time, kMinQueueTimeout);
  if (!turn) {
    co_return MakeError(ErrorCode::kTimeout,
                        "the snapshot read at offset={} has queued for too long", range.offset);
  }
  co_return co_await read_bytes_.Acquire(range.length);
}

Task<Result<Payload>> SnapshotReader::Read(ReadSnapshotRequest request) {
  const Version version = request.version;
  const ByteRange range = request.range;
  const bool is_urgent = request.is_urgent;
  const TimePoint issue_time = volume_.model_clock().GetTime() - request.age;
  if (const Result<> loaded = co_await store_.LoadTable(); !loaded) co_return ForwardError(loaded);
  const Result<Semaphore::Permit> permit = co_await AcquireReadBytes(range, issue_time, is_urgent);
  if (!permit) co_return ForwardError(permit);
  if (const Result<> listed = CheckSnapshot(version, request.snapshot_name); !listed) {
    co_return ForwardError(listed);
  }
  if (!request.snapshot_name.empty() && !limiter_.TryAdmit(range.length)) {
    const Semaphore::Permit turn = co_await limiter_turn_.Acquire();
    co_await limiter_.Admit(range.length);
  }
  Semaphore::Permit node_permit;
  MemoryCharge charge(volume_.host().runtime.memory, MemoryUse::kSnapshots);
  Result<Plan> plan = PlanRead(version, range);
  while (plan) {
    const size_t preserved_count = plan->preserved_count;
    charge.SetSize(is_urgent ? range.length : 0);
    const Result<Payload> data = co_await (
        is_urgent ? io_.Read(plan->sources, IoPriority::kClientRead)
                  : io_.ReadWithinBudget(plan->sources, IoPriority::kBackground,
                                         volume_.host().snapshot_read_bytes, node_permit));
    charge.SetSize(range.length);
    // A later manager may have overwritten a home during the read.
    co_await barrier_.Pass();
    // So may this one, if it has preserved a unit meanwhile.
    plan = PlanRead(version, range);
    if (plan && plan->preserved_count == preserved_count) {
      if (!data) co_return data;
      co_return InsertZeros(range, *data, plan->zero_ranges);
    }
    volume_.RecordProbe("snapshot.read_repeated");
  }
  co_return ForwardError(plan);
}

Task<Result<std::vector<ByteRange>>> SnapshotReader::FindChanges(ByteRange range,
                                                                 Version base_version,
                                                                 Version version) {
  Result<> status = co_await store_.LoadTable();
  if (status) status = CheckSnapshot(base_version);
  if (status && version != kLatestVersion) status = CheckSnapshot(version);
  if (!status) co_return ForwardError(status);
  co_return store_.table().FindChanges(range, base_version, version);
}

}  // namespace spindown::manager
