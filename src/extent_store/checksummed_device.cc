#include "extent_store/checksummed_device.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/byte_ranges.h"
#include "base/checksum.h"
#include "base/payload_compaction.h"
#include "base/payload_cursor.h"
#include "device/read_batch.h"

namespace spindown {
namespace {

// A batch holds at most this much of the units that it reads.
constexpr uint64_t kMaxWriteBufferSize = 2 * kMiB;
// Bounds the units that one batch makes partly valid.
constexpr uint64_t kMaxPartialUpdateCount = 128;
constexpr uint64_t kMaxZeroedUnitCount = 32768;

// Returns the number of `updates` that form the next batch.
size_t GetBatchSize(std::span<const UnitUpdate> updates, uint64_t max_saved_sector_count) {
  uint64_t partial_count = 0;
  uint64_t saved_sector_count = 0;
  for (size_t index = 0; index < updates.size(); ++index) {
    if (!updates[index].IsPartial()) continue;
    saved_sector_count += updates[index].CountPartialPhysicalSectors();
    if (++partial_count > kMaxPartialUpdateCount) return index;
    if (saved_sector_count > max_saved_sector_count) return index;
  }
  return updates.size();
}

// Unlike AppendMerged, it accepts ranges in any order and preserves their concatenation.
void AppendOrExtendRange(ByteRanges& ranges, ByteRange range) {
  if (ranges.empty() || ranges.back().end() != range.offset) {
    ranges.push_back(range);
  } else {
    ranges.back().length += range.length;
  }
}

}  // namespace

Task<Result<Payload>> ChecksummedDevice::Read(ByteRanges ranges, DataAccess access) {
  return ranges.size() == 1 ? ReadAtOnce(std::move(ranges), access)
                            : ReadInBatches(std::move(ranges), access);
}

Task<Result<Payload>> ChecksummedDevice::ReadInBatches(ByteRanges ranges, DataAccess access) {
  Payload data;
  for (size_t index = 0; index < ranges.size();) {
    ByteRanges batch_ranges;
    for (ReadBatch batch; index < ranges.size() && !batch.IsFull(); ++index) {
      batch.AddRange(AlignOutward(ranges[index], GetUnitSize()), ranges[index].length);
      batch_ranges.push_back(ranges[index]);
    }
    Result<Payload> part = co_await ReadAtOnce(std::move(batch_ranges), access);
    if (!part) co_return part;
    if (index < ranges.size()) *part = CompactPayload(std::move(*part));
    data.Append(*part);
  }
  co_return data;
}

Task<Result<Payload>> ChecksummedDevice::ReadAtOnce(ByteRanges ranges, DataAccess access) {
  UnitReads units = ListUnits(ranges);
  Result<> status = co_await ReadUnits(units, access);
  if (status && std::ranges::any_of(units, &UnitRead::HasFailed)) {
    status = co_await ConfirmFailures(units, access);
  }
  if (!status) co_return ForwardError(status);
  const uint64_t unit_size = GetUnitSize();
  if (auto* const failed = std::ranges::find_if(units, &UnitRead::HasFailed);
      failed != units.end()) {
    probes_.RecordHit("extent_store.checksum_mismatch");
    co_return MakeError(ErrorCode::kCorrupt, "checksum mismatch in the unit at offset={}",
                        failed->index * unit_size);
  }

  Payload data;
  const UnitRead* unit = units.data();
  for (const ByteRange range : ranges) {
    VisitAlignedParts(range, unit_size, [&](ByteRange part) {
      if (unit->index != part.offset / unit_size) ++unit;
      if (unit->state.is_written) {
        PayloadCursor(unit->data).Skip(part.offset % unit_size).AppendTo(data, part.length);
      } else {
        data.Append(Segment{.length = part.length});
      }
    });
  }
  co_return data;
}

Task<Result<ByteRanges>> ChecksummedDevice::FindDamage(ByteRange range, DataAccess access) {
  const uint64_t unit_size = GetUnitSize();
  range = AlignOutward(range, unit_size);
  UnitReads units = ListUnits({&range, 1});
  Result<> status = co_await ReadUnits(units, access);
  if (status && ConvertChecksums(units) && table_.NeedsCommit()) {
    status = co_await table_.Commit(access.context);
  }
  if (status) status = co_await ConfirmFailures(units, access);
  if (!status) co_return ForwardError(status);
  ByteRanges damaged_ranges;
  for (const UnitRead& unit : units) {
    VisitSectorRanges(unit.needed_sectors & unit.state.invalid_sectors, [&](ByteRange part) {
      AppendMerged(damaged_ranges, {(unit.index * unit_size) + part.offset, part.length});
    });
  }
  co_return damaged_ranges;
}

Task<Result<>> ChecksummedDevice::Write(std::vector<WritePiece> pieces, DataAccess access) {
  const std::vector<UnitUpdate> updates = SplitIntoUnits(std::move(pieces), GetUnitSize());
  for (std::span remaining(updates); !remaining.empty();) {
    const size_t count = GetBatchSize(remaining, table_.GetMaxSavedSectorCount());
    Result<> status;
    if (table_.NeedsCommit()) status = co_await table_.Commit(access.context);
    if (status) status = co_await WriteBatch(remaining.first(count), access);
    if (!status) co_return status;
    remaining = remaining.subspan(count);
  }
  co_return {};
}

uint64_t ChecksummedDevice::GetWriteBufferSize(uint64_t piece_count) {
  return std::min(2 * piece_count * GetUnitSize(), kMaxWriteBufferSize);
}

ByteRange ChecksummedDevice::SplitZeroRange(ByteRange range, std::vector<WritePiece>& pieces) {
  const uint64_t begin = std::min(AlignUp(range.offset, GetUnitSize()), range.end());
  const uint64_t end = std::max(AlignDown(range.end(), GetUnitSize()), begin);
  for (const ByteRange part : {MakeRange(range.offset, begin), MakeRange(end, range.end())}) {
    if (part.length > 0) pieces.push_back({part.offset, Payload::FromZeros(part.length)});
  }
  return MakeRange(begin, end);
}

Task<Result<>> ChecksummedDevice::Zero(ByteRange range, DataAccess access) {
  const uint64_t unit_size = GetUnitSize();
  std::vector<WritePiece> pieces;
  const ByteRange units = SplitZeroRange(range, pieces);
  Result<> status = co_await Write(std::move(pieces), access);
  bool needs_discard = !access.is_partial_home;
  for (uint64_t offset = units.offset; status && offset < units.end();) {
    const ByteRange part =
        GetAlignedPrefix(MakeRange(offset, units.end()), kMaxZeroedUnitCount * unit_size);
    offset = part.end();
    const auto written_ranges = co_await table_.units().FindWrittenRanges(part, access.context);
    if (!written_ranges) co_return ForwardError(written_ranges);
    needs_discard |= !written_ranges->empty();
    for (const ByteRange written : *written_ranges) {
      VisitAlignedParts(written, unit_size, [&](ByteRange unit) {
        table_.units().SetState(unit.offset / unit_size, {});
        unrepaired_units_.erase(unit.offset / unit_size);
      });
    }
    if (table_.NeedsCommit()) status = co_await table_.Commit(access.context);
  }
  if (!status || units.length == 0 || !needs_discard) co_return status;
  co_return co_await device_.Discard(units, access.context);
}

ByteRanges ChecksummedDevice::TakeUnrepairedUnits(ByteRange range) {
  const uint64_t unit_size = GetUnitSize();
  ByteRanges units;
  for (auto index = unrepaired_units_.lower_bound(range.offset / unit_size);
       index != unrepaired_units_.end() && *index * unit_size < range.end();
       index = unrepaired_units_.erase(index)) {
    units.push_back({*index * unit_size, unit_size});
  }
  return units;
}

ChecksummedDevice::UnitReads ChecksummedDevice::ListUnits(std::span<const ByteRange> ranges) {
  const uint64_t unit_size = GetUnitSize();
  UnitReads units;
  uint64_t max_unit_count = 0;
  for (const ByteRange range : ranges) {
    max_unit_count += DivideRoundingUp((range.offset % unit_size) + range.length, unit_size);
  }
  units.reserve(max_unit_count);
  for (const ByteRange range : ranges) {
    VisitAlignedParts(range, unit_size, [&](ByteRange part) {
      const uint64_t index = part.offset / unit_size;
      if (units.empty() || units.back().index != index) units.emplace_back().index = index;
      units.back().needed_sectors |= MakeSectorMask({part.offset % unit_size, part.length});
    });
  }
  return units;
}

Task<Result<>> ChecksummedDevice::ReadUnits(std::span<UnitRead> units, DataAccess access) {
  const uint64_t unit_size = GetUnitSize();
  ByteRanges ranges;
  for (UnitRead& unit : units) {
    if (unit.needed_sectors == 0) continue;
    std::optional<UnitState> state = table_.units().FindState(unit.index);
    if (!state) {
      const auto loaded = co_await table_.units().LoadState(unit.index, access.context);
      if (!loaded) co_return ForwardError(loaded);
      state = *loaded;
    }
    unit.state = unit.table_state = *state;
    if (unit.needed_sectors == 0) continue;
    unit.is_read = state->is_written ? (unit.needed_sectors & ~state->invalid_sectors) != 0
                                     : access.is_preallocated;
    if (unit.is_read) AppendOrExtendRange(ranges, {unit.index * unit_size, unit_size});
  }
  if (ranges.empty()) co_return {};
  co_return co_await ReadAndVerifyData(units, ranges, access.context);
}

Task<Result<>> ChecksummedDevice::ReadAndVerifyData(std::span<UnitRead> units,
                                                    const ByteRanges& ranges, IoContext context) {
  const uint64_t unit_size = GetUnitSize();
  Result<Payload> data = co_await device_.Read(ranges, context);
  if (!data) co_return ForwardError(data);
  PayloadCursor cursor(*data);
  for (UnitRead& unit : units) {
    if (!unit.is_read) continue;
    unit.data = data->size() == unit_size ? std::exchange(*data, {}) : cursor.Take(unit_size);
    if (!unit.state.is_written) continue;
    const Payload valid_data = ZeroSectors(unit.data, unit.state.invalid_sectors);
    const uint32_t checksum = ComputeStoredChecksum(valid_data);
    if (checksum == unit.state.checksum) continue;
    if (ComputeCrcChecksum(valid_data) == unit.state.checksum) {
      unit.converted_checksum = checksum;
      continue;
    }
    const Result<UnitState> state = co_await table_.units().format2_reader().LocateDamage(
        unit.index * unit_size, unit.data, unit.state, context);
    if (!state) co_return ForwardError(state);
    unit.state = *state;
  }
  co_return {};
}

bool ChecksummedDevice::ConvertChecksums(std::span<const UnitRead> units) {
  bool has_converted = false;
  for (const UnitRead& unit : units) {
    if (!unit.converted_checksum || table_.units().FindState(unit.index) != unit.state ||
        IsBeingModified({unit.index * GetUnitSize(), GetUnitSize()})) {
      continue;
    }
    UnitState state = unit.state;
    state.checksum = *unit.converted_checksum;
    table_.units().SetState(unit.index, state);
    has_converted = true;
  }
  return has_converted;
}

Task<Result<>> ChecksummedDevice::ConfirmFailures(std::span<UnitRead> units, DataAccess access) {
  for (UnitRead& unit : units) {
    const ByteRange range{unit.index * GetUnitSize(), GetUnitSize()};
    while (unit.HasFailed()) {
      if (const Result<> read = co_await ReadUnits({&unit, 1}, access); !read) co_return read;
      if (!unit.HasFailed()) break;
      if (table_.units().FindState(unit.index).value_or(unit.table_state) != unit.table_state) {
        continue;
      }
      if (!IsBeingModified(range)) break;
      while (IsBeingModified(range)) co_await modification_ended_.Wait();
    }
  }
  co_return {};
}

Task<Result<>> ChecksummedDevice::WriteBatch(std::span<const UnitUpdate> updates,
                                             DataAccess access) {
  const auto is_locked = [&](const UnitUpdate& update) { return IsBeingModified(update.unit); };
  while (std::ranges::any_of(updates, is_locked)) co_await modification_ended_.Wait();
  Modification modification;
  modification.updates = updates;
  modifications_.push_back(modification);
  const absl::Cleanup notify_waiters = [this] { modification_ended_.NotifyAll(); };

  UnitReads units(updates.size());
  for (size_t index = 0; index < updates.size(); ++index) {
    const ByteRange unit = updates[index].unit;
    units[index].index = unit.offset / unit.length;
    units[index].needed_sectors = MakeSectorMask({0, unit.length}) & ~updates[index].sectors;
  }
  WritePlan plan;
  plan.transitions.reserve(updates.size());
  plan.pieces.reserve(updates.size());
  const size_t max_part_size = kMaxWriteBufferSize / GetUnitSize();
  for (size_t index = 0; index < units.size(); index += max_part_size) {
    const auto part =
        std::span(units).subspan(index, std::min(max_part_size, units.size() - index));
    Result<> status = co_await ReadUnits(part, access);
    // The write makes damage final, so one bad transfer must not cause it.
    if (status && std::ranges::any_of(part, &UnitRead::HasNewDamage)) {
      status = co_await ReadUnits(part, access);
    }
    if (status) status = PlanUpdates(updates.subspan(index, part.size()), part, access, plan);
    if (!status) co_return status;
  }

  const uint64_t new_count = std::ranges::count_if(units, [](const UnitRead& unit) {
    return unit.needed_sectors != 0 && unit.state.is_written && !unit.table_state.is_partly_valid();
  });
  if (new_count > 0 && table_.units().partly_valid_unit_count() + reserved_unit_count_ + new_count >
                           table_.geometry().GetMaxPartlyValidUnitCount()) {
    co_return MakeError(ErrorCode::kLimitExceeded, "too many units are partly valid");
  }
  reserved_unit_count_ += new_count;
  const absl::Cleanup release_units = [&] { reserved_unit_count_ -= new_count; };

  bool needs_commit = false;
  for (size_t index = 0; index < units.size(); ++index) {
    const std::optional<UnitState>& state = plan.transitions[index].state_during_write;
    if (state) table_.units().SetState(units[index].index, *state);
    needs_commit |= state.has_value();
  }
  const Result<> written =
      co_await (needs_commit ? table_.CommitAndWriteData(std::move(plan.saved_sectors),
                                                         std::move(plan.pieces), access.context)
                             : table_.WriteData(std::move(plan.pieces), access.context));
  if (!written) co_return written;
  for (size_t index = 0; index < units.size(); ++index) {
    const UnitState& state = plan.transitions[index].final_state;
    table_.units().SetState(units[index].index, state);
    if (!state.is_partly_valid()) {
      unrepaired_units_.erase(units[index].index);
    } else if (units[index].HasNewDamage()) {
      unrepaired_units_.insert(units[index].index);
    }
  }
  co_return {};
}

Result<> ChecksummedDevice::PlanUpdates(std::span<const UnitUpdate> updates,
                                        std::span<UnitRead> units, DataAccess access,
                                        WritePlan& plan) {
  const uint64_t max_count = table_.geometry().GetMaxPartlyValidUnitCount();
  for (size_t index = 0; index < updates.size(); ++index) {
    UnitRead& unit = units[index];
    if (unit.HasNewDamage()) probes_.RecordHit("extent_store.damage_found_by_write");
    // Only a repair reduces the count after damage, so half of the space is kept for intact units.
    if (unit.needed_sectors != 0 && unit.state == kDamagedUnit &&
        table_.units().partly_valid_unit_count() >= max_count / 2) {
      return MakeError(ErrorCode::kCorrupt, "the unit at offset={} must be repaired first",
                       updates[index].unit.offset);
    }
    // A unit that holds zeros already need not be padded with them.
    if (unit.is_read && !unit.state.is_written) unit.state.is_written = unit.data.IsAllZeros();
    plan.AddUpdate(updates[index], unit.state, unit.data, access.is_preallocated);
    unit.data = {};
  }
  return {};
}

bool ChecksummedDevice::IsBeingModified(ByteRange unit) const {
  return std::ranges::any_of(modifications_, [&](const Modification& modification) {
    return std::ranges::binary_search(modification.updates, unit, {}, &UnitUpdate::unit);
  });
}

}  // namespace spindown
