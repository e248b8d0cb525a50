#include "gateway/attachment.h"

namespace spindown {
namespace {

// The manager deduplicates both requests, so an early retry costs only a message.
constexpr RetryPolicy kUpdateRetryPolicy{.first_attempt_timeout = 2500ms};

}  // namespace

Task<Result<>> Attachment::TakeOver(uint64_t required_count) {
  while (!is_lost_ && takeover_count_ < required_count) {
    if (is_taking_over_) {
      co_await state_changed_.Wait();
      continue;
    }
    is_taking_over_ = true;
    const AttachVolumeRequest request{.expected_generation = generation_,
                                      .token = runtime_.random() | 1U};
    const auto response = co_await channel_.Call(request, kUpdateRetryPolicy);
    is_taking_over_ = false;
    state_changed_.NotifyAll();
    if (!response) {
      MarkLost();
      co_return ForwardError(response);
    }
    ++takeover_count_;
    generation_ = response->attachment_generation;
    resolved_below_ = 0;
    is_resolved_.clear();
  }
  if (!is_lost_) co_return Result<>();
  co_return MakeError(ErrorCode::kDetached, "another gateway has taken over volume {}",
                      channel_.volume());
}

Task<Result<>> Attachment::SendWrite(ByteRange range, Payload data, TimePoint issue_time) {
  WriteVolumeRequest request{.range = range, .data = std::move(data)};
  while (true) {
    request.attachment_generation = generation_;
    request.write_id = AllocateWriteId();
    request.resolved_below = resolved_below_;
    const auto response = co_await channel_.Call(request, kUpdateRetryPolicy, issue_time);
    if (request.attachment_generation == generation_) ResolveWriteId(request.write_id);
    if (response) co_return Result<>();
    if (!HasError(response, ErrorCode::kDetached)) co_return ForwardError(response);

    // If this gateway itself changed the generation, no other one has written in between.
    while (is_taking_over_) co_await state_changed_.Wait();
    if (request.attachment_generation == generation_) MarkLost();
    if (is_lost_) co_return ForwardError(response);
    runtime_.probes.RecordHit("gateway.write_resent_after_own_takeover");
  }
}

void Attachment::MarkLost() {
  if (std::exchange(is_lost_, true)) return;
  runtime_.probes.RecordHit("gateway.detached");
  state_changed_.NotifyAll();
}

uint64_t Attachment::AllocateWriteId() {
  is_resolved_.push_back(false);
  return resolved_below_ + is_resolved_.size() - 1;
}

void Attachment::ResolveWriteId(uint64_t write_id) {
  is_resolved_[write_id - resolved_below_] = true;
  for (; !is_resolved_.empty() && is_resolved_.front(); ++resolved_below_) is_resolved_.pop_front();
}

}  // namespace spindown
