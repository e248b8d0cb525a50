#pragma once

#include <cstdint>
#include <optional>

#include "manager/state/state_committer.h"
#include "manager/write/append_queue.h"
#include "rpc/volume_messages.h"

namespace spindown::manager {

// Proves that no later manager was serving when a request arrived. A recovery fences at least one
// member of every open stream before it serves, so it suffices that both members of one open stream
// confirm the epoch, in a round that began after the arrival. If no pair answers, the metadata
// store confirms it. One round serves all requests that arrived before it. Slow rounds overlap.
// A gateway can run the round of a read instead; see GatewayBarrier.
class ReadBarrier {
 public:
  using Ticket = uint64_t;
  static constexpr Ticket kPassedTicket = 0;

  ReadBarrier(VolumeContext& volume, StateCommitter& committer, const AppendQueue& append_queue);

  // Starts the barrier for a request that has arrived. Requires a recovered volume.
  Ticket TakeTicket();
  bool HasPassed(Ticket ticket) const { return ticket <= passed_round_; }
  // Notified whenever more tickets have passed.
  WaitQueue& round_passed() { return round_passed_; }
  // Takes a ticket and waits until it has passed.
  Task<> Pass();

  // True if a round on the members of `stream` proves as much as one of this barrier.
  bool CanDelegateTo(StreamId stream) const;
  // Returns the stream of the next round, unless that is `known_stream` or there is none.
  std::optional<BarrierStream> ProposeStream(StreamId known_stream);

 private:
  struct PairRound {
    uint64_t number = 0;
    size_t stream_index = 0;
    TimePoint start_time;
    Duration timeout{};
  };

  // Several instances run. Each starts new rounds until its latest one has passed.
  Task<> RunRounds();
  void EndPairRound(const PairRound& round, const Result<>& confirmed);
  Task<> RunMetadataRound(uint64_t round);
  void CompleteRound(uint64_t round);
  const Stream* SelectStream();
  Future<Result<>> ConfirmEpoch(const Stream& stream) const;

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
