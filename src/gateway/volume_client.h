#pragma once

// The transport-independent half of a gateway, shared by the NBD server and the simulator.

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/config/config.h"
#include "base/identifiers.h"
#include "base/payload.h"
#include "metadata/metadata_store.h"
#include "runtime/future.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace spindown {

// One client's connection to one volume. Requests may be concurrent and of any length, and are
// retried across manager failovers. A range that is empty, not sector-aligned or outside the volume
// fails with kInvalidArgument; any request to a deleted volume fails with kNotFound.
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

  // Fails with kIoError or kTimeout if no copy is reachable within manager.request_timeout_seconds.
  virtual Task<Result<Payload>> Read(ByteRange range) = 0;
  // Starts immediately, and succeeds once the data is durable on two machines. The first write
  // takes the volume over from other gateways. Fails with kNoSpace if the logs stay full, and with
  // kDetached if another gateway has taken over since the connection opened. A failed write may
  // have taken effect, wholly or partly, but never after a later write.
  virtual Future<Result<>> Write(uint64_t offset, Payload data) = 0;
  // Like Write, and deallocates `range`.
  virtual Future<Result<>> WriteZeros(ByteRange range) = 0;
  // Returns the sorted, disjoint parts of `range` that may hold nonzero data. Wakes no disk.
  virtual Task<Result<std::vector<ByteRange>>> GetAllocation(ByteRange range) = 0;

  // Completes once this gateway is known to have lost the volume. The owner must then close the
  // connection; a new one can take the volume back.
  virtual Task<> WaitUntilDetached() = 0;

  // Protects a client that has reconnected from the delayed writes of its old connection. Once a
  // newer connection of the same VolumeClient has written, later writes of this one wait for a call
  // of `probe`, which must succeed only if the client still uses this connection. Each call has at
  // least one write waiting for it. Returns the first error of `probe`; the unsent and later writes
  // then fail with kUnavailable.
  virtual Task<Error> RunLivenessProbes(std::function<Task<Result<>>()> probe) = 0;
};

// The volume state of one gateway process.
class VolumeClient {
 public:
  virtual ~VolumeClient() = default;

  // Waits for the volume's manager and wakes no disk. Fails with kNotFound for an unknown `name`,
  // and with the metadata store's error if that is unreachable and the volume is not yet open.
  virtual Task<Result<std::unique_ptr<VolumeConnection>>> Open(std::string name) = 0;
};

// The arguments must outlive the VolumeClient.
std::unique_ptr<VolumeClient> MakeVolumeClient(Runtime& runtime, MetadataStore& metadata,
                                               const Config& config);

}  // namespace spindown
