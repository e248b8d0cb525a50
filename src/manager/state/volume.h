#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "manager/state/allocation_map.h"
#include "manager/state/change_signal.h"
#include "manager/state/host_context.h"
#include "manager/state/run.h"
#include "manager/state/stream.h"
#include "manager/state/wait_registry.h"

namespace spindown::manager {

// Bounds the reads, the writes and the other requests that one manager holds.
inline constexpr size_t kMaxQueuedRequestCount = 65536;
inline constexpr size_t kMaxLostRangeCount = 16384;

// The state of one volume in one epoch, shared by the components of its manager. It is the source
// of truth: the VolumeState in the metadata store is an earlier snapshot of it.
struct Volume {
  // Notifies `stopped` when the phase becomes kStopped.
  Volume(HostContext& host_context, VolumeDirective first_directive, ChangeSignal& stopped);

  VolumeId id() const { return directive.volume; }
  Epoch epoch() const { return directive.epoch; }
  const ManagerConfig& config() const { return host.config.manager; }
  void RecordProbe(std::string_view name) const { host.runtime.probes.RecordHit(name); }

  // Fails with kInvalidArgument unless `range` is nonempty, sector-aligned, within the volume and
  // at most `max_length` bytes long.
  Result<> ValidateRange(ByteRange range, uint64_t max_length) const;

  // Appends the runs of `record` that are missing. Their homes come from `stored_runs`; a run that
  // has never had a home gets its desired homes, which are readable at once.
  void AppendRuns(std::span<const RunState> stored_runs);
  // Requires an `offset` within a run.
  size_t FindRunIndex(uint64_t offset) const;
  Run& FindRun(uint64_t offset) { return *run_lookup_[FindRunIndex(offset)].run; }

  // Applies a committed record to its run and to the allocation map, in version order.
  void ApplyRecord(const Redirect& entry, TimePoint model_time);

  Stream& AddStream(const StreamRecord& stream_record);
  Stream* FindStream(StreamId stream_id);
  // Returns, for each stream, the index below which the volume needs none of its records.
  std::map<StreamId, uint64_t> ComputeStartIndexes() const;

  // True if `disk` is in `home_disks`, in a stream or in a directed log pair.
  bool UsesDisk(DiskId disk) const;

  double GetBacklogFraction() const;
  // True if writes are delayed, so that reclaim overrides the power policy.
  bool IsUnderWritePressure() const {
    return is_short_of_log_space || GetBacklogFraction() >= kThrottleThreshold;
  }
  // True if the power policy allows reclaim to `home` now, and the last attempt did not just fail.
  bool CanReclaim(const Home& home) const;
  // Likewise for every home of `run` that has pending data.
  bool CanReclaim(const Run& run) const;
  // True if `home` must be brought up to date even if that wakes its disk or boots its node.
  bool IsReclaimForced(const Run& run, const Home& home) const {
    return run.HasPendingData(home) &&
           (home.watermark < run.forced_version || IsUnderWritePressure());
  }

  // Sends `request` to the node of `disk`, which must have been running, in its boot `boot_id`.
  template <typename Request>
  auto CallNode(const DiskStatus& disk, BootId boot_id, Request request, Duration timeout) const {
    request.header = {.volume = id(),
                      .epoch = epoch(),
                      .boot_id = boot_id,
                      .volume_nonce = record.nonce,
                      .node = disk.id.node};
    return CallPeer(host.runtime.network, disk.peer, std::move(request), timeout);
  }
  // Records what the failure of a request to `disk` reveals. kFenced stops the manager.
  void HandleDiskError(DiskStatus& disk, const Error& error);
  // Returns whether the journal of the node of `disk` has the last committed VolumeState. A restore
  // without this node's journal needs that state to interpret the log of `disk`.
  Task<bool> ReplicateState(const DiskStatus& disk) const;
  // Likewise for a request to a home, which may have been dropped since. kStaleHome schedules a
  // rebuild, and kCorrupt a repair of `read_ranges`.
  void HandleHomeError(Run& run, HomeId home_id, const Error& error,
                       std::span<const ByteRange> read_ranges = {});
  void InvalidateHome(Run& run, Home& home);
  // Has the live records of `stream` copied elsewhere.
  void MarkStreamDamaged(Stream& stream);
  // Gives up `range`, whose latest version has no intact copy, so that reclaim and repair of the
  // rest of its run can complete. Returns false if too many ranges are lost.
  bool MarkLost(ByteRange range);
  // The host destroys the manager soon afterwards, never inline.
  void Stop(std::string_view reason);

  HostContext& host;
  Clock& clock;
  Clock& model_clock;
  VolumeDirective directive;
  ManagerPhase phase = ManagerPhase::kRecovering;

  VolumeRecord record;
  Revision record_revision = 0;
  uint64_t size = 0;  // Follows record.size once the homes of new runs are in the metadata store.
  std::deque<Run> runs;                // References stay valid.
  std::map<StreamId, Stream> streams;  // A sealed stream can be erased at any suspension point.
  std::set<DiskId> home_disks;         // Of all past, present and desired homes in this epoch.
  StreamId next_stream_id = 1;
  HomeId next_home_id = 1;
  AllocationMap allocation;
  RangeSet lost_ranges;
  Version loss_version;
  uint64_t attachment_generation = 0;

  // Every version up to this one is committed and applied, and no higher one is applied.
  Version committed_version;
  Version decided_version;  // See VolumeState. Only a recovery raises it above committed_version.
  Backlog backlog;
  bool is_short_of_log_space = false;

  ChangeSignal reclaim_requested;
  ChangeSignal relog_requested;
  // A view, the directive, the record or the condition of a stream or home has changed.
  ChangeSignal conditions_changed{{&reclaim_requested, &relog_requested}};
  WaitQueue recovery_ended;  // The volume serves, or has lost records.
  BlockCache::OwnerId cache_owner;
  WriteBuffer write_buffer;

  WaitRegistry waits;
  VolumeCounters counters;
  decltype(VolumeReport::read_latency_counts) read_latency_counts{};
  std::string last_wake_reason;

 private:
  struct RunLookupEntry {
    uint64_t end_offset = 0;
    Run* run = nullptr;
  };

  ChangeSignal& stopped_;
  std::vector<RunLookupEntry> run_lookup_;
  uint64_t first_run_size_ = 0;
};

}  // namespace spindown::manager
