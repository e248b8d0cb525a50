#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "metadata/metadata_store.h"
#include "runtime/posix/event_loop.h"

namespace spindown {

// Renews a leader's term while its event loop is busy. A standby would take over after one long
// iteration, and the takeover costs far more than that iteration; see journal/term-renewal.md.
//
// It commits only the transaction that the loop itself would commit, and only during the first
// kMaxStallTimeoutCount election timeouts of a stall. A leader that hangs is thus still replaced.
class RenewalThread {
 public:
  static constexpr int kMaxStallTimeoutCount = 5;

  struct Options {
    Duration election_timeout{};
    // Runs on the watched loop. Returns nothing on a standby.
    std::function<std::optional<Transaction>()> build_renewal;
    // Runs once on the new thread, with that thread's loop.
    std::function<std::unique_ptr<MetadataStore>(EventLoop&)> create_store;
  };

  RenewalThread(EventLoop& watched_loop, Options options);

 private:
  Duration GetCheckInterval() const { return options_.election_timeout / 16; }
  Task<> RecordProgress(Clock& clock);
  void RunThread(const std::stop_token& stop);
  Task<> RenewDuringStalls(Clock& clock, MetadataStore& store, std::stop_token stop);
  // Returns nothing unless the watched loop of a leader is in a stall that is not too long.
  std::optional<Transaction> GetDueRenewal(TimePoint now);

  const Options options_;
  std::mutex mutex_;  // Guards the next two members.
  std::optional<Transaction> renewal_;
  TimePoint progress_time_;
  std::jthread thread_;
  TaskScope tasks_;
};

}  // namespace spindown
