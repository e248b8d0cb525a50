#include "gateway/gateway_barrier.h"

#include <algorithm>

namespace spindown {
namespace {

constexpr Duration kConfirmationTimeout = 1s;
// After the data has waited this long for the loggers, the manager's barrier runs too. With that
// barrier's timeout for one pair, a stalled logger leaves a cached read within 20 ms.
constexpr Duration kHedgeDelay = 4ms;
constexpr Duration kManagerTimeout = 2500ms;
// The manager changes pairs if one is slow, and it may reach loggers that the gateway cannot.
constexpr Duration kSuspensionTime = 2s;

bool HasSucceeded(const GatewayBarrier::Ticket& ticket) {
  return ticket && ticket->is_ready() && ticket->PeekValue();
}

Task<> ForwardSuccess(GatewayBarrier::Ticket ticket, Promise<Result<>> outcome) {
  while (ticket && !ticket->is_ready()) co_await ticket->completed().Wait();
  if (HasSucceeded(ticket)) outcome.SetValue({});
}

}  // namespace

GatewayBarrier::Ticket GatewayBarrier::TakeTicket(ReadVolumeRequest& request) {
  request.barrier_stream = request.epoch == epoch_ ? stream_ : 0;
  request.is_barrier_started =
      request.barrier_stream != 0 && runtime_.clock.GetTime() >= suspended_until_;
  if (!request.is_barrier_started) return std::nullopt;
  return confirmer_.ConfirmEpoch(members_, {request.volume, request.epoch}, kConfirmationTimeout);
}

bool GatewayBarrier::HandleResponse(const ReadVolumeRequest& request,
                                    const ReadVolumeResponse& response, const Ticket& ticket) {
  if (response.proposed_stream && request.epoch >= epoch_) {
    epoch_ = request.epoch;
    stream_ = response.proposed_stream->id;
    for (size_t index = 0; const BarrierMember& member : response.proposed_stream->members) {
      members_[index++] = {confirmer_.ResolvePeer(member.address), member.node, member.boot_id};
    }
  }
  return response.open_stream == 0 || HasSucceeded(ticket);
}

Task<> GatewayBarrier::AwaitPassage(ReadVolumeRequest request, Ticket ticket, PeerId manager,
                                    Promise<Result<>> outcome) {
  TaskScope scope;
  scope.Spawn(ForwardSuccess(ticket, outcome));
  if (ticket && !ticket->is_ready()) {
    co_await runtime_.clock.WaitFor(ticket->completed(), kHedgeDelay);
  }
  if (HasSucceeded(ticket)) co_return outcome.SetValue({});

  runtime_.probes.RecordHit("gateway.barrier_hedged");
  // The manager answers this request after its own barrier, and only in the epoch of the read.
  const GetAllocationRequest query{
      request.volume, request.epoch, {request.range.offset, kSectorSize}, request.fence_token};
  const auto response =
      co_await CallPeer(runtime_.network, manager, query, MakeSilenceTimeout(kManagerTimeout));
  if (outcome.is_set()) co_return;
  suspended_until_ = runtime_.clock.GetTime() + kSuspensionTime;
  outcome.SetValue(response ? Result<>() : ForwardError(response));
}

}  // namespace spindown
