#pragma once

#include <array>
#include <ranges>
#include <span>
#include <vector>

#include "metadata/schema.h"
#include "simulator/flow/flow_context.h"

namespace spindown::flow {

// What the logs need from the homes of a volume.
enum class ReclaimUrgency : uint8_t {
  kNone,
  kUrgent,  // Homes that allow background I/O are reclaimed at once.
  kForced,  // So are the others, even if that takes a boot.
};

// The log streams of one volume. They follow its directive like manager::StreamReconciler, and are
// freed like manager::Relogger. A record is live until every home has all writes up to its time.
//
// A leader replaces a full log within seconds, but the model's plans only after the step. So,
// unlike a manager, these streams prefer the group's spare pair as soon as the first one is full.
class FlowStreams {
 public:
  // `context` must outlive the streams.
  explicit FlowStreams(FlowContext& context) : context_(&context) {}

  // Opens streams on the usable `pairs`, seals the others once one of those spins, and removes the
  // sealed ones without records. Returns true if ListRecords has changed.
  bool Reconcile(std::span<const LogPair> pairs, Epoch epoch);
  std::vector<StreamRecord> ListRecords() const;
  StreamId next_stream_id() const { return next_stream_id_; }

  // The nodes of the members of ListRecords.
  auto GetNodes() const {
    return streams_ | std::views::transform([](const Stream& stream) {
             return std::array{stream.record.members[0].disk.node,
                               stream.record.members[1].disk.node};
           }) |
           std::views::join;
  }

  void Append(double record_count, double size, LoadTally& tally);
  // Serial. Returns the share of `size` bytes of background appends that fits into this step.
  double GetAppendableShare(double size);
  // Serial.
  void AppendInBackground(double record_count, double size, LoadTally& tally);
  // Frees the records before `oldest_pending_time`.
  void Truncate(TimePoint oldest_pending_time);
  // Selects the streams that must drain or that fill their logs. If `can_reclaim`, it relies on
  // reclaim unless a power-off waits.
  ReclaimUrgency PlanRelogs(bool can_reclaim);
  bool has_planned_relogs() const { return has_planned_relogs_; }
  // Re-logs the selected streams. Only `live_size` of all records is not overwritten.
  void Relog(FlowHost& host, double live_size, LoadTally& tally);
  // Returns a disk that has live records, or null.
  FlowDisk* SelectSourceLog(Random& random);
  // Requires that the disks have the appends of this step.
  void ReportLiveRecords(LoadTally& tally);
  // True if no open stream is below the fill at which a manager delays writes.
  bool AreLogsFull() const;

 private:
  // Records that were written at about the same time.
  struct Slice {
    TimePoint start_time;
    TimePoint end_time;
    double record_count = 0;
    double size = 0;
    std::array<double, 2> positions{};  // FlowDisk::appended_size before the first step.
  };
  struct Stream {
    StreamRecord record;
    std::array<FlowDisk*, 2> disks{};
    size_t rank = 0;            // The index of its pair in the directive, or the count of pairs.
    std::vector<Slice> slices;  // In the order of their positions.
    double record_count = 0;
    double size = 0;
    std::array<double, 2> start_positions{};  // Of the first slice, which is rarely in the cache.
    std::array<double, 2> end_positions{};
    bool has_new_slice = false;  // Since the update of `end_positions`.
    bool should_relog = false;

    void UpdateStartPositions() {
      if (!slices.empty()) start_positions = slices.front().positions;
    }
    bool is_open() const { return !record.end_index; }
    bool NeedsEvacuation() const {
      return !disks[0]->AllowsLogRecords() || !disks[1]->AllowsLogRecords();
    }
    bool DelaysPowerOff() const { return disks[0]->IsNodeDraining() || disks[1]->IsNodeDraining(); }
    bool IsSpinning() const { return disks[0]->IsSpinning() && disks[1]->IsSpinning(); }
    double GetFillFraction() const {
      return std::max(disks[0]->log_fill_fraction(), disks[1]->log_fill_fraction());
    }
    bool ExceedsReplacementFill() const {
      return disks[0]->ExceedsReplacementFill() || disks[1]->ExceedsReplacementFill();
    }
    double GetFreeAppendSize() const {
      return std::min(disks[0]->GetFreeAppendSize(), disks[1]->GetFreeAppendSize());
    }
    void ReserveAppendSize(double append_size) const {
      for (FlowDisk* const disk : disks) disk->ReserveAppendSize(append_size);
    }
    FlowDisk* SelectMember() const {
      return disks[disks[1]->free_seconds() > disks[0]->free_seconds() ? 1 : 0];
    }
  };

  std::span<Stream> GetOpenStreams() { return std::span(streams_).last(open_count_); }
  std::span<const Stream> GetOpenStreams() const { return std::span(streams_).last(open_count_); }
  // Returns null without an open stream.
  Stream* SelectTarget();
  void AppendToStream(Stream& stream, double record_count, double size, LoadTally& tally) const;
  static void AddSlice(Stream& stream, Slice slice, LoadTally& tally);
  // Moves a prefix of the oldest slice of `source`, of at most `max_size` live bytes. Returns them.
  double RelogSlice(Stream& source, Stream& target, double live_share, double max_size,
                    LoadTally& tally);
  void RelogStream(Stream& stream, Stream& target, FlowHost& host, double live_share,
                   LoadTally& tally);

  FlowContext* context_;
  std::vector<Stream> streams_;  // The open ones come last.
  size_t open_count_ = 0;
  bool may_have_obsolete_streams_ = false;
  StreamId next_stream_id_ = 1;
  TimePoint truncated_time_;
  bool has_planned_relogs_ = false;
};

}  // namespace spindown::flow
