#pragma once

#include <absl/container/btree_set.h>
#include <boost/intrusive/list.hpp>

#include "extent_store/home_table.h"
#include "extent_store/unit_update.h"

namespace spindown {

struct DataAccess {
  IoContext context;
  // An unwritten unit then costs the same I/O as one that was written with zeros.
  bool is_preallocated = false;
  // Zeroing an unwritten range discards nothing. A copy does that for most of a sparse run.
  bool is_partial_home = false;
};

// Reads and writes the data of a home region under the checksums of its HomeTable, which must be
// mounted. Offsets are device offsets. A write is durable once the table is committed. A crash
// before that can damage the sectors that it overwrites, and no others.
class ChecksummedDevice {
 public:
  explicit ChecksummedDevice(const HomeTableOptions& options)
      : device_(options.device), probes_(options.runtime.probes), table_(options) {}

  HomeTable& table() { return table_; }
  uint64_t GetUnitSize() { return table_.units().layout().unit_size; }

  // Returns the concatenated contents of `ranges`. Fails with kCorrupt unless each sector holds
  // what was last written to it.
  Task<Result<Payload>> Read(ByteRanges ranges, DataAccess access);
  // Returns the sectors for which Read fails, in the units that `range` overlaps. Replaces
  // the checksums of earlier disk formats in the intact units.
  Task<Result<ByteRanges>> FindDamage(ByteRange range, DataAccess access);
  // While too many units are partly valid, a write to part of a unit fails: with kCorrupt if that
  // is damaged, and otherwise with kLimitExceeded.
  Task<Result<>> Write(std::vector<WritePiece> pieces, DataAccess access);
  // Returns the memory for the units that a Write of `piece_count` pieces reads.
  uint64_t GetWriteBufferSize(uint64_t piece_count);
  // Makes `range` read as zeros. Its whole units become unwritten.
  Task<Result<>> Zero(ByteRange range, DataAccess access);
  // Returns the whole units of `range`, and appends zeros for the rest of it to `pieces`.
  ByteRange SplitZeroRange(ByteRange range, std::vector<WritePiece>& pieces);
  // Returns the units that overlap `range`, in which a write has found damage since the last call,
  // and that still have some. Reclaim by itself heals the units that a crash has torn.
  ByteRanges TakeUnrepairedUnits(ByteRange range);

 private:
  struct UnitRead {
    SectorMask needed_sectors = 0;
    UnitState table_state;
    UnitState state;  // What `data` matches. It differs from `table_state` after damage.
    uint64_t index = 0;
    Payload data;  // Empty unless the unit was read.
    bool is_read = false;
    // Set if `data` matches a checksum of disk format 2 or 3: its current equivalent.
    std::optional<uint32_t> converted_checksum;

    bool HasNewDamage() const { return state != table_state; }
    bool HasFailed() const { return (needed_sectors & state.invalid_sectors) != 0; }
  };
  using UnitReads = absl::InlinedVector<UnitRead, 2>;

  // A write in progress. No other write to its units may start.
  struct Modification : boost::intrusive::list_base_hook<
                            boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    std::span<const UnitUpdate> updates;
  };

  // Like Read, with the buffers of all `ranges` in memory at once.
  Task<Result<Payload>> ReadAtOnce(ByteRanges ranges, DataAccess access);
  Task<Result<Payload>> ReadInBatches(ByteRanges ranges, DataAccess access);
  UnitReads ListUnits(std::span<const ByteRange> ranges);
  // Sets the states and the data of those `units` that have needed sectors.
  Task<Result<>> ReadUnits(std::span<UnitRead> units, DataAccess access);
  // Reads `ranges` into the `units` that have `is_read` set. A checksum mismatch updates `state`.
  Task<Result<>> ReadAndVerifyData(std::span<UnitRead> units, const ByteRanges& ranges,
                                   IoContext context);
  // Stores the `converted_checksum` of each unit that is unchanged. Returns false if there is none.
  bool ConvertChecksums(std::span<const UnitRead> units);
  // Reads each failed unit again, until no concurrent write explains the failure.
  Task<Result<>> ConfirmFailures(std::span<UnitRead> units, DataAccess access);
  Task<Result<>> WriteBatch(std::span<const UnitUpdate> updates, DataAccess access);
  // Adds `updates` to `plan`, and frees the data of their `units`.
  Result<> PlanUpdates(std::span<const UnitUpdate> updates, std::span<UnitRead> units,
                       DataAccess access, WritePlan& plan);
  bool IsBeingModified(ByteRange unit) const;

  BlockDevice& device_;
  Probes& probes_;
  HomeTable table_;
  boost::intrusive::list<Modification, boost::intrusive::constant_time_size<false>> modifications_;
  WaitQueue modification_ended_;
  absl::btree_set<uint64_t> unrepaired_units_;  // A subset of the partly valid ones.
  // An upper bound of the units that the writes in progress make partly valid.
  uint64_t reserved_unit_count_ = 0;
};

}  // namespace spindown
