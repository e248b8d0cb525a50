#pragma once

// Requests from a manager to a node that concern neither one log nor one home.

#include <absl/container/inlined_vector.h>

#include <vector>

#include "base/identifiers.h"
#include "base/payload.h"
#include "base/units.h"
#include "rpc/method.h"

namespace spindown {

// Starts every request from a manager to a node. The node fails the request with kWrongBoot if
// `boot_id` is not its own, and with kFenced if it knows a higher epoch. A higher `epoch` fences
// the lower ones: the node serves it only after their accepted writes have completed.
struct ManagerHeader {
  VolumeId volume = 0;
  Epoch epoch = 0;
  BootId boot_id = 0;            // Of the receiving node.
  VolumeNonce volume_nonce = 0;  // Homes and streams with another nonce are invisible.
  NodeId node = 0;               // The receiver. Another node may have taken its address.
  bool has_priority = false;     // The volume has the class `latency`.
};

struct DataResponse {
  Payload data;  // The requested pieces, concatenated.
  Duration handling_time{};
  bool takes_appends = false;  // The disk of this home has taken an append in the last second.
  uint64_t GetDataSize() const { return data.size(); }
};

// Only applies its header. Answered from memory.
struct ConfirmEpochRequest {
  static constexpr Method kMethod = Method::kConfirmEpoch;
  using Response = EmptyResponse;

  ManagerHeader header;
};

struct VolumeEpoch {
  VolumeId volume = 0;
  Epoch epoch = 0;
  auto operator<=>(const VolumeEpoch&) const = default;
};

struct ConfirmEpochsResponse {
  std::vector<uint32_t> fenced_indexes;  // Of the `volumes` for which the logs know a higher epoch.
};

// The read barrier, from a manager or a gateway. It is answered at once, and fences nothing. Fails
// with kWrongBoot like a ManagerHeader.
struct ConfirmEpochsRequest {
  static constexpr Method kMethod = Method::kConfirmEpochs;
  using Response = ConfirmEpochsResponse;

  NodeId node = 0;
  BootId boot_id = 0;
  absl::InlinedVector<VolumeEpoch, 1> volumes;
};

// Starts the spin-ups and answers without waiting for them.
struct WakeDisksRequest {
  static constexpr Method kMethod = Method::kWakeDisks;
  using Response = EmptyResponse;

  ManagerHeader header;
  std::vector<uint32_t> disk_indexes;
};

// A hint, from a manager or the controller, that a home was dropped or the volume was deleted. The
// node reads the metadata store to decide what to free, as it also does periodically.
struct CollectGarbageRequest {
  static constexpr Method kMethod = Method::kCollectGarbage;
  using Response = EmptyResponse;

  VolumeId volume = 0;
};

}  // namespace spindown
