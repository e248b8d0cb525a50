#pragma once

// Requests from a gateway to the manager of a volume. The gateway finds the manager and its epoch
// in the EpochRecord. Each request fails with kNotManager unless the node manages the volume in
// exactly that epoch, and waits while the manager recovers. It fails with kDetached unless its
// `fence_token` is that of the VolumeRecord. Ranges are sector-aligned.

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/identifiers.h"
#include "base/payload.h"
#include "base/result.h"
#include "base/units.h"
#include "rpc/method.h"

namespace spindown {

// Bounds a read and a write of data. The gateway splits larger client requests.
inline constexpr uint64_t kMaxVolumeRequestSize = kMiB;

// The gateway resends a read if its manager is silent for this time; see MakeSilenceTimeout.
inline constexpr Duration kFirstReadTimeout = 20s;

// No copy is intact at present, but one can return until an operator accepts the loss. A client
// gets an I/O error, and nothing may record the data as lost.
inline constexpr ErrorCode kRecoverableLossError = ErrorCode::kStaleHome;

struct OpenVolumeResponse {
  uint64_t size = 0;
  // Higher than the number in every response that any manager of the volume sent before the
  // request.
  uint64_t connection_number = 0;
  // Of the applied VolumeRecord. No revert up to this revision fences `connection_number`.
  int64_t record_revision = 0;
  // Below the version of every write that is accepted after `connection_number` was issued.
  Version handshake_version;
  // No manager accepts a write of a lower number after `connection_number` was issued.
  uint64_t writer_number = 0;
  bool has_identity_token = false;  // The connection's later requests then carry the fence token 0.
};

// Sent for each new client connection. Wakes no disk.
struct OpenVolumeRequest {
  static constexpr Method kMethod = Method::kOpenVolume;
  using Response = OpenVolumeResponse;

  VolumeId volume = 0;
  Epoch epoch = 0;
  uint64_t fence_token = 0;         // Or the identity token; see ExportName.
  int64_t min_record_revision = 0;  // The manager first applies this VolumeRecord or a later one.
};

// Sent before the first write of a connection, to make it the volume's only writer. Answered once
// `connection_number` is stored and every accepted write of a lower one is resolved. Fails with
// kDetached if a higher one has attached, or if the same client may have written on another
// connection since the handshake of this one. It is idempotent.
struct AttachVolumeRequest {
  static constexpr Method kMethod = Method::kAttachVolume;
  using Response = EmptyResponse;

  VolumeId volume = 0;
  Epoch epoch = 0;
  uint64_t connection_number = 0;
  uint64_t fence_token = 0;
  // A lower bound on the numbers of the other connections that the same client may have had during
  // the handshake. Unset if it had none.
  std::optional<uint64_t> min_sibling_number;
  Version handshake_version;  // From the OpenVolumeResponse.
};

// From the controller, after it has stored `fence_token`. Answered once every write with an earlier
// token is resolved, and no manager can accept another.
struct FenceVolumeRequest {
  static constexpr Method kMethod = Method::kFenceVolume;
  using Response = EmptyResponse;

  VolumeId volume = 0;
  Epoch epoch = 0;
  uint64_t fence_token = 0;
};

struct BarrierMember {
  NodeId node = 0;
  BootId boot_id = 0;  // In which the stream was opened.
  std::string address;
};

// A stream that the metadata store had, and that was open, when the manager described it.
struct BarrierStream {
  StreamId id = 0;
  std::array<BarrierMember, 2> members;
};

// Where a request has spent most of its time; see docs/guides/monitoring.md. Part of the wire
// format and of the latency history: append new values.
enum class DelayCause : uint8_t {
  kManager,
  kNetwork,
  kFailover,
  kOverlappingWrite,
  kRateLimit,
  kOwnQueue,
  kDisk,
  kSpinUp,
  kBarrier,
  kLogWrite,
  kLogSpace,
  kSnapshot,
  kReservation,
  kRetry,
  kAttach,
};

struct ReadVolumeResponse {
  Payload data;
  Duration handling_time{};
  // 0: the manager has passed its read barrier. Otherwise it has not, and this `barrier_stream` of
  // the request was still open at its arrival.
  StreamId open_stream = 0;
  std::optional<BarrierStream> proposed_stream;   // For the barriers of later reads in this epoch.
  DelayCause delay_cause = DelayCause::kManager;  // Of most of `handling_time`.
  DiskId disk;                                    // The slowest source. Its node is 0 without one.
  Duration disk_time{};                           // At that disk, with its queue.
  uint64_t GetDataSize() const { return data.size(); }
};

// Waits for spin-ups and boots. kIoError is final: no copy exists. kTimeout: none became reachable
// within manager.request_timeout_seconds, and the gateway resends the read. Both errors follow the
// manager's own read barrier.
struct ReadVolumeRequest {
  static constexpr Method kMethod = Method::kReadVolume;
  using Response = ReadVolumeResponse;

  VolumeId volume = 0;
  Epoch epoch = 0;
  ByteRange range;
  uint64_t fence_token = 0;
  Duration age{};  // Model time since the client issued the read. Older reads are served first.
  StreamId barrier_stream = 0;      // The last `proposed_stream` of this epoch.
  bool is_barrier_started = false;  // The gateway has asked the members of that stream.
};

struct WriteVolumeResponse {
  Duration handling_time{};
  DelayCause delay_cause = DelayCause::kManager;  // Of most of `handling_time`.
};

// Succeeds once the write is durable on two machines. kNoSpace is final: this manager refused the
// write before sending it to a logger. kDetached: `connection_number` is not the attached one.
//
// Within one epoch and connection the manager applies a `write_id` at most once: a duplicate gets
// the result of the original, and an ID below `resolved_below` of any request gets kOutOfOrder.
struct WriteVolumeRequest {
  static constexpr Method kMethod = Method::kWriteVolume;
  using Response = WriteVolumeResponse;

  VolumeId volume = 0;
  Epoch epoch = 0;
  uint64_t connection_number = 0;
  uint64_t write_id = 0;        // Consecutive within a connection; unchanged in a retry.
  uint64_t resolved_below = 0;  // The gateway has the result of every lower write ID.
  Duration age{};               // Model time since the client issued the write.
  ByteRange range;
  Payload data;  // Empty for trim and write-zeroes, whose `range` has no size limit.
  uint64_t fence_token = 0;
  // Overlaps an unresolved write. kOutOfOrder unless the manager has received or forgotten every
  // lower ID.
  bool follows_lower_ids = false;

  uint64_t GetDataSize() const { return data.size(); }
};

struct GetAllocationResponse {
  // Sorted, disjoint and within the requested range. Every other byte of it reads as zero.
  std::vector<ByteRange> allocated;
};

// Passes the read barrier and wakes no disk.
struct GetAllocationRequest {
  static constexpr Method kMethod = Method::kGetAllocation;
  using Response = GetAllocationResponse;

  VolumeId volume = 0;
  Epoch epoch = 0;
  ByteRange range;
  uint64_t fence_token = 0;
};

}  // namespace spindown
