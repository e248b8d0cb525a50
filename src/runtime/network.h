#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/pool.h"
#include "base/protobuf.h"
#include "base/result.h"
#include "base/units.h"
#include "runtime/call_timeout.h"
#include "runtime/future.h"
#include "runtime/task.h"

namespace spindown {

using MethodId = uint16_t;

// An interned peer address, valid for the Network that returned it.
enum class PeerId : uint32_t {};

inline constexpr uint64_t kMaxMessageSize = 48 * kMiB;

// A type-erased request or response. The POSIX network encodes it; the virtual network passes the
// object itself. Components use the typed interface in rpc/rpc.h.
class Message : public Pooled {
 public:
  virtual ~Message() = default;
  virtual void Encode(ProtobufEncoder& encoder) const = 0;
  virtual std::unique_ptr<Message> Clone() const = 0;
  // Bytes of volume data in the message, for the bandwidth model.
  virtual uint64_t GetDataSize() const = 0;
};

using MessagePtr = std::unique_ptr<Message>;
using MessageDecoder = Result<MessagePtr> (*)(std::string_view fields, Payload attachment);

// Sends the response to one request. Destroying it without a response fails the call with
// kUnavailable. It must not outlive its Network.
class Responder : public Pooled {
 public:
  virtual ~Responder() = default;
  virtual void Respond(Result<MessagePtr> response) = 0;
  // True if many earlier responses to the caller are still unsent.
  virtual bool IsCongested() const { return false; }
  // Completes when IsCongested() is false. It closes a connection whose peer has stopped reading.
  virtual Task<> AwaitSendCapacity() { co_return; }
};

class RequestHandler {
 public:
  virtual ~RequestHandler() = default;
  // Returns null if `method` is not served; the call then fails with kUnavailable.
  virtual MessageDecoder FindDecoder(MethodId method) const = 0;
  // Requires a `method` that has a decoder.
  virtual void HandleRequest(MethodId method, MessagePtr request,
                             std::unique_ptr<Responder> responder) = 0;
};

struct PeerStatus {
  Duration silence = Duration::max();  // Since the last response, which can be an error.
  bool has_send_backlog = false;       // Requests wait for the link.
};

// Request-response transport of one process. Requests to one peer normally arrive once and in
// order. Under faults they are lost, delayed past their timeout, reordered or duplicated, so safety
// must not depend on delivery.
class Network {
 public:
  virtual ~Network() = default;

  // The address, "host:port", at which peers reach this process.
  virtual const std::string& GetLocalAddress() const = 0;
  // Interns `address` without I/O. The local address is a valid peer.
  virtual PeerId ResolvePeer(std::string_view address) = 0;
  // Null stops serving.
  virtual void SetHandler(RequestHandler* handler) = 0;
  // Sends `request` without retries; never runs a handler inline. Fails with kUnavailable if the
  // connection is refused or reset, and with kTimeout up to 50 ms after `timeout`, or earlier
  // if the host is unreachable.
  virtual Future<Result<MessagePtr>> Call(PeerId peer, MethodId method, MessagePtr request,
                                          MessageDecoder response_decoder, CallTimeout timeout) = 0;
  virtual PeerStatus GetPeerStatus(PeerId peer) const = 0;
};

}  // namespace spindown
