#include "deployment/renewal_thread.h"

#include <spdlog/spdlog.h>

namespace spindown {
namespace {

// Bounds the wait of the destructor.
constexpr Duration kMaxSleepTime = 250ms;

// The outcome is irrelevant: the watched loop finds the end of its term by itself.
Task<> CommitRenewal(MetadataStore& store, Transaction renewal) {
  std::ignore = co_await store.Commit(std::move(renewal));
}

}  // namespace

RenewalThread::RenewalThread(EventLoop& watched_loop, Options options)
    : options_(std::move(options)),
      thread_([this](const std::stop_token& stop) { RunThread(stop); }) {
  tasks_.Spawn(RecordProgress(watched_loop.clock()));
}

Task<> RenewalThread::RecordProgress(Clock& clock) {
  for (;; co_await clock.SleepFor(GetCheckInterval())) {
    std::optional<Transaction> renewal = options_.build_renewal();
    const std::scoped_lock lock(mutex_);
    const Duration gap = clock.GetTime() - std::exchange(progress_time_, clock.GetTime());
    if (renewal_ && gap > options_.election_timeout / 2) {
      spdlog::warn("the leader's event loop has stalled for {} ms", gap / 1ms);
    }
    renewal_ = std::move(renewal);
  }
}

void RenewalThread::RunThread(const std::stop_token& stop) {
  EventLoop loop;
  const std::unique_ptr<MetadataStore> store = options_.create_store(loop);
  loop.Run(RenewDuringStalls(loop.clock(), *store, stop));
}

// Renewals overlap, so that a slow one does not delay the next.
Task<> RenewalThread::RenewDuringStalls(Clock& clock, MetadataStore& store, std::stop_token stop) {
  TaskScope commits;
  while (!stop.stop_requested()) {
    std::optional<Transaction> renewal = GetDueRenewal(clock.GetTime());
    const Duration delay = (renewal ? 2 : 1) * GetCheckInterval();
    if (renewal) commits.Spawn(CommitRenewal(store, *std::move(renewal)));
    co_await clock.SleepFor(std::min<Duration>(delay, kMaxSleepTime));
  }
}

std::optional<Transaction> RenewalThread::GetDueRenewal(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  const Duration stall_time = now - progress_time_;
  const bool is_due = stall_time >= 2 * GetCheckInterval() &&
                      stall_time < kMaxStallTimeoutCount * options_.election_timeout;
  return is_due ? renewal_ : std::nullopt;
}

}  // namespace spindown
