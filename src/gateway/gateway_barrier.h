#pragma once

#include <optional>

#include "rpc/epoch_confirmer.h"
#include "rpc/volume_messages.h"

namespace spindown {

// Runs the read barrier of one volume beside its reads, which saves the round trip from the manager
// to the loggers; see "Read barrier" in docs/design/protocol.md.
//
// Invariant: the data of a response with an `open_stream` is returned only after both members of
// that stream, or else the manager's own barrier, have confirmed the epoch of the request. Either
// confirmation starts after the read has arrived at the gateway.
class GatewayBarrier {
 public:
  // The confirmation that accompanies one attempt of a read.
  using Ticket = std::optional<Future<Result<>>>;

  GatewayBarrier(Runtime& runtime, EpochConfirmer& confirmer)
      : runtime_(runtime), confirmer_(confirmer) {}

  // Sets the barrier fields of `request`, which the caller sends next. Without a ticket, the
  // manager runs the barrier.
  Ticket TakeTicket(ReadVolumeRequest& request);
  // Adopts the stream that `response` proposes. Returns true if its data may be returned now.
  bool HandleResponse(const ReadVolumeRequest& request, const ReadVolumeResponse& response,
                      const Ticket& ticket);
  // Sets `outcome` once the barrier has passed, or once the manager's barrier has failed.
  Task<> AwaitPassage(ReadVolumeRequest request, Ticket ticket, PeerId manager,
                      Promise<Result<>> outcome);

 private:
  Runtime& runtime_;
  EpochConfirmer& confirmer_;
  Epoch epoch_ = 0;  // Of `stream_`.
  StreamId stream_ = 0;
  EpochConfirmer::Pair members_;
  TimePoint suspended_until_;  // The manager runs the barrier until then.
};

}  // namespace spindown
