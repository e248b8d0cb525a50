#include "controller/telemetry/event_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace spindown {
namespace {

constexpr Duration kSaveInterval = 2s;

}  // namespace

Task<Result<>> EventLog::Load() {
  auto pages = co_await store_.List<EventPageRecord>();
  if (!pages) co_return ForwardError(pages);
  for (auto& page : *pages) std::ranges::move(page.record.events, std::back_inserter(events_));
  std::ranges::sort(events_, {}, &Event::sequence);
  if (!events_.empty()) next_sequence_ = events_.back().sequence + 1;
  // Events that were evicted before they were saved leave a gap.
  while (!events_.empty() && events_.front().sequence + events_.size() != next_sequence_) {
    events_.pop_front();
  }
  tasks_.Spawn(SavePages());
  co_return {};
}

void EventLog::RecordEvent(std::string type, std::string subject, std::string reason) {
  spdlog::info("{} {}: {}", type, subject, reason);
  ++event_counts_[type];
  if (events_.size() == kMaxEventCount) events_.pop_front();
  events_.push_back({next_sequence_++, runtime_.clock.GetWallTime(), std::move(type),
                     std::move(subject), std::move(reason)});
  appended_.Set();
}

Task<> EventLog::SavePages() {
  for (uint64_t saved_end = next_sequence_;; co_await runtime_.clock.SleepFor(kSaveInterval)) {
    co_await appended_.WaitUntil(runtime_.clock);
    for (const uint64_t target_end = next_sequence_; saved_end < target_end;) {
      const uint64_t oldest = events_.front().sequence;
      const uint64_t page = std::max(saved_end, oldest) / kPageEventCount;
      const uint64_t begin = std::max(page * kPageEventCount, oldest);
      saved_end = std::min((page + 1) * kPageEventCount, next_sequence_);
      const EventPageRecord record{
          {events_.begin() + (begin - oldest), events_.begin() + (saved_end - oldest)}};
      const auto saved = co_await store_.Write({.puts = {MakePut(page % kPageCount, record)}});
      if (!saved) spdlog::warn("cannot save event page {}: {}", page, saved.error().message);
    }
  }
}

}  // namespace spindown
