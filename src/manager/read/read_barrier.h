#pragma once

#include <cstdint>

#include "manager/state/state_committer.h"
#include "manager/write/append_queue.h"

namespace spindown::manager {

// Proves that no later manager was serving when a request arrived. A recovery fences at least one
// member of every open stream before it serves, so it suffices that both members of one open stream
// confirm the epoch, in a round that began after the arrival. If no pair answers, the metadata
// store confirms it. One round serves all requests that arrived before it. Slow rounds overlap.
class ReadBarrier {
 public:
  using Ticket = uint64_t;

  ReadBarrier(VolumeContext& volume, StateCommitter& committer, const AppendQueue& append_queue);

  // Starts the barrier for a request that has arrived. Requires a recovered volume.
  Ticket TakeTicket();
  bool HasPassed(Ticket ticket) const { return ticket <= passed_round_; }
  // Notified whenever more tickets have passed.
  WaitQueue& round_passed() { return round_passed_; }
  // Takes a ticket and waits until it has passed.
  Task<> Pass();

 private:
  struct PairRound {
    uint64_t number = 0;
    size_t stream_index = 0;
    TimePoint start_time;
    Duration timeout{};
  };

  // Several instances run. Each starts new rounds until its latest one has passed.
  Task<> RunRounds();
  void EndPairRound(const PairRound& round, const Result<EmptyResponse>& confirmed);
  Task<> RunMetadataRound(uint64_t round);
  void CompleteRound(uint64_t round);
  const Stream* SelectStream();
  PendingCall<EmptyResponse> SendConfirmation(const Stream& stream, size_t member) const;

  VolumeContext& volume_;
  StateCommitter& committer_;
  const AppendQueue& append_queue_;
  uint64_t requested_round_ = 0;
  uint64_t started_round_ = 0;
  uint64_t passed_round_ = 0;
  TimePoint last_start_time_;
  Duration timeout_;
  size_t stream_index_ = 0;
  WaitQueue round_requested_;
  WaitQueue round_passed_;
  TaskScope metadata_round_;
  TaskScope tasks_;
};

}  // namespace spindown::manager
