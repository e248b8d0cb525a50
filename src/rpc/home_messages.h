#pragma once

// Requests from a manager to an extent store. A request for a disk in standby spins it up and
// waits. kIoError means that the disk has failed. Offsets are volume offsets.

#include <absl/container/inlined_vector.h>

#include <optional>
#include <vector>

#include "base/reserved.h"
#include "base/units.h"
#include "rpc/storage_messages.h"
#include "runtime/storage.h"

namespace spindown {

// Names a home. A request fails with kStaleHome if the home's durable watermark is below
// `minimum_watermark`, which exposes an empty, swapped or rolled-back disk. A home that does not
// exist has watermark 0; a request that accepts this creates it, filled with zeros.
struct HomeReference {
  uint32_t disk_index = 0;
  HomeId id = 0;
  ByteRange run;
  Version minimum_watermark;
  // The home counts as fully written: a request for its unwritten space accesses the disk too.
  bool is_preallocated = false;
  Reserved<bool> is_replacement;
  // A write makes the home incomplete, unless it has `completes_home`. Requests without this flag,
  // and HomeSummary, then see watermark 0.
  bool is_partial = false;
  // A write with `is_partial` and a watermark durably sets the home's stamp to its epoch and
  // sequence. A lower stamp gives kStaleHome too.
  Version minimum_write_stamp;
  // Nonzero: the home is thin. It maps a chunk of this size only while that has written units.
  uint64_t chunk_size = 0;
};

// A home as its disk lists it.
struct HomeSummary {
  HomeKey key;
  ByteRange run;
  Version watermark;
  bool operator==(const HomeSummary&) const = default;
};

// Fails with kCorrupt on a checksum mismatch. Fails with kNotFound if the home was dropped before
// the read completed.
struct ReadHomeRequest {
  static constexpr Method kMethod = Method::kReadHome;
  using Response = DataResponse;

  ManagerHeader header;
  HomeReference home;
  IoPriority priority = IoPriority::kClientRead;
  absl::InlinedVector<ByteRange, 1> ranges;
  // A read that is still queued for the disk after this time is dropped.
  Duration timeout = std::chrono::hours(1);
  bool is_paced = false;  // It counts toward node.max_copy_mib_per_second.
};

struct FindHomeDamageResponse {
  std::vector<ByteRange> damaged_ranges;  // In offset order.
};

// Like a ReadHomeRequest for `range`, but returns the sectors that fail their checksum. They can
// extend beyond `range`, to the ends of its checksum units.
struct FindHomeDamageRequest {
  static constexpr Method kMethod = Method::kFindHomeDamage;
  using Response = FindHomeDamageResponse;

  ManagerHeader header;
  HomeReference home;
  IoPriority priority = IoPriority::kBackground;
  ByteRange range;
};

struct ListHomeDataResponse {
  std::vector<ByteRange> written_ranges;  // In offset order.
  uint64_t unit_size = 0;
  Reserved<bool> rejects_unwritten_reads;
  Version store_version;  // The highest of any WriteHomeRequest whose data the home can return.
};

// Returns the parts of `range` that may hold data. The others read as zeros. It reads no data.
struct ListHomeDataRequest {
  static constexpr Method kMethod = Method::kListHomeData;
  static constexpr uint64_t kMaxLength = 256 * kMiB;
  using Response = ListHomeDataResponse;

  ManagerHeader header;
  HomeReference home;
  ByteRange range;
};

// Writes `pieces` and zeroes `zero_ranges`, all disjoint. If `new_watermark` is set, the request
// then makes itself and the home's earlier writes durable, and raises the durable watermark to that
// value if it is higher. Until then a restart can leave the written sectors damaged, but no others.
// kCorrupt means that damage around the written sectors must be repaired first, and kConflict
// that too many units of the disk are partly valid. kLimitExceeded: the disk's queue is full.
//
// The writes to one home are applied in `sequence` order: one whose sequence does not exceed the
// last accepted one of its epoch gets kOutOfOrder. So does one that still waits for its turn when a
// later one arrives, unless that names it in `awaited_sequence`.
struct WriteHomeRequest {
  static constexpr Method kMethod = Method::kWriteHome;
  using Response = EmptyResponse;

  ManagerHeader header;
  HomeReference home;
  IoPriority priority = IoPriority::kBackground;
  uint64_t sequence = 0;  // Starts at 1.
  std::vector<WritePiece> pieces;
  std::vector<ByteRange> zero_ranges;
  std::optional<Version> new_watermark;
  // Together with `new_watermark`. The home gets kConflict until it has reported its damage.
  bool completes_home = false;
  // The records of the volume's snapshot store up to this version preserve every unit that the
  // request overwrites. It becomes durable no later than any data of the request.
  Version store_version;
  // If not 0, the manager still awaits the requests from this sequence on.
  uint64_t awaited_sequence = 0;

  uint64_t GetDataSize() const {
    uint64_t size = 0;
    for (const WritePiece& piece : pieces) size += piece.data.size();
    return size;
  }
};

// From an extent store to the manager: the home has damage within `range`. Success means that the
// manager has durably scheduled the repair, or that the volume has no such home.
struct ReportHomeDamageRequest {
  static constexpr Method kMethod = Method::kReportHomeDamage;
  using Response = EmptyResponse;

  VolumeId volume = 0;
  Epoch epoch = 0;
  VolumeNonce volume_nonce = 0;
  HomeId home_id = 0;
  ByteRange range;
};

}  // namespace spindown
