#pragma once

// Plans the writes to units so that a power cut affects only the overwritten sectors; see "Writes"
// in docs/design/formats/homes.md. Nothing here performs I/O.

#include <absl/container/inlined_vector.h>

#include <optional>
#include <vector>

#include "extent_store/unit_state.h"
#include "runtime/storage.h"

namespace spindown {

// Returns `unit_data` with zeros in the sectors of `mask`.
Payload ZeroSectors(const Payload& unit_data, SectorMask mask);

// The part of a write that is in one unit.
struct UnitUpdate {
  SectorMask sectors = 0;
  ByteRange unit;
  absl::InlinedVector<WritePiece, 1> parts;  // In offset order, relative to `unit`.

  bool IsPartial() const { return sectors != MakeSectorMask({0, unit.length}); }
  uint64_t CountPartialPhysicalSectors() const;
};

// Returns the updates of the disjoint `pieces`, in offset order.
std::vector<UnitUpdate> SplitIntoUnits(std::vector<WritePiece> pieces, uint64_t unit_size);

struct UnitTransition {
  // If set, it must be durable, with WritePlan::saved_sectors, before the write starts.
  std::optional<UnitState> state_during_write;
  UnitState final_state;
};

struct WritePlan {
  // The unit is in `state`, and holds `data`. That may be empty if `update` keeps no valid sector
  // of a written unit. Zeros are written to an unwritten unit only if `should_write_zeros`.
  void AddUpdate(const UnitUpdate& update, UnitState state, const Payload& data,
                 bool should_write_zeros);

  std::vector<UnitTransition> transitions;  // One for each update.
  std::vector<WritePiece> pieces;           // Whole physical sectors.
  // The physical sectors of `pieces` that also hold valid data that is not overwritten.
  std::vector<WritePiece> saved_sectors;
};

}  // namespace spindown
