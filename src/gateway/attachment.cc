#include "gateway/attachment.h"

#include <algorithm>

#include "gateway/request_parts.h"

namespace spindown {
namespace {

// The manager deduplicates both requests, so an early retry costs only a message.
constexpr RetryPolicy kUpdateRetryPolicy{.first_attempt_timeout = 2500ms};
constexpr RetryPolicy kWriteRetryPolicy{
    .first_attempt_timeout = kUpdateRetryPolicy.first_attempt_timeout, .is_bound_to_epoch = true};
// Bounds the time of each check of a write that waits for many others.
constexpr size_t kMaxFollowedWriteCount = 32;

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

bool Attachment::CanFollowConflicts(const UnresolvedWrites::Entry& entry,
                                    uint64_t data_size) const {
  const auto can_follow = [&](const UnresolvedWrites::Resolution& conflict) {
    if (conflict.is_ready()) return true;
    const SentWrite* const write = conflict.write->sent_write();
    return write != nullptr && write->attachment == this && write->epoch == channel_.epoch();
  };
  // Any write fits into a window with this much space, so none waits for it.
  return data_size <= kMaxVolumeRequestSize && write_window_.available() >= kMaxVolumeRequestSize &&
         entry.conflicts().size() <= kMaxFollowedWriteCount &&
         std::ranges::all_of(entry.conflicts(), can_follow);
}

Task<Result<>> Attachment::SendWrite(ByteRange range, Payload data, TimePoint issue_time,
                                     UnresolvedWrites::Entry* entry) {
  const uint64_t cost =
      std::clamp(data.size(), kWriteWindowSize / kMaxWindowWriteCount, kWriteWindowSize);
  const Semaphore::Permit permit = co_await Semaphore::Awaiter(write_window_, cost, issue_time);
  if (entry == nullptr || !entry->HasConflict()) {
    co_return co_await DeliverWrite(range, std::move(data), issue_time, entry);
  }
  channel_.runtime().probes.RecordHit("gateway.overlapping_write_sent");
  const Promise<Result<>> outcome;
  for (const UnresolvedWrites::Resolution& conflict : entry->conflicts()) {
    if (conflict.is_ready()) continue;
    conflict.write->sent_write()->successors.push_back({range, outcome.GetFuture()});
  }
  const Result<> result = co_await DeliverWrite(range, std::move(data), issue_time, entry);
  outcome.SetValue(result);
  co_return result;
}

Task<Result<>> Attachment::DeliverWrite(ByteRange range, Payload data, TimePoint issue_time,
                                        UnresolvedWrites::Entry* entry) {
  WriteVolumeRequest request{.connection_number = attach_request_.connection_number,
                             .write_id = AllocateWriteId(),
                             .range = range,
                             .data = std::move(data),
                             .fence_token = attach_request_.fence_token,
                             .follows_lower_ids = entry != nullptr && entry->HasConflict()};
  SentWrite write{.attachment = this};
  do {
    request.epoch = write.epoch = channel_.epoch();
    request.resolved_below = resolved_below_;
    if (entry != nullptr) entry->SetSentWrite(&write);
    const auto response = co_await channel_.Call(request, kWriteRetryPolicy, issue_time);
    if (entry != nullptr) entry->SetSentWrite(nullptr);
    if (!HasError(response, ErrorCode::kNotManager) &&
        !HasError(response, ErrorCode::kOutOfOrder)) {
      ResolveWriteId(request.write_id);
      co_return response ? Result<>() : ForwardError(response);
    }
    if (channel_.epoch() != write.epoch) call_ended_.NotifyAll();
    while (resolved_below_ < request.write_id && channel_.epoch() == write.epoch) {
      co_await call_ended_.Wait();
    }
    request.follows_lower_ids = false;
  } while (channel_.epoch() == write.epoch || write.successors.empty());
  channel_.runtime().probes.RecordHit("gateway.superseded_range_omitted");
  ResolveWriteId(request.write_id);
  co_return co_await DeliverRemainder(range, std::move(request.data), issue_time,
                                      std::move(write.successors));
}

Task<Result<>> Attachment::DeliverRemainder(ByteRange range, Payload data, TimePoint issue_time,
                                            std::vector<SentWrite::Successor> successors) {
  std::ranges::sort(successors, {}, [](const auto& successor) { return successor.range.offset; });
  std::deque<Result<>> results;
  TaskScope parts;
  uint64_t offset = range.offset;
  const auto deliver_until = [&](uint64_t end_offset) {
    if (end_offset <= offset) return;
    const ByteRange part{offset, end_offset - offset};
    Payload part_data = data.empty() ? Payload() : data.Slice(offset - range.offset, part.length);
    parts.Spawn(StoreResult(DeliverWrite(part, std::move(part_data), issue_time, nullptr),
                            results.emplace_back()));
  };
  for (const SentWrite::Successor& successor : successors) {
    deliver_until(successor.range.offset);
    offset = std::max(offset, successor.range.end());
  }
  deliver_until(range.end());
  co_await parts.Join();
  for (const SentWrite::Successor& successor : successors) {
    while (!successor.outcome.is_ready()) co_await successor.outcome.completed().Wait();
    results.push_back(successor.outcome.PeekValue());
  }
  const auto failure = std::ranges::find_if_not(results, &Result<>::has_value);
  co_return failure == results.end() ? Result<>() : *failure;
}

uint64_t Attachment::AllocateWriteId() {
  is_resolved_.push_back(false);
  return resolved_below_ + is_resolved_.size() - 1;
}

void Attachment::ResolveWriteId(uint64_t write_id) {
  is_resolved_[write_id - resolved_below_] = true;
  call_ended_.NotifyAll();
  for (; !is_resolved_.empty() && is_resolved_.front(); ++resolved_below_) is_resolved_.pop_front();
}

}  // namespace spindown
