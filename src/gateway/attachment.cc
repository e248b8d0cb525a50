#include "gateway/attachment.h"

namespace spindown {
namespace {

// The manager deduplicates both requests, so an early retry costs only a message.
constexpr RetryPolicy kUpdateRetryPolicy{.first_attempt_timeout = 2500ms};

}  // namespace

Task<Result<>> Attachment::Acquire() {
  if (state_ == State::kNoted) {
    state_ = State::kAcquiring;
    const AttachVolumeRequest request{.expected_generation = generation_,
                                      .token = runtime_.random() | 1U};
    const auto response = co_await channel_.Call(request, kUpdateRetryPolicy);
    if (!response) {
      MarkLost();
      co_return ForwardError(response);
    }
    generation_ = response->attachment_generation;
    state_ = State::kHeld;
    state_changed_.NotifyAll();
  }
  while (is_acquiring()) co_await state_changed_.Wait();
  if (is_held()) co_return Result<>();
  co_return MakeError(ErrorCode::kDetached, "another gateway has taken over volume {}",
                      channel_.volume());
}

Task<Result<>> Attachment::SendWrite(ByteRange range, Payload data) {
  const uint64_t write_id = resolved_below_ + is_resolved_.size();
  is_resolved_.push_back(false);
  const auto response =
      co_await channel_.Call(WriteVolumeRequest{.attachment_generation = generation_,
                                                .write_id = write_id,
                                                .resolved_below = resolved_below_,
                                                .range = range,
                                                .data = std::move(data)},
                             kUpdateRetryPolicy);
  is_resolved_[write_id - resolved_below_] = true;
  for (; !is_resolved_.empty() && is_resolved_.front(); ++resolved_below_) is_resolved_.pop_front();
  if (response) co_return Result<>();
  if (HasError(response, ErrorCode::kDetached)) MarkLost();
  co_return ForwardError(response);
}

void Attachment::MarkLost() {
  if (is_lost()) return;
  runtime_.probes.RecordHit("gateway.detached");
  state_ = State::kLost;
  state_changed_.NotifyAll();
}

}  // namespace spindown
