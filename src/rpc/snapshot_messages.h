#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/identifiers.h"
#include "base/units.h"
#include "rpc/method.h"
#include "rpc/volume_messages.h"

// Requests to the manager of a volume that concern its snapshots. They are routed like those of
// rpc/volume_messages.h, but no fence affects them. Each one first waits until the manager has
// applied the VolumeRecord of `record_revision` or a later one. kIoError reports only a final loss;
// see kRecoverableLossError.

namespace spindown {

// Answered once a second node has journaled the applied record too.
struct ApplyRecordRequest {
  static constexpr Method kMethod = Method::kApplyRecord;
  using Response = EmptyResponse;

  VolumeId volume = 0;
  Epoch epoch = 0;
  int64_t record_revision = 0;
};

// Chooses the version of a snapshot, and admits no later write until the EndCutRequest or
// `hold_timeout`. The manager keeps that version until it applies a later record, so only the
// successor of `record_revision` may list it, and only while `epoch` is current. Fails with
// kOutOfOrder if the hold ends before a partly sent write does.
struct BeginCutRequest {
  static constexpr Method kMethod = Method::kBeginCut;
  using Response = EmptyResponse;

  VolumeId volume = 0;
  Epoch epoch = 0;
  int64_t record_revision = 0;
  uint64_t cut_id = 0;  // Random and nonzero.
  Duration hold_timeout{};
};

struct EndCutResponse {
  Version version;
  bool was_held = false;  // No write was admitted between the two requests.
};

// Answered once every write up to the version of the cut has committed.
struct EndCutRequest {
  static constexpr Method kMethod = Method::kEndCut;
  using Response = EndCutResponse;

  VolumeId volume = 0;
  Epoch epoch = 0;
  int64_t record_revision = 0;
  uint64_t cut_id = 0;
};

// Like a ReadVolumeRequest. kIoError also means that the snapshot is deleted or lost.
struct ReadSnapshotRequest {
  static constexpr Method kMethod = Method::kReadSnapshot;
  using Response = ReadVolumeResponse;

  VolumeId volume = 0;
  Epoch epoch = 0;
  int64_t record_revision = 0;
  Version version;
  ByteRange range;
  bool is_urgent = false;  // A client of a clone waits, so the read has the priority of a client's.
  Duration age{};          // Since the first attempt, in model time.
  // Set for an export, which the volume's limits apply to. Snapshots can have the same version.
  std::string snapshot_name;
};

struct MapSnapshotResponse {
  std::vector<ByteRange> ranges;  // Sorted, disjoint and within the requested range.
};

// Returns the parts of `range` in which a snapshot may differ from the snapshot of `base_version`,
// or from zeros without one. Fails with kIoError if either is deleted or lost.
struct MapSnapshotRequest {
  static constexpr Method kMethod = Method::kMapSnapshot;
  static constexpr uint64_t kMaxLength = kGiB;
  using Response = MapSnapshotResponse;

  VolumeId volume = 0;
  Epoch epoch = 0;
  int64_t record_revision = 0;
  Version version;
  std::optional<Version> base_version;
  ByteRange range;
  std::string snapshot_name;  // As in ReadSnapshotRequest.
};

// A gateway repeats it for each open export of a snapshot. No schedule deletes the named snapshots
// within kHoldTime. Both durations are model time.
struct HoldSnapshotsRequest {
  static constexpr Method kMethod = Method::kHoldSnapshots;
  static constexpr Duration kInterval = 20s;
  static constexpr Duration kHoldTime = 2min;
  using Response = EmptyResponse;

  VolumeId volume = 0;
  Epoch epoch = 0;
  int64_t record_revision = 0;
  std::vector<std::string> snapshot_names;
};

struct ListSnapshotHoldsResponse {
  std::vector<std::string> snapshot_names;
};

// A manager counts the snapshots that it has found at its start as held then, because it lacks the
// holds of its predecessor.
struct ListSnapshotHoldsRequest {
  static constexpr Method kMethod = Method::kListSnapshotHolds;
  using Response = ListSnapshotHoldsResponse;

  VolumeId volume = 0;
  Epoch epoch = 0;
  int64_t record_revision = 0;
};

}  // namespace spindown
