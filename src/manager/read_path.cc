#include "manager/read_path.h"

#include <algorithm>
#include <utility>

#include "base/prefetch.h"
#include "manager/byte_ranges.h"

namespace spindown::manager {
namespace {

constexpr uint64_t kMaxReadAheadFactor = 8;
// After a slow insertion into the cache, fills pause for this multiple of its duration.
constexpr int kFillPauseFactor = 16;
constexpr Duration kMaxFillPause = 1s;
// A miss that has waited longer for its disk is refused. Otherwise an overloaded disk serves only
// reads that the gateway has already resent, and the overload outlasts its cause.
constexpr Duration kMaxMissQueueTime = kFirstReadTimeout - 3s;

}  // namespace

void ReadPath::Read(ByteRange range, Reply<ReadVolumeResponse> reply) {
  if (const Result<> valid = volume_.ValidateRange(range, kMaxVolumeRequestSize); !valid) {
    reply.Send(ForwardError(valid));
  } else if (read_count_ >= kMaxQueuedRequestCount) {
    reply.Send(
        MakeError(ErrorCode::kUnavailable, "the read queue of volume {} is full", volume_.id()));
  } else {
    tasks_.Spawn(ServeRead(range, std::move(reply)));
  }
}

Task<> ReadPath::ServeRead(ByteRange range, Reply<ReadVolumeResponse> reply) {
  volume_.host.cache.Prefetch(volume_.cache_owner, range.offset);
  PrefetchObject(volume_.FindRun(range.offset));
  const ScopedCount count = IncrementScoped(read_count_);
  const TimePoint arrival_time = volume_.model_clock.GetTime();
  const ReadBarrier::Ticket ticket = barrier_.TakeTicket();
  const uint64_t sequential_length = TrackSequence(range);
  // Under load, forwarding a long range from a home is cheaper than assembling it from blocks.
  const bool should_skip_cache =
      range.length > volume_.host.tuning.max_cached_request_size && read_count_ > 1;
  std::optional<Payload> cached =
      should_skip_cache
          ? std::nullopt
          : volume_.host.cache.Read(volume_.cache_owner, range, sequential_length > 0);
  ReadResult result;
  if (cached) {
    result.data = *std::move(cached);
  } else {
    result = co_await ServeMiss(range, sequential_length,
                                arrival_time + volume_.config().request_timeout);
  }
  while (!barrier_.HasPassed(ticket)) co_await barrier_.round_passed().Wait();

  CountRead(result, volume_.model_clock.GetTime() - arrival_time);
  if (result.data) {
    reply.Send(ReadVolumeResponse{*std::move(result.data)});
  } else {
    reply.Send(ForwardError(result.data));
  }
}

Task<ReadPath::ReadResult> ReadPath::ServeMiss(ByteRange range, uint64_t sequential_length,
                                               TimePoint deadline) {
  BlockCache& cache = volume_.host.cache;
  Semaphore& slots = volume_.FindRun(range.offset).homes().front().status->miss_slots;
  const bool must_wait = slots.available() == 0;
  const TimePoint queue_deadline =
      must_wait ? volume_.clock.GetTime() + kMaxMissQueueTime : TimePoint::max();
  const Semaphore::Permit permit = co_await slots.Acquire();
  if (std::optional<Payload> cached =
          must_wait ? cache.Read(volume_.cache_owner, range) : std::nullopt) {
    co_return {.data = *std::move(cached)};
  }
  if (volume_.clock.GetTime() > queue_deadline) {
    volume_.RecordProbe("manager.queued_read_refused");
    co_return {.data = MakeError(ErrorCode::kTimeout, "a home disk of volume {} is overloaded",
                                 volume_.id())};
  }

  const auto covering_fill = std::ranges::find_if(
      fills_, [&](const CacheFill& fill) { return fill.range.Contains(range); });
  if (covering_fill != fills_.end()) {
    const bool has_stalled = covering_fill->reader->has_stalled();
    co_await covering_fill->completed.Wait();
    if (std::optional<Payload> cached = cache.Read(volume_.cache_owner, range)) {
      co_return {.data = *std::move(cached), .has_stalled = has_stalled};
    }
  }

  RangeReader fill_reader(volume_, IoPriority::kClientRead);
  CacheFill fill{.range = SelectFillRange(range, sequential_length), .reader = &fill_reader};
  fill_reader.AddRange(fill.range);
  if (fill_reader.NeedsOnlyHomeOf(range)) {
    fills_.push_front(fill);
    const Version start_version = volume_.committed_version;
    const Result<> read = co_await fill_reader.Read(deadline);
    fill.unlink();
    fill.completed.NotifyAll();
    if (read) {
      const Payload data = fill_reader.TakeData();
      if (!volume_.FindRun(range.offset).MayHaveChanged(fill.range, start_version)) {
        FillCache(fill.range.offset, data);
      }
      co_return {data.Slice(range.offset - fill.range.offset, range.length), true,
                 fill_reader.has_stalled()};
    }
  }
  // This also follows a failed fill, whose destroyed sector may be outside of `range`.
  co_return co_await ReadWithoutCache(range, deadline);
}

Task<ReadPath::ReadResult> ReadPath::ReadWithoutCache(ByteRange range, TimePoint deadline) {
  RangeReader reader(volume_, IoPriority::kClientRead);
  reader.AddRange(range);
  const Result<> read = co_await reader.Read(deadline);
  co_return {read ? Result<Payload>(reader.TakeData()) : ForwardError(read), reader.has_read_home(),
             reader.has_stalled()};
}

void ReadPath::FillCache(uint64_t offset, const Payload& data) {
  HostContext& host = volume_.host;
  const TimePoint start_time = volume_.clock.GetTime();
  if (start_time < host.next_cache_fill_time) return;
  host.cache.Insert(volume_.cache_owner, offset, data);
  const TimePoint now = volume_.clock.GetTime();
  if (now - start_time >= host.tuning.slow_insertion_time) {
    host.next_cache_fill_time =
        now + std::min(kFillPauseFactor * (now - start_time), kMaxFillPause);
  }
}

uint64_t ReadPath::TrackSequence(ByteRange range) {
  auto* const sequence = std::ranges::find(recent_sequences_.begin(), recent_sequences_.end() - 1,
                                           range.offset, &ByteRange::end);
  const uint64_t length = sequence->end() == range.offset ? sequence->length : 0;
  std::shift_right(recent_sequences_.begin(), sequence + 1, 1);
  recent_sequences_.front() = MakeRange(range.offset - length, range.end());
  return length;
}

ByteRange ReadPath::SelectFillRange(ByteRange range, uint64_t sequential_length) {
  const HostContext& host = volume_.host;
  const IoTuning& tuning = host.tuning;
  if (range.length > tuning.max_cached_request_size ||
      volume_.clock.GetTime() < host.next_cache_fill_time) {
    return {};
  }
  const ByteRange run = volume_.FindRun(range.offset).range();
  const uint64_t read_ahead = std::clamp(sequential_length, tuning.read_ahead_size,
                                         tuning.read_ahead_size * kMaxReadAheadFactor);
  const uint64_t end_offset = std::max(range.end(), std::min(range.end() + read_ahead, run.end()));
  const uint64_t alignment =
      host.cache.has_been_full() ? tuning.cache_block_size : tuning.warm_up_fill_size;
  const ByteRange fill = AlignOutward(MakeRange(range.offset, end_offset), alignment);
  return run.Contains(fill) && fill.length <= host.config.node.cache_size ? fill : ByteRange{};
}

void ReadPath::CountRead(const ReadResult& result, Duration latency) {
  VolumeCounters& counters = volume_.counters;
  ++counters.read_count;
  if (result.has_read_home) ++counters.home_read_count;
  if (latency > volume_.host.config.policy.target_latency) {
    ++counters.slow_read_count;
    if (result.has_stalled) ++counters.stalled_read_count;
  }
  const auto* const bound = std::ranges::lower_bound(kReadLatencyBounds, latency);
  ++volume_.read_latency_counts[bound - kReadLatencyBounds.begin()];
}

}  // namespace spindown::manager
