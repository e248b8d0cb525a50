#include "workload/load/nbd_client.h"

#include "runtime/posix/tcp.h"

namespace spindown {
namespace {

constexpr uint32_t kMaxOptionReplySize = 64 * kKiB;

// Sends an option and reads its replies. Returns the export size if a reply has it.
Task<Result<uint64_t>> NegotiateOption(ByteStream& stream, nbd::OptionType type, std::string data) {
  stream.Send(nbd::ConcatenateBytes(nbd::OptionHeader{.type = type, .length = data.size()}) + data);
  nbd::Uint64 export_size = 0;
  while (true) {
    nbd::OptionReplyHeader reply;
    Result<> result = co_await stream.ReadExactly(nbd::ViewWritableBytes(reply));
    if (!result) co_return ForwardError(result);
    if (reply.magic != nbd::OptionReplyHeader().magic || reply.length > kMaxOptionReplySize) {
      co_return MakeError(ErrorCode::kCorrupt, "invalid NBD option reply");
    }
    data.resize(reply.length);
    result = co_await stream.ReadExactly(data);
    if (!result) co_return ForwardError(result);
    if (reply.type == nbd::kReplyAck) co_return export_size.value();
    if (reply.type != nbd::kReplyInfo) {
      co_return MakeError(ErrorCode::kPermissionDenied, "the NBD server refused: {}", data);
    }
    if (data.starts_with(nbd::ViewBytes(nbd::Uint16(nbd::kInfoExport)))) {
      data.copy(nbd::ViewWritableBytes(export_size).data(), sizeof(export_size),
                sizeof(nbd::Uint16));
    }
  }
}

// Returns the export size.
Task<Result<uint64_t>> RunHandshake(ByteStream& stream, const NbdEndpoint& endpoint) {
  nbd::Greeting greeting;
  const Result<> greeted = co_await stream.ReadExactly(nbd::ViewWritableBytes(greeting));
  if (!greeted) co_return ForwardError(greeted);
  if (greeting.option_magic != nbd::kOptionMagic) {
    co_return MakeError(ErrorCode::kCorrupt, "{} is not a newstyle NBD server", endpoint.address);
  }
  stream.Send(nbd::ViewBytes(nbd::Uint32(nbd::kFixedNewstyleFlag)));
  if (endpoint.tls) {
    const auto accepted = co_await NegotiateOption(stream, nbd::kOptionStartTls, {});
    if (!accepted) co_return accepted;
    const Result<> secured = co_await stream.ConnectTls(*endpoint.tls);
    if (!secured) co_return ForwardError(secured);
  }
  const nbd::Uint32 name_size = endpoint.export_name.size();
  const nbd::Uint16 info_request_count = 0;
  co_return co_await NegotiateOption(stream, nbd::kOptionGo,
                                     nbd::ConcatenateBytes(name_size) + endpoint.export_name +
                                         nbd::ConcatenateBytes(info_request_count));
}

}  // namespace

Task<Result<std::unique_ptr<NbdClient>>> NbdClient::Connect(EventLoop& loop, NbdEndpoint endpoint,
                                                            Duration timeout) {
  auto stream = co_await ConnectTcp(loop, endpoint.address, timeout);
  if (!stream) co_return ForwardError(stream);
  (*stream)->SetDeadline(loop.clock().GetTime() + timeout);
  const Result<uint64_t> size = co_await RunHandshake(**stream, endpoint);
  if (!size) co_return ForwardError(size);
  (*stream)->SetDeadline(TimePoint::max());
  co_return std::unique_ptr<NbdClient>(new NbdClient(*std::move(stream), *size));
}

NbdClient::NbdClient(std::unique_ptr<ByteStream> stream, uint64_t size)
    : stream_(std::move(stream)), size_(size) {
  scope_.Spawn(ReceiveReplies());
}

Future<Result<Payload>> NbdClient::SendRequest(nbd::CommandType type, ByteRange range,
                                               const Payload& data) {
  if (!status_) return MakeReadyFuture<Result<Payload>>(ForwardError(status_));
  const uint64_t cookie = next_cookie_++;
  stream_->Send(nbd::ViewBytes(nbd::Request{
      .type = type, .cookie = cookie, .offset = range.offset, .length = range.length}));
  stream_->Send(data);
  PendingRequest& request = pending_[cookie];
  request.reply_size = type == nbd::kCommandRead ? range.length : 0;
  return request.promise.GetFuture();
}

Task<> NbdClient::ReceiveReplies() {
  while (status_) status_ = co_await ReceiveReply();
  stream_->Close();
  for (const auto& [cookie, request] : pending_) request.promise.SetValue(ForwardError(status_));
  pending_.clear();
}

Task<Result<>> NbdClient::ReceiveReply() {
  nbd::SimpleReply reply;
  const Result<> received = co_await stream_->ReadExactly(nbd::ViewWritableBytes(reply));
  if (!received) co_return received;
  const auto entry = pending_.find(reply.cookie);
  if (reply.magic != nbd::SimpleReply().magic || entry == pending_.end()) {
    co_return MakeError(ErrorCode::kCorrupt, "invalid NBD reply with magic {:#x} and cookie {}",
                        reply.magic.value(), reply.cookie.value());
  }
  const PendingRequest request = entry->second;
  Result<Payload> data;
  if (reply.error != nbd::kSuccess) {
    data = MakeError(reply.error == nbd::kErrorNoSpace ? ErrorCode::kNoSpace : ErrorCode::kIoError,
                     "NBD error {}", reply.error.value());
  } else if (request.reply_size > 0) {
    data = co_await stream_->ReadPayload(request.reply_size);
    if (!data) co_return ForwardError(data);
  }
  pending_.erase(reply.cookie);
  request.promise.SetValue(std::move(data));
  co_return Result<>();
}

}  // namespace spindown
