#pragma once

#include <cstdint>
#include <deque>

#include "gateway/manager_channel.h"
#include "rpc/volume_messages.h"

namespace spindown {

// A gateway's right to write one volume: a noted attachment generation, followed by the consecutive
// generations of its own takeovers. The connections that noted any of them share it.
class Attachment {
 public:
  Attachment(Runtime& runtime, ManagerChannel& channel, uint64_t noted_generation)
      : runtime_(runtime), channel_(channel), generation_(noted_generation) {}

  uint64_t generation() const { return generation_; }
  bool is_taking_over() const { return is_taking_over_; }
  bool is_lost() const { return is_lost_; }
  WaitQueue& state_changed() { return state_changed_; }

  uint64_t takeover_count() const { return takeover_count_; }
  // The `takeover_count` after a takeover that has not started yet.
  uint64_t GetNextTakeoverCount() const { return takeover_count_ + (is_taking_over_ ? 2 : 1); }

  // Increments the generation until `takeover_count` reaches `required_count`. Fails with kDetached
  // if another gateway has changed the generation. Must not be cancelled.
  Task<Result<>> TakeOver(uint64_t required_count);
  // Requires a successful TakeOver. Retries until the outcome is known, and must not be cancelled.
  // Empty `data` writes zeros. `issue_time` is in model time.
  Task<Result<>> SendWrite(ByteRange range, Payload data, TimePoint issue_time);
  void MarkLost();

 private:
  uint64_t AllocateWriteId();
  void ResolveWriteId(uint64_t write_id);

  Runtime& runtime_;
  ManagerChannel& channel_;
  uint64_t generation_;
  uint64_t takeover_count_ = 0;
  bool is_taking_over_ = false;
  bool is_lost_ = false;
  WaitQueue state_changed_;
  uint64_t resolved_below_ = 0;
  std::deque<bool> is_resolved_;  // For each write ID of `generation_` from `resolved_below_` on.
};

}  // namespace spindown
