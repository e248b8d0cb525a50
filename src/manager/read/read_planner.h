#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>

#include "manager/state/stream_table.h"

namespace spindown::manager {

class Preserver;
class StateCommitter;

// The state that locates every copy of a volume's data. The objects must outlive their readers.
struct VolumeCopies {
  VolumeContext& volume;
  RunTable& runs;
  StreamTable& streams;
  WriteBuffer& write_buffer;
  StateCommitter& committer;
  Preserver* preserver = nullptr;  // Set once the volume can have snapshots.
};

// A copy of some data: a home, or one member of a stream.
struct Source {
  DiskStatus* disk = nullptr;  // Null: no source.
  Run* run = nullptr;          // Of a home.
  HomeId home = 0;
  StreamId stream = 0;
  bool operator==(const Source&) const = default;
};

// From best to worst.
enum class SourceRank : uint8_t {
  kPreferredHome,
  kSpinningHome,
  kBottleneckHome,  // See RunTable::bottleneck_disk. Or it is partial, and busy with its copy.
  kDamagedHome,     // It spins, but a read may fail its checksum and need another source.
  kSpinningLog,
  kIdleHome,  // It spins, but a background read would keep it from spinning down.
  kSlow,
  kSpinningUp,
  kStandbyLog,
  kStandbyHome,
  kUnreachable,
  // The ranks below cannot be read now.
  kNodeBooting,
  kNodeOff,
  kFailed,  // The node or the disk. A restart may cure it.
  kDestroyed,
};

// A part of a read. It has `data`, or else it is to be read from `source`.
struct ReadPiece {
  ByteRange range;
  Source source;
  uint64_t log_index = 0;
  Version version;  // Of the record, if `source` is a log.
  Payload data;
  Version max_version = kLatestVersion;  // See PlanRange.
};

using ReadPlan = absl::InlinedVector<ReadPiece, 1>;

// Resolves ranges to the best source of their latest committed contents. Performs no I/O.
class ReadPlanner {
 public:
  ReadPlanner(const VolumeCopies& copies, IoPriority priority)
      : copies_(copies), priority_(priority) {}

  // Appends pieces that cover `range` in offset order. Unallocated, zeroed and buffered parts get
  // their data at once. A piece has no source if each holder and log is destroyed or
  // excluded. It ignores the records above `max_version`, but a home may have them.
  void PlanRange(ByteRange range, ReadPlan& plan, Version max_version = kLatestVersion) const;
  // Likewise for a current entry of `run` that overlaps no lost range.
  void PlanLoggedRange(Run& run, const Redirect& entry, ReadPlan& plan) const;
  SourceRank RankSource(const Source& source) const;

  void ExcludeSource(const Source& source) { excluded_sources_.push_back(source); }
  bool HasExcludedSource() const { return !excluded_sources_.empty(); }

 private:
  void PlanPieces(ByteRange range, ReadPlan& plan, Version max_version) const;
  void PlanUnloggedRange(Run& run, ByteRange range, ReadPlan& plan) const;
  // Considers the holders whose watermark has reached the version of `entry`, and the members of
  // its stream unless that is 0.
  void PlanDiskPieces(Run& run, ByteRange range, const Redirect& entry, ReadPlan& plan) const;
  // Requires that all sectors of `range` have the same sources.
  Source SelectSource(Run& run, ByteRange range, Version version, StreamId stream) const;

  const VolumeCopies& copies_;
  IoPriority priority_;
  std::vector<Source> excluded_sources_;
};

}  // namespace spindown::manager
