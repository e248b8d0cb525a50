#pragma once

#include <cstddef>
#include <cstdint>

namespace spindown {

// Part of the wire format: never change or reuse a value.
enum class Method : uint8_t {
  kTest = 0,

  // To a manager: rpc/volume_messages.h.
  kOpenVolume = 1,
  kAttachVolume = 2,
  kReadVolume = 3,
  kWriteVolume = 4,
  kGetAllocation = 5,
  kFenceVolume = 6,
  kRetainConnection = 7,  // In rpc/connection_messages.h.

  // To a manager: rpc/snapshot_messages.h.
  kHoldSnapshots = 9,
  kListSnapshotHolds = 10,
  kApplyRecord = 11,
  kBeginCut = 12,
  kEndCut = 13,
  kReadSnapshot = 14,
  kMapSnapshot = 15,

  // Manager to node: rpc/storage_messages.h.
  kConfirmEpoch = 16,
  kWakeDisks = 17,
  kCollectGarbage = 18,
  kConfirmEpochs = 21,

  // Between manager and logger: rpc/log_messages.h.
  kAppendLog = 24,
  kFetchLogIndex = 25,
  kReadLog = 26,
  kTruncateLog = 27,
  kReleaseLog = 28,

  // Manager to extent store: rpc/home_messages.h and rpc/copy_messages.h.
  kReadHome = 40,
  kWriteHome = 41,
  kFindHomeDamage = 42,
  kCopyHome = 43,
  kReportHomeDamage = 45,
  kListHomeData = 46,

  // To a node: rpc/restore_messages.h.
  kReplicateJournal = 22,
  kVerifyHome = 23,
  kRelabelHome = 47,

  // Between node and controller: rpc/control_messages.h.
  kHeartbeat = 48,
  kRequestHeartbeat = 49,
  kGatewayHeartbeat = 50,
  kProbeLeader = 51,

  // To a node: rpc/term_messages.h.
  kGetLeaderTerm = 52,

  // To a controller: rpc/sample_messages.h.
  kAddSamples = 53,
  kQuerySamples = 54,
  kJoinSampleHistory = 55,

  // rpc/link_messages.h.
  kReportLinks = 56,
  kProbeLinks = 57,

  // To a controller: connectivity/read_relay.h.
  kRelayRead = 58,

  // To a manager: rpc/connection_messages.h.
  kGetGrants = 60,
};

inline constexpr size_t kMethodLimit = 64;

struct EmptyResponse {};

}  // namespace spindown
