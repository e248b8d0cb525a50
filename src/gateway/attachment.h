#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "gateway/manager_channel.h"
#include "gateway/unresolved_writes.h"
#include "rpc/volume_messages.h"
#include "runtime/semaphore.h"

namespace spindown {

class Attachment;

// A write that is in flight to the manager of `epoch`.
struct SentWrite {
  // An overlapping write that was sent before the outcome of this one was known.
  struct Successor {
    ByteRange range;
    Future<Result<>> outcome;
  };

  const Attachment* attachment = nullptr;
  Epoch epoch = 0;
  std::vector<Successor> successors;
};

// One connection's right to write its volume, and the IDs of its writes.
//
// Invariant: no sector of a write is applied after a successor. Within an epoch the manager ensures
// that by the IDs. A later epoch gets only the parts of a write that no successor overlaps, and the
// other parts have the outcome of that successor. See "Overlapping writes" in
// docs/design/protocol.md.
class Attachment {
 public:
  Attachment(ManagerChannel& channel, const AttachVolumeRequest& attach_request)
      : channel_(channel), attach_request_(attach_request) {}

  bool is_attached() const { return attach_result_ && attach_result_->has_value(); }

  // Fences the connections with lower numbers. All calls share one request and its result. Fails
  // with kDetached if this connection is fenced itself.
  Task<Result<>> Attach();
  // Fails the pending calls of Attach with `error`, and stops the resends of their request.
  void FailWaiters(const Error& error);
  // True if the write of `entry` can be sent now, as a successor of all its unresolved conflicts.
  bool CanFollowConflicts(const UnresolvedWrites::Entry& entry, uint64_t data_size) const;
  // Requires is_attached. Retries until the outcome is known, and must not be cancelled. Empty
  // `data` writes zeros. `issue_time` is in model time. Without an `entry`, the write has no
  // successor. If `entry` has a conflict, CanFollowConflicts is required.
  Task<Result<>> SendWrite(ByteRange range, Payload data, TimePoint issue_time,
                           UnresolvedWrites::Entry* entry = nullptr);

 private:
  static constexpr uint64_t kWriteWindowSize = 32 * kMiB;
  static constexpr uint64_t kMaxWindowWriteCount = 4096;

  Task<> SendAttachRequest();
  Task<Result<>> DeliverWrite(ByteRange range, Payload data, TimePoint issue_time,
                              UnresolvedWrites::Entry* entry);
  Task<Result<>> DeliverRemainder(ByteRange range, Payload data, TimePoint issue_time,
                                  std::vector<SentWrite::Successor> successors);
  uint64_t AllocateWriteId();
  void ResolveWriteId(uint64_t write_id);

  ManagerChannel& channel_;
  AttachVolumeRequest attach_request_;
  std::optional<Result<AttachVolumeRequest::Response>> attach_result_;
  WaitQueue attach_completed_;
  // Further writes wait here, because a manager that paces the volume would only get their retries.
  // Each retry carries its data again. With more unresolved data than a link sends between two
  // retries, the retries would displace all other traffic of the manager, and no write could
  // commit.
  Semaphore write_window_{kWriteWindowSize};
  uint64_t resolved_below_ = 0;
  std::deque<bool> is_resolved_;  // For each write ID from `resolved_below_` on.
  WaitQueue call_ended_;          // Notified when an ID is resolved, or an epoch has ended a call.
  TaskScope attach_call_;
};

}  // namespace spindown
