#include "runtime/posix/rpc_frame.h"

#include <boost/endian/arithmetic.hpp>

#include <cstddef>

#include "base/checksum.h"
#include "base/result_macros.h"
#include "runtime/posix/payload_checksum.h"

namespace spindown {
namespace {

constexpr uint32_t kMagic = 0x4E445053;  // "SPDN"
// Processes of different feature levels must not exchange messages; see metadata/feature_level.h.
constexpr uint8_t kWireVersion = 4;
constexpr size_t kMaxRetainedFieldsCapacity = 16 * kKiB;

struct FrameHeader {
  boost::endian::little_uint32_t magic = kMagic;
  uint8_t version = kWireVersion;
  FrameKind kind = FrameKind::kRequest;
  boost::endian::little_uint16_t method = 0;
  boost::endian::little_uint56_t call_id = 0;
  PollingAdvice polling_advice = PollingAdvice::kNone;
  boost::endian::little_uint32_t fields_size = 0;
  boost::endian::little_uint32_t attachment_size = 0;
  boost::endian::little_uint32_t body_checksum = 0;
  boost::endian::little_uint32_t header_checksum = 0;

  std::string_view bytes() const { return {reinterpret_cast<const char*>(this), sizeof(*this)}; }
};
static_assert(sizeof(FrameHeader) == 32);

uint32_t ComputeHeaderChecksum(const FrameHeader& header) {
  return ComputeCrc32c(header.bytes().substr(0, offsetof(FrameHeader, header_checksum)));
}

uint32_t ComputeBodyChecksum(std::string_view fields, const Payload& attachment) {
  return ComputeCrc32c(fields, ComputePayloadCrc32c(attachment));
}

Result<> CheckMessageSize(uint64_t size) {
  if (size <= kMaxMessageSize) return {};
  return MakeError(ErrorCode::kLimitExceeded, "RPC message of {} bytes exceeds the limit of {}",
                   size, kMaxMessageSize);
}

Result<> ValidateHeader(const FrameHeader& header) {
  if (header.magic != kMagic) {
    return MakeError(ErrorCode::kCorrupt, "input is not an RPC frame; check the port and TLS");
  }
  if (header.version != kWireVersion) {
    return MakeError(ErrorCode::kUnsupportedVersion,
                     "the peer uses wire format version {}; this release supports version {}, "
                     "so restart every process of the cluster with the newer release",
                     header.version, kWireVersion);
  }
  if (header.header_checksum != ComputeHeaderChecksum(header) || header.kind > FrameKind::kError) {
    return MakeError(ErrorCode::kCorrupt, "RPC frame header is corrupt");
  }
  return CheckMessageSize(uint64_t{header.fields_size} + header.attachment_size);
}

Result<> SendFrame(ByteStream& stream, FrameHeader header, const ProtobufEncoder& body) {
  SPINDOWN_RETURN_IF_ERROR(CheckMessageSize(body.fields.size() + body.attachment.size()));
  header.fields_size = body.fields.size();
  header.attachment_size = body.attachment.size();
  header.body_checksum = ComputeBodyChecksum(body.fields, body.attachment);
  header.header_checksum = ComputeHeaderChecksum(header);
  stream.Send(header.bytes());
  stream.Send(body.fields);
  stream.Send(body.attachment);
  return {};
}

Result<> SendMessage(ByteStream& stream, const FrameHeader& header, const Message& message) {
  ProtobufEncoder body;
  message.Encode(body);
  return SendFrame(stream, header, body);
}

}  // namespace

Result<> SendRequestFrame(ByteStream& stream, CallId call_id, MethodId method,
                          const Message& request, PollingAdvice polling_advice) {
  return SendMessage(
      stream, {.method = method, .call_id = call_id, .polling_advice = polling_advice}, request);
}

void SendResponseFrame(ByteStream& stream, CallId call_id, const Result<MessagePtr>& response) {
  const Result<> sent =
      response ? SendMessage(stream, {.kind = FrameKind::kResponse, .call_id = call_id}, **response)
               : ForwardError(response);
  if (sent) return;
  ProtobufEncoder body;
  body.Write(sent.error());
  if (!SendFrame(stream, {.kind = FrameKind::kError, .call_id = call_id}, body)) stream.Close();
}

Task<Result<>> ReadFrame(ByteStream& stream, Frame& frame) {
  frame.attachment = {};
  if (frame.fields.capacity() > kMaxRetainedFieldsCapacity) std::string().swap(frame.fields);

  FrameHeader header;
  Result<> status = co_await stream.ReadExactly({reinterpret_cast<char*>(&header), sizeof(header)});
  if (status) status = ValidateHeader(header);
  if (!status) co_return status;

  frame.fields.resize(header.fields_size);
  status = co_await stream.ReadExactly(frame.fields);
  if (!status) co_return status;
  Result<Payload> attachment = co_await stream.ReadPayload(header.attachment_size);
  if (!attachment) co_return ForwardError(attachment);
  if (header.body_checksum != ComputeBodyChecksum(frame.fields, *attachment)) {
    co_return MakeError(ErrorCode::kCorrupt, "RPC frame body is corrupt");
  }

  frame.kind = header.kind;
  frame.method = header.method;
  frame.call_id = header.call_id;
  frame.polling_advice = header.polling_advice;
  frame.attachment = *std::move(attachment);
  co_return {};
}

Result<MessagePtr> DecodeResponse(Frame& frame, MessageDecoder decoder) {
  if (frame.kind == FrameKind::kResponse) return decoder(frame.fields, std::move(frame.attachment));
  if (frame.kind == FrameKind::kRequest) {
    return MakeError(ErrorCode::kCorrupt, "expected a response frame, received a request");
  }
  Result<Error> error = DecodeProtobuf<Error>(frame.fields);
  return error ? std::unexpected(*std::move(error)) : ForwardError(error);
}

}  // namespace spindown
