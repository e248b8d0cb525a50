#pragma once

#include <cstdint>
#include <string_view>
#include <utility>

#include "base/request_profile.h"
#include "manager/state/change_signal.h"
#include "manager/state/host_context.h"
#include "manager/state/wait_registry.h"
#include "metadata/schema.h"

namespace spindown::manager {

// Bounds the reads, the writes and the other requests that one manager holds.
inline constexpr size_t kMaxQueuedRequestCount = 65536;
// The memory of such a request, without its data.
inline constexpr uint64_t kRequestMemorySize = kKiB;

// What every component of one manager needs: the volume's identity and instructions, requests in
// its epoch, and the signals between the components. It holds no state of the volume's contents.
class VolumeContext {
 public:
  // Notifies `stopped` when the phase becomes kStopped.
  VolumeContext(HostContext& host, VolumeDirective directive, ChangeSignal& stopped);

  VolumeId id() const { return directive_.volume; }
  Epoch epoch() const { return directive_.epoch; }
  HostContext& host() const { return host_; }
  Clock& clock() const { return clock_; }
  Clock& model_clock() const { return model_clock_; }
  const ManagerConfig& config() const { return host_.config.manager; }
  void RecordProbe(std::string_view name) const { host_.runtime.probes.RecordHit(name); }
  RequestProfile& profile() const { return host_.runtime.profile; }

  const VolumeDirective& directive() const { return directive_; }
  // Requires the same volume and epoch.
  void ApplyDirective(const VolumeDirective& directive);

  const VolumeRecord& record() const { return record_; }
  Revision record_revision() const { return record_revision_; }
  bool has_priority() const { return record_.volume_class == VolumeClass::kLatency; }
  uint64_t size() const { return size_; }
  void SetRecord(VolumeRecord record) { record_ = std::move(record); }
  // Makes size() follow the record. Requires that the homes of its new runs are stored.
  void ActivateRecord(Revision revision);
  // Fails with kInvalidArgument unless `range` is nonempty, sector-aligned, within the volume and
  // at most `max_length` bytes long.
  Result<> ValidateRange(ByteRange range, uint64_t max_length) const;

  // An unused volume has no open stream; see StreamReconciler. Each request is a use, and so is
  // background work that needs a log.
  bool is_unused() const { return is_unused_; }
  TimePoint last_use_time() const { return last_use_time_; }  // Model time.
  void MarkUnused() { is_unused_ = true; }
  void RecordUse() {
    last_use_time_ = model_clock_.GetTime();
    if (std::exchange(is_unused_, false)) conditions_changed_.Notify();
  }

  ManagerPhase phase() const { return phase_; }
  void StartServing();
  // The host destroys the manager soon afterwards, never inline.
  void Stop(std::string_view reason);

  // Sends `request` to the node of `disk`, which must have been running, in its boot `boot_id`.
  template <typename Request>
  auto CallNode(const DiskStatus& disk, BootId boot_id, Request request,
                CallTimeout timeout) const {
    request.header = {.volume = id(),
                      .epoch = epoch(),
                      .boot_id = boot_id,
                      .volume_nonce = record_.nonce,
                      .node = disk.id.node,
                      .has_priority = has_priority()};
    return CallPeer(host_.runtime.network, disk.peer, std::move(request), timeout);
  }
  // Records what the failure of a request to `disk` reveals. kFenced stops the manager.
  void HandleDiskError(DiskStatus& disk, const Error& error);
  // Returns whether the journal of the node of `disk` has the last committed VolumeState. A restore
  // without this node's journal needs that state to interpret the log of `disk`.
  Task<bool> ReplicateState(const DiskStatus& disk) const;

  ChangeSignal& reclaim_requested() { return reclaim_requested_; }
  ChangeSignal& relog_requested() { return relog_requested_; }
  // A view, the directive, the record or the condition of a stream or home has changed.
  ChangeSignal& conditions_changed() { return conditions_changed_; }
  // The volume serves, or has lost records.
  WaitQueue& recovery_ended() { return recovery_ended_; }
  WaitRegistry& waits() { return waits_; }
  const WaitRegistry& waits() const { return waits_; }

 private:
  HostContext& host_;
  Clock& clock_;
  Clock& model_clock_;
  VolumeDirective directive_;
  ManagerPhase phase_ = ManagerPhase::kRecovering;
  bool is_unused_ = false;
  TimePoint last_use_time_ = TimePoint::min();
  VolumeRecord record_;
  Revision record_revision_ = 0;
  uint64_t size_ = 0;

  ChangeSignal reclaim_requested_;
  ChangeSignal relog_requested_;
  ChangeSignal conditions_changed_{{&reclaim_requested_, &relog_requested_}};
  ChangeSignal& stopped_;
  WaitQueue recovery_ended_;
  WaitRegistry waits_;
};

}  // namespace spindown::manager
