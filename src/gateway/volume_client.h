#pragma once

// The transport-independent half of a gateway, shared by the NBD server and the simulator.

#include <memory>
#include <string>
#include <vector>

#include "base/identifiers.h"
#include "base/payload.h"
#include "metadata/metadata_store.h"
#include "runtime/future.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace spindown {

class HistoryGuard;
struct VolumeGrants;
class VolumeSampler;

// One client's connection to one volume. Requests may be concurrent and of any length, and are
// retried across manager failovers. A range that is empty, not sector-aligned or outside the volume
// fails with kInvalidArgument; any request to a deleted volume fails with kNotFound.
//
// The connections of a volume are ordered by their opening, across gateways. A write fails with
// kDetached once a newer connection has written, and every request does after `volume fence`. The
// owner must then close the connection.
//
// A request is sent only after every overlapping write that started earlier on the same
// VolumeClient is resolved. Overlapping writes therefore take effect in call order.
//
// Destroying the connection closes it: its unsent writes are dropped and fail with kUnavailable,
// and its sent writes are still resolved. Destroy its Tasks first, and its VolumeClient last.
class VolumeConnection {
 public:
  virtual ~VolumeConnection() = default;

  virtual VolumeId volume_id() const = 0;
  // The size of the volume when the connection opened.
  virtual uint64_t size() const = 0;

  // Waits until a copy is reachable. Fails with kIoError if every copy is destroyed.
  Task<Result<Payload>> Read(ByteRange range) { return ReadWithin(range, Duration::max()); }
  // Like Read, but fails with kTimeout up to 40 s after `timeout` of model time.
  virtual Task<Result<Payload>> ReadWithin(ByteRange range, Duration timeout) = 0;
  // Starts immediately, and succeeds once the data is durable on two machines. Fails with kNoSpace
  // if the logs stay full. A failed write may have taken effect, wholly or partly, but never after
  // a later write of this or a newer connection.
  virtual Future<Result<>> Write(uint64_t offset, Payload data) = 0;
  // Like Write, and deallocates `range`.
  virtual Future<Result<>> WriteZeros(ByteRange range) = 0;
  // Every acknowledged write is already durable, so this only reports a deletion or a fence.
  virtual Task<Result<>> Flush() = 0;
  // Returns the sorted, disjoint parts of `range` that may hold nonzero data. Wakes no disk.
  virtual Task<Result<std::vector<ByteRange>>> GetAllocation(ByteRange range) = 0;

  // Call it before closing a connection that its client has not closed. That client may reconnect,
  // so a deletion of the volume then fences its name.
  virtual void MarkInterrupted() {}

  // True for a snapshot, whose writes fail with kPermissionDenied.
  virtual bool is_read_only() const { return false; }
  // For a snapshot: the sorted, disjoint parts of `range` that were written since an older one.
  virtual Task<Result<std::vector<ByteRange>>> GetChanges(ByteRange /*range*/,
                                                          std::string base_snapshot_name) {
    co_return MakeError(ErrorCode::kNotFound, "{:?} is not an older snapshot", base_snapshot_name);
  }

 protected:
  bool IsValidRange(ByteRange range) const {
    return range.length > 0 && (range.offset | range.length) % kSectorSize == 0 &&
           ByteRange{0, size()}.Contains(range);
  }

  std::unexpected<Error> MakeRangeError(ByteRange range) const {
    return MakeError(ErrorCode::kInvalidArgument,
                     "offset {} and length {} are not whole sectors within the volume size {}",
                     range.offset, range.length, size());
  }
};

// Identifies a client in `volume show`.
struct ClientDescription {
  std::string address;
  std::string name;  // The common name of its TLS certificate, or empty.
};

struct VolumeDescription {
  VolumeId id = 0;
  uint64_t size = 0;
  bool is_read_only = false;
};

// The volume state of one gateway process.
class VolumeClient {
 public:
  virtual ~VolumeClient() = default;

  // Both wait for the volume's manager and wake no disk. They fail with kNotFound for an unknown
  // `export_name`, with kDetached for one that `volume fence` has replaced, and with the metadata
  // store's error if that is unreachable and the volume is not yet open.
  virtual Task<Result<VolumeDescription>> Describe(std::string export_name) = 0;
  virtual Task<Result<std::unique_ptr<VolumeConnection>>> OpenForClient(
      std::string export_name, ClientDescription client) = 0;
  Task<Result<std::unique_ptr<VolumeConnection>>> Open(std::string export_name) {
    return OpenForClient(std::move(export_name), {});
  }
  // Asks the manager once, without the metadata store. Requires an open connection to `volume`.
  virtual Task<Result<VolumeGrants>> GetManagerGrants(VolumeId volume) = 0;
};

// The referenced objects must outlive the VolumeClient. `gateway_name` is unique in the cluster and
// survives a restart. No two running processes on any hosts have one `listener_name`. If either is
// empty, the local network address is used. `sampler` is optional. For `guard`, see
// RelayedStore.
std::unique_ptr<VolumeClient> MakeVolumeClient(Runtime& runtime, MetadataStore& metadata,
                                               std::string gateway_name = {},
                                               std::string listener_name = {},
                                               VolumeSampler* sampler = nullptr,
                                               HistoryGuard* guard = nullptr);

}  // namespace spindown
