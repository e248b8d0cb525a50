#include "manager/home_writer.h"

#include <utility>

#include "manager/byte_ranges.h"
#include "manager/payload_cursor.h"
#include "manager/range_reader.h"

namespace spindown::manager {
namespace {

constexpr Duration kBaseTimeout = 5s;
constexpr Duration kTimeoutPerPiece = 30ms;  // Model time.
constexpr Duration kTargetPollInterval = 1s;
constexpr int kMaxAttemptCount = 3;

}  // namespace

void HomeBatch::AddRange(ByteRange range, bool is_zero) {
  AppendMerged(is_zero ? zero_ranges : data_ranges, range);
  if (!is_zero) data_size += range.length;
}

HomeWriter::HomeWriter(Volume& volume, Run& run, Home& home, IoPriority priority)
    : volume_(volume),
      run_(run),
      home_id_(home.id),
      disk_(*home.status),
      boot_id_(disk_.boot_id),
      request_{.home = run.MakeReference(home), .priority = priority} {
  SPINDOWN_CHECK(!home.has_writer);
  home.has_writer = true;
}

Task<Result<>> HomeWriter::WriteLastBatch(HomeBatch batch, Version new_watermark) {
  const Result<> sent = co_await SendBatch(std::move(batch), new_watermark);
  if (!sent) co_return sent;
  co_return co_await AwaitResponse();
}

Task<Result<>> HomeWriter::SendBatch(HomeBatch batch, Version new_watermark) {
  RangeReader reader(volume_, request_.priority);
  reader.ExcludeSource({.disk = &disk_, .run = &run_, .home = home_id_});
  const Result<Payload> data = co_await reader.Read(batch.data_ranges);
  if (!data) co_return ForwardError(data);
  if (call_) {
    if (const Result<> written = co_await AwaitResponse(); !written) co_return written;
  }

  request_.pieces.clear();
  PayloadCursor cursor(*data);
  for (const ByteRange range : batch.data_ranges) {
    request_.pieces.push_back({range.offset, cursor.Take(range.length)});
  }
  request_.zero_ranges = std::move(batch.zero_ranges);
  request_.new_watermark = new_watermark;
  SendRequest();
  co_return {};
}

void HomeWriter::SendRequest() {
  request_.sequence = ++GetHome().write_sequence;
  const Duration disk_time = kMaxSpinUpWait + (kTimeoutPerPiece * request_.pieces.size());
  call_ = volume_.CallNode(disk_, boot_id_, request_,
                           kBaseTimeout + volume_.host.ToRealDuration(disk_time));
}

Task<Result<>> HomeWriter::AwaitResponse() {
  for (int attempt = 1;; ++attempt) {
    while (!call_->is_ready()) {
      if (IsTargetLost()) co_return MakeError(ErrorCode::kUnavailable, "the home is unavailable");
      co_await volume_.clock.WaitFor(call_->completed(), kTargetPollInterval);
    }
    const Result<EmptyResponse> response = co_await *call_;
    if (response) {
      GetHome().verified_boot_id = boot_id_;
      co_return {};
    }
    volume_.HandleHomeError(run_, home_id_, response.error());
    // kOutOfOrder answers the second delivery of a duplicated request.
    if (attempt == kMaxAttemptCount ||
        (!HasError(response, ErrorCode::kTimeout) && !HasError(response, ErrorCode::kUnavailable) &&
         !HasError(response, ErrorCode::kOutOfOrder))) {
      co_return ForwardError(response);
    }
    volume_.RecordProbe("manager.home_write_retried");
    SendRequest();
  }
}

}  // namespace spindown::manager
