#pragma once

#include <cstdint>
#include <deque>

#include "gateway/manager_channel.h"
#include "rpc/volume_messages.h"

namespace spindown {

// A gateway's right to write one volume. The connections that noted the same attachment generation
// share it, together with those that opened after it was acquired.
class Attachment {
 public:
  Attachment(Runtime& runtime, ManagerChannel& channel, uint64_t noted_generation)
      : runtime_(runtime), channel_(channel), generation_(noted_generation) {}

  // The noted generation at first, and this gateway's own once acquired.
  uint64_t generation() const { return generation_; }
  bool is_acquiring() const { return state_ == State::kAcquiring; }
  bool is_held() const { return state_ == State::kHeld; }
  bool is_lost() const { return state_ == State::kLost; }
  WaitQueue& state_changed() { return state_changed_; }

  // Takes the volume over unless that is already done. Fails with kDetached if the generation has
  // changed. Must not be cancelled while other callers wait.
  Task<Result<>> Acquire();
  // Requires a successful Acquire. Retries until the outcome is known, and must not be cancelled.
  // Empty `data` writes zeros.
  Task<Result<>> SendWrite(ByteRange range, Payload data);
  void MarkLost();

 private:
  enum class State : uint8_t { kNoted, kAcquiring, kHeld, kLost };

  Runtime& runtime_;
  ManagerChannel& channel_;
  uint64_t generation_;
  State state_ = State::kNoted;
  WaitQueue state_changed_;
  uint64_t resolved_below_ = 0;
  std::deque<bool> is_resolved_;  // For each write ID from `resolved_below_` on.
};

}  // namespace spindown
