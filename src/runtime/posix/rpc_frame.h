#pragma once

// The framing of RPC messages on a byte stream; see docs/design/formats/wire.md.

#include <cstdint>
#include <string>

#include "runtime/network.h"
#include "runtime/posix/byte_stream.h"
#include "runtime/posix/polling_policy.h"

namespace spindown {

// Identifies a call among those of its sender to one peer.
using CallId = uint64_t;

enum class FrameKind : uint8_t { kRequest, kResponse, kError };

struct Frame {
  FrameKind kind = FrameKind::kRequest;
  MethodId method = 0;  // 0 unless the frame is a request.
  CallId call_id = 0;
  PollingAdvice polling_advice = PollingAdvice::kNone;
  std::string fields;
  Payload attachment;
};

// Fails with kLimitExceeded, and sends nothing, if the encoding exceeds kMaxMessageSize.
Result<> SendRequestFrame(ByteStream& stream, CallId call_id, MethodId method,
                          const Message& request,
                          PollingAdvice polling_advice = PollingAdvice::kNone);
// Sends kLimitExceeded in place of a response whose encoding exceeds kMaxMessageSize.
void SendResponseFrame(ByteStream& stream, CallId call_id, const Result<MessagePtr>& response);

// Reads the next frame into `frame`, reusing its memory. Fails with the stream's error, kCorrupt,
// kUnsupportedVersion or kLimitExceeded; the stream is then unusable.
Task<Result<>> ReadFrame(ByteStream& stream, Frame& frame);

// Returns the message or the error that a response frame carries, and takes its attachment.
Result<MessagePtr> DecodeResponse(Frame& frame, MessageDecoder decoder);

}  // namespace spindown
