#pragma once

#include <optional>
#include <string>
#include <vector>

#include "metadata/memory/memory_metadata_store.h"
#include "simulator/flow/flow_run.h"
#include "simulator/flow/flow_streams.h"
#include "simulator/flow/locality.h"
#include "workload/request_counter.h"

namespace spindown::flow {

// The reads of one step as their client sees them.
struct ReadOutcomes {
  uint32_t fast_count = 0;
  uint32_t slow_count = 0;     // They have queued on a spinning disk.
  uint32_t stalled_count = 0;  // They, or the reads ahead of them, wait for a spin-up or a boot.
};

// The manager of one volume, as amounts of work instead of requests. Unlike a real one it survives
// a handover, and loses only its cache and its counters.
//
// It stores a change of its homes without delay. A change of its streams can wait for
// FlowContext::stream_store_period, unless it concerns a draining node. The leader only takes
// unions over the volumes' streams, and the hundreds of volumes of a log group have the same ones.
// The report of a volume without reads and background work, and with few writes, can wait for
// FlowContext::quiet_report_period.
class FlowVolume {
 public:
  // `context` and `metadata` must outlive the volume.
  FlowVolume(FlowContext& context, MemoryMetadataServer& metadata, VolumeId id)
      : context_(context),
        metadata_(metadata),
        random_(context.random()),
        streams_(context),
        report_{.volume = id} {}

  Epoch epoch() const { return directive_.epoch; }
  // False if nothing has changed since TakeReport.
  bool is_report_due() const { return is_report_due_; }
  // Ignores an old epoch. Returns true if the controller should get a report at once.
  bool ApplyDirective(NodeId node, const VolumeDirective& directive);
  // Removes the homes of a deleted volume.
  void LoadRecord();
  Version MakeSnapshotVersion() { return Version::Make(epoch(), ++cut_count_); }

  // The phases of a step, in order. A parallel phase modifies only this volume and `tally`. A
  // serial one is needed only if the phase before it has returned true.
  //
  // Parallel. The client keeps at most `max_queue_depth` of `requests` in flight.
  bool ServeRequests(const RequestCounts& requests, uint32_t max_queue_depth, LoadTally& tally);
  // Serial. Reclaims and copies in the free time of the disks.
  void UpdateHomes(LoadTally& tally);
  // Parallel. Truncates the streams, and sets `urgency_` and the backlog of the report.
  bool FreeLogs();
  // Serial.
  void Relog(LoadTally& tally);
  // Parallel. Requires that the disks have the appends of this step.
  bool EndStep(LoadTally& tally);
  // Serial.
  void CommitState();

  const ReadOutcomes& read_outcomes() const { return read_outcomes_; }  // Of the last step.
  VolumeReport TakeReport();
  void PrefetchReport() const;

 private:
  // These are in flow_volume_requests.cc.
  ReadOutcomes ServeReads(const RequestCounts& requests, uint32_t max_queue_depth,
                          LoadTally& tally);
  void ReadRun(size_t run_index, uint32_t count, ReadOutcomes& outcomes, LoadTally& tally);
  void ServeWrites(const RequestCounts& requests, LoadTally& tally);
  uint32_t EstimateMissCount(const RequestCounts& requests);
  // Calls `visit(run_index, count)` for the shares of `count` requests at uniform offsets.
  template <typename Visitor>
  void DistributeRequests(uint32_t count, Visitor visit);
  size_t FindRunIndex(uint64_t offset) const;
  void AddBacklog(FlowRun& run, double working_set_write_count, double size, double range_count);

  bool NeedsReclaim(const FlowHome& home) const;
  void StartPass(FlowRun& run, FlowHome& home) const;
  void PreserveUnits(double size, LoadTally& tally);
  void AdvancePass(const FlowRun& run, FlowHome& home, LoadTally& tally);
  // Returns the disk from which the pass of `home` reads, or null for the write buffer.
  FlowDisk* SelectPassSource(const FlowRun& run, const FlowHome& home);
  void AdvanceCopy(FlowRun& run, FlowHome& target);
  // Adds the desired homes of a run, and drops the others once those are readable.
  void ReconcileHomes(size_t run_index);
  void ReconcileStreams();
  bool IsStateDue() const;
  bool IsQuiet() const;
  void EncodeState();
  void StoreState();
  void IndexHomeDisks();
  VolumeReport BuildReport() const;

  FlowContext& context_;
  MemoryMetadataServer& metadata_;
  Random random_;
  NodeId manager_ = 0;
  VolumeDirective directive_;
  VolumeRecord record_;
  bool is_deleted_ = false;
  bool is_report_due_ = false;
  bool has_new_log_pairs_ = false;
  bool have_homes_changed_ = false;    // Since the last EncodeState.
  bool have_streams_changed_ = false;  // Likewise.
  std::vector<NodeId> stored_stream_nodes_;
  std::string encoded_state_;                 // Until CommitState.
  std::vector<FlowRun> runs_;                 // Parallel to `record_.runs`.
  std::vector<uint32_t> client_run_indexes_;  // In offset order.
  HomeId next_home_id_ = 1;
  FlowStreams streams_;
  VolumeReport report_;                      // BuildReport adds the backlogs.
  std::optional<VolumeReport> next_report_;  // Set by EndStep, unless the volume has changed since.
  VolumeCounters reported_counters_;
  bool was_report_urgent_ = false;
  ReadOutcomes read_outcomes_;
  double offloaded_size_ = 0;

  Locality locality_;
  double cached_read_count_ = 0;  // The reads of the working set whose data is still cached.
  double cache_turnover_ = 0;     // FlowHost::cache_turnover at the last update of that count.
  uint64_t scan_offset_ = 0;
  uint32_t stalled_request_count_ = 0;          // Since the last step without a stall.
  std::vector<const FlowDisk*> awaited_disks_;  // By this step's stalls.

  // The write buffer holds the writes after the previous flush.
  TimePoint flush_time_;
  TimePoint previous_flush_time_;
  double unflushed_size_ = 0;
  ReclaimUrgency urgency_ = ReclaimUrgency::kNone;

  uint64_t cut_count_ = 0;
  uint64_t store_size_ = 0;
  double snapshot_write_count_ = 0;  // To the working set, since the newest snapshot.
  double preserved_size_ = 0;        // Likewise, with the pending units.
};

}  // namespace spindown::flow
