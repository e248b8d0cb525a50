#include "extent_store/unit_update.h"

#include <algorithm>

#include "base/byte_ranges.h"
#include "base/checksum.h"
#include "base/device_info.h"
#include "base/payload_cursor.h"

namespace spindown {
namespace {

// Returns all sectors of the physical sectors that `mask` overlaps.
SectorMask ExpandToPhysicalSectors(SectorMask mask) {
  SectorMask expanded = 0;
  VisitSectorRanges(mask, [&](ByteRange range) {
    expanded |= MakeSectorMask(AlignOutward(range, kMaxPhysicalSectorSize));
  });
  return expanded;
}

// Returns the contents of `range` in a unit that held `old_data` before `update`.
Payload BuildContents(const UnitUpdate& update, const Payload& old_data, ByteRange range) {
  if (const WritePiece& part = update.parts.front();
      range == ByteRange{part.offset, part.data.size()}) {
    return part.data;
  }
  Payload contents;
  const auto append_old_data = [&](uint64_t end_offset) {
    const uint64_t offset = range.offset + contents.size();
    if (offset == end_offset) return;
    if (old_data.empty()) {
      contents.Append(Segment{.length = end_offset - offset});
    } else {
      PayloadCursor(old_data).Skip(offset).AppendTo(contents, end_offset - offset);
    }
  };
  for (const auto& [offset, data] : update.parts) {
    if (!range.Overlaps({offset, data.size()})) continue;
    const ByteRange overlap = IntersectRanges(range, {offset, data.size()});
    append_old_data(overlap.offset);
    PayloadCursor(data).Skip(overlap.offset - offset).AppendTo(contents, overlap.length);
  }
  append_old_data(range.end());
  return contents;
}

void AppendPiece(std::vector<WritePiece>& pieces, uint64_t offset, Payload data) {
  if (!pieces.empty() && pieces.back().offset + pieces.back().data.size() == offset) {
    pieces.back().data.Append(data);
  } else {
    pieces.push_back({offset, std::move(data)});
  }
}

}  // namespace

Payload ZeroSectors(const Payload& unit_data, SectorMask mask) {
  Payload result;
  PayloadCursor cursor(unit_data);
  VisitSectorRanges(mask & MakeSectorMask({0, unit_data.size()}), [&](ByteRange range) {
    cursor.AppendTo(result, range.offset - result.size());
    cursor.Skip(range.length);
    result.Append(Segment{.length = range.length});
  });
  cursor.AppendTo(result, unit_data.size() - result.size());
  return result;
}

uint64_t UnitUpdate::CountPartialPhysicalSectors() const {
  uint64_t size = 0;
  VisitSectorRanges(ExpandToPhysicalSectors(ExpandToPhysicalSectors(sectors) & ~sectors),
                    [&](ByteRange range) { size += range.length; });
  return size / kMaxPhysicalSectorSize;
}

std::vector<UnitUpdate> SplitIntoUnits(std::vector<WritePiece> pieces, uint64_t unit_size) {
  if (!std::ranges::is_sorted(pieces, {}, &WritePiece::offset)) {
    std::ranges::sort(pieces, {}, &WritePiece::offset);
  }
  std::vector<UnitUpdate> updates;
  uint64_t max_update_count = 0;
  for (const WritePiece& piece : pieces) {
    max_update_count += DivideRoundingUp((piece.offset % unit_size) + piece.data.size(), unit_size);
  }
  updates.reserve(max_update_count);
  for (WritePiece& piece : pieces) {
    PayloadCursor cursor(piece.data);
    VisitAlignedParts({piece.offset, piece.data.size()}, unit_size, [&](ByteRange part) {
      const ByteRange unit{AlignDown(part.offset, unit_size), unit_size};
      if (updates.empty() || updates.back().unit != unit) updates.emplace_back().unit = unit;
      part.offset -= unit.offset;
      updates.back().sectors |= MakeSectorMask(part);
      WritePiece& added = updates.back().parts.emplace_back();
      added.offset = part.offset;
      if (part.length == piece.data.size()) {
        added.data = std::move(piece.data);
      } else {
        cursor.AppendTo(added.data, part.length);
      }
    });
  }
  return updates;
}

void WritePlan::AddUpdate(const UnitUpdate& update, UnitState state, const Payload& data,
                          bool should_write_zeros) {
  const ByteRange whole_unit{0, update.unit.length};
  const SectorMask other_sectors = MakeSectorMask(whole_unit) & ~update.sectors;
  UnitTransition& transition = transitions.emplace_back();
  if (!state.is_written || other_sectors == 0) {
    Payload contents = BuildContents(update, {}, whole_unit);
    const bool has_data = !contents.IsAllZeros();
    transition.final_state = {.checksum = ComputeStoredChecksum(contents), .is_written = has_data};
    if (has_data || should_write_zeros) {
      AppendPiece(pieces, update.unit.offset, std::move(contents));
    }
    return;
  }

  const SectorMask kept_sectors = other_sectors & ~state.invalid_sectors;
  // `state.checksum` can be of disk format 3, so no term is subtracted from it.
  uint32_t checksum = ComputeStoredChecksum(ZeroSectors(data, ~kept_sectors));
  if (kept_sectors != 0) {
    transition.state_during_write = {state.invalid_sectors | update.sectors, checksum, true};
  }
  for (const WritePiece& part : update.parts) {
    checksum = AddDataChecksums(checksum, ComputeDataChecksum(part.data, part.offset));
  }
  transition.final_state = {state.invalid_sectors & other_sectors, checksum, true};

  const SectorMask written_sectors = ExpandToPhysicalSectors(update.sectors);
  VisitSectorRanges(written_sectors, [&](ByteRange range) {
    AppendPiece(pieces, update.unit.offset + range.offset, BuildContents(update, data, range));
  });
  VisitSectorRanges(ExpandToPhysicalSectors(written_sectors & kept_sectors), [&](ByteRange range) {
    VisitAlignedParts(range, kMaxPhysicalSectorSize, [&](ByteRange sector) {
      saved_sectors.push_back(
          {update.unit.offset + sector.offset, BuildContents(update, data, sector)});
    });
  });
}

}  // namespace spindown
