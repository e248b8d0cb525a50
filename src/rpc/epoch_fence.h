#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <memory>

#include "base/result.h"
#include "rpc/storage_messages.h"
#include "runtime/task.h"

namespace spindown {

// Enforces ManagerHeader for the logs or for the homes of one node. A `log` is the address of
// a logger. Its writes delay only its own requests, so that a hung disk blocks no other one.
class EpochFence {
  struct LogWrites {
    const void* log = nullptr;
    Epoch epoch = 0;
    uint32_t count = 0;
  };
  struct VolumeFence {
    Epoch epoch = 0;
    absl::InlinedVector<LogWrites, 1> writes;  // Of each log with writes in progress.
    WaitQueue drained;
  };
  struct WriteReleaser {
    VolumeId volume;
    const void* log;
    void operator()(EpochFence* fence) const { fence->EndWrite(volume, log); }
  };

 public:
  // Delays requests of higher epochs until it is destroyed. Must not outlive the EpochFence.
  using WriteGuard = std::unique_ptr<EpochFence, WriteReleaser>;

  explicit EpochFence(BootId boot_id, NodeId node = 0) : boot_id_(boot_id), node_(node) {}

  // Records an epoch read from the metadata store.
  void RaiseEpoch(VolumeId volume, Epoch epoch);
  // True if Admit would succeed without waiting or raising the epoch: the common case.
  bool IsAdmitted(const ManagerHeader& header, const void* log = nullptr) const;
  // Raises the volume's epoch, then waits for the writes of lower epochs. Fails with kWrongBoot or
  // kFenced. Requests of one volume are admitted in call order.
  Task<Result<>> Admit(ManagerHeader header, const void* log = nullptr);
  Result<ConfirmEpochsResponse> ConfirmEpochs(const ConfirmEpochsRequest& request) const;
  // Requires that `header` was admitted with no suspension since.
  WriteGuard BeginWrite(const ManagerHeader& header, const void* log = nullptr);

 private:
  Result<> CheckReceiver(NodeId node, BootId boot_id) const;
  void EndWrite(VolumeId volume, const void* log);

  BootId boot_id_;
  NodeId node_;
  absl::flat_hash_map<VolumeId, VolumeFence> volumes_;
};

}  // namespace spindown
