#include "gateway/attachment.h"

#include <algorithm>

namespace spindown {
namespace {

// The manager deduplicates both requests, so an early retry costs only a message.
constexpr RetryPolicy kUpdateRetryPolicy{.first_attempt_timeout = 2500ms};

}  // namespace

Task<Result<>> Attachment::Attach() {
  if (!attach_result_ && attach_call_.empty()) attach_call_.Spawn(SendAttachRequest());
  while (!attach_result_) co_await attach_completed_.Wait();
  co_return is_attached() ? Result<>() : ForwardError(*attach_result_);
}

Task<> Attachment::SendAttachRequest() {
  attach_result_ = co_await channel_.Call(attach_request_, kUpdateRetryPolicy);
  attach_completed_.NotifyAll();
}

void Attachment::FailWaiters(const Error& error) {
  attach_call_.CancelAll();
  if (!attach_result_) attach_result_ = std::unexpected(error);
  attach_completed_.NotifyAll();
}

Task<Result<>> Attachment::SendWrite(ByteRange range, Payload data, TimePoint issue_time) {
  const uint64_t cost =
      std::clamp(data.size(), kWriteWindowSize / kMaxWindowWriteCount, kWriteWindowSize);
  const Semaphore::Permit permit = co_await Semaphore::Awaiter(write_window_, cost, issue_time);
  const uint64_t write_id = AllocateWriteId();
  WriteVolumeRequest request{.connection_number = attach_request_.connection_number,
                             .write_id = write_id,
                             .resolved_below = resolved_below_,
                             .range = range,
                             .data = std::move(data),
                             .fence_token = attach_request_.fence_token};
  const auto response = co_await channel_.Call(std::move(request), kUpdateRetryPolicy, issue_time);
  ResolveWriteId(write_id);
  co_return response ? Result<>() : ForwardError(response);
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
