#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "gateway/manager_channel.h"
#include "rpc/volume_messages.h"
#include "runtime/semaphore.h"

namespace spindown {

// One connection's right to write its volume, and the IDs of its writes.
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
  // Requires is_attached. Retries until the outcome is known, and must not be cancelled. Empty
  // `data` writes zeros. `issue_time` is in model time.
  Task<Result<>> SendWrite(ByteRange range, Payload data, TimePoint issue_time);

 private:
  static constexpr uint64_t kWriteWindowSize = 32 * kMiB;
  static constexpr uint64_t kMaxWindowWriteCount = 4096;

  Task<> SendAttachRequest();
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
  TaskScope attach_call_;
};

}  // namespace spindown
