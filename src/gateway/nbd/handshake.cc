#include "gateway/nbd/handshake.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <functional>

#include "gateway/nbd/protocol.h"

namespace spindown::nbd {
namespace {

constexpr uint32_t kMaxOptionSize = 64 * kKiB;
constexpr uint32_t kMaxStringSize = 4096;
constexpr size_t kExportNamePaddingSize = 124;
// CAN_MULTI_CONN is absent: a write fences the older connections of its volume.
constexpr uint16_t kTransmissionFlags =
    kHasFlags | kSendFlush | kSendFua | kRotational | kSendTrim | kSendWriteZeroes | kSendFastZero;
constexpr uint16_t kSnapshotFlags = kHasFlags | kReadOnly | kRotational | kCanMultiConn;

// Reads the fields of an option. After an error, reads yield zeros and empty strings.
class OptionParser {
 public:
  explicit OptionParser(std::string_view data) : data_(data) {}

  template <WireType T>
  T ReadInteger() {
    T value = 0;
    std::ranges::copy(ReadBytes(sizeof(T)), ViewWritableBytes(value).begin());
    return value;
  }
  std::string ReadString() { return std::string(ReadBytes(ReadInteger<Uint32>())); }

  bool has_failed() const { return has_failed_; }
  bool is_complete() const { return !has_failed_ && data_.empty(); }

 private:
  std::string_view ReadBytes(size_t size) {
    has_failed_ = has_failed_ || size > data_.size() || size > kMaxStringSize;
    if (has_failed_) return {};
    return std::exchange(data_, data_.substr(size)).substr(0, size);
  }

  std::string_view data_;
  bool has_failed_ = false;
};

class Handshake {
 public:
  Handshake(ByteStream& stream, ExportDirectory& exports, std::optional<TlsContext> tls)
      : stream_(stream), exports_(exports), tls_(std::move(tls)) {}

  Task<Result<NegotiatedExport>> NegotiateExport() {
    Result<> result = co_await ExchangeFlags();
    while (result && !export_.volume) {
      result = co_await ReadOption();
      if (result) result = co_await HandleOption();
      if (Result<> flushed = co_await stream_.Flush(0); result) result = std::move(flushed);
    }
    if (!result) co_return ForwardError(result);
    co_return std::move(export_);
  }

 private:
  Task<Result<>> ExchangeFlags() {
    const Greeting greeting;
    stream_.Send(ViewBytes(greeting));
    const Result<> result = co_await stream_.ReadExactly(ViewWritableBytes(client_flags_));
    if (!result || (client_flags_ & ~uint32_t{greeting.flags}) == 0) co_return result;
    co_return MakeError(ErrorCode::kCorrupt, "unknown client flags {:#x}", client_flags_.value());
  }

  Task<Result<>> ReadOption() {
    OptionHeader header;
    const Result<> result = co_await stream_.ReadExactly(ViewWritableBytes(header));
    if (!result) co_return result;
    if (header.magic != kOptionMagic || header.length > kMaxOptionSize) {
      co_return MakeError(ErrorCode::kCorrupt, "invalid option header with magic {:#x}, length {}",
                          header.magic.value(), header.length.value());
    }
    option_ = header.type;
    option_data_.resize(header.length);
    co_return co_await stream_.ReadExactly(option_data_);
  }

  // An error ends the handshake.
  Task<Result<>> HandleOption() {
    if (option_ == kOptionExportName) co_return co_await HandleExportName();
    if (option_ == kOptionStartTls) co_return co_await HandleStartTls();
    if (option_ == kOptionAbort) {
      SendReply(kReplyAck);
      co_return MakeError(ErrorCode::kUnavailable, "the client aborted the handshake");
    }
    if (is_awaiting_tls()) {
      SendError(kReplyTlsRequired, "this gateway requires TLS");
    } else if (option_ == kOptionList) {
      co_await HandleList();
    } else if (option_ == kOptionInfo || option_ == kOptionGo) {
      co_await HandleInfo();
    } else if (option_ == kOptionStructuredReply) {
      HandleStructuredReply();
    } else if (option_ == kOptionListMetaContext || option_ == kOptionSetMetaContext) {
      co_await HandleMetaContext();
    } else {
      SendError(kReplyUnsupported, fmt::format("option {} is not supported", option_));
    }
    co_return Result<>();
  }

  Task<Result<>> HandleStartTls() {
    if (!option_data_.empty()) {
      SendMalformedError();
    } else if (!tls_) {
      SendError(kReplyPolicy, "this gateway has no TLS credentials");
    } else if (!is_awaiting_tls()) {
      SendError(kReplyInvalid, "TLS is already in use");
    } else {
      SendReply(kReplyAck);
      const Result<> result =
          co_await stream_.AcceptTls(*tls_, ClientAuthentication::kAnyCertificate);
      if (!result) co_return result;
      export_.client = stream_.GetPeerName();
    }
    co_return Result<>();
  }

  // This option has no error reply.
  Task<Result<>> HandleExportName() {
    if (is_awaiting_tls()) {
      co_return MakeError(ErrorCode::kPermissionDenied, "the client did not start TLS");
    }
    if (option_data_.size() > kMaxStringSize) {
      co_return MakeError(ErrorCode::kCorrupt, "export name of {} bytes", option_data_.size());
    }
    const Result<VolumeDescription> volume = co_await SelectExport(option_data_);
    if (!volume) co_return ForwardError(volume);
    stream_.Send(ConcatenateBytes(Uint64(volume->size), GetTransmissionFlags(*volume)));
    if ((client_flags_ & kNoZeroesFlag) == 0) {
      stream_.Send(Payload::FromZeros(kExportNamePaddingSize));
    }
    co_return Result<>();
  }

  Task<> HandleList() {
    if (!option_data_.empty()) co_return SendMalformedError();
    const auto names = co_await exports_.ListExports(export_.client);
    if (!names) co_return SendError(kReplyPolicy, names.error().message);
    for (const std::string& name : *names) {
      SendReply(kReplyServer, ConcatenateBytes(Uint32(name.size())) + name);
    }
    SendReply(kReplyAck);
  }

  Task<> HandleInfo() {
    OptionParser parser(option_data_);
    const std::string name = parser.ReadString();
    bool is_name_requested = false;
    for (uint16_t count = parser.ReadInteger<Uint16>(); count > 0; --count) {
      if (parser.ReadInteger<Uint16>() == kInfoName) is_name_requested = true;
    }
    if (!parser.is_complete()) co_return SendMalformedError();
    const Result<VolumeDescription> volume = co_await (
        option_ == kOptionGo ? SelectExport(name) : exports_.DescribeExport(name, export_.client));
    if (!volume) co_return SendError(kReplyUnknownExport, volume.error().message);

    SendReply(kReplyInfo, ConcatenateBytes(Uint16(kInfoExport), Uint64(volume->size),
                                           GetTransmissionFlags(*volume)));
    SendReply(kReplyInfo, ConcatenateBytes(Uint16(kInfoBlockSize), Uint32(kSectorSize),
                                           Uint32(kPreferredBlockSize), Uint32(kMaxPayloadSize)));
    if (is_name_requested) SendReply(kReplyInfo, ConcatenateBytes(Uint16(kInfoName)) + name);
    SendReply(kReplyAck);
  }

  void HandleStructuredReply() {
    if (!option_data_.empty()) return SendMalformedError();
    export_.has_structured_replies = true;
    SendReply(kReplyAck);
  }

  Task<> HandleMetaContext() {
    const bool is_list = option_ == kOptionListMetaContext;
    if (!is_list) export_.contexts.clear();
    OptionParser parser(option_data_);
    const std::string name = parser.ReadString();
    std::vector<std::string> queries;
    for (uint32_t count = parser.ReadInteger<Uint32>(); count > 0 && !parser.has_failed();
         --count) {
      queries.push_back(parser.ReadString());
    }
    if (!parser.is_complete()) co_return SendMalformedError();
    if (!is_list && !export_.has_structured_replies) {
      co_return SendError(kReplyInvalid, "metadata contexts require structured replies");
    }
    const auto contexts = co_await exports_.ListContexts(name, export_.client);
    if (!contexts) co_return SendError(kReplyUnknownExport, contexts.error().message);
    if (!is_list) context_export_name_ = name;
    for (const std::string& context : *contexts) {
      const auto is_match = [&](const std::string& query) {
        return query == context || (is_list && query.ends_with(':') && context.starts_with(query));
      };
      if (queries.empty() ? !is_list : std::ranges::none_of(queries, is_match)) continue;
      if (!is_list) export_.contexts.push_back(context);
      const Uint32 context_id = is_list ? 0 : export_.contexts.size();
      SendReply(kReplyMetaContext, ConcatenateBytes(context_id).append(context));
    }
    SendReply(kReplyAck);
  }

  Task<Result<VolumeDescription>> SelectExport(std::string name) {
    auto volume = co_await exports_.OpenExport(name, export_.client, stream_.GetPeerAddress());
    if (!volume) co_return ForwardError(volume);
    export_.volume = *std::move(volume);
    if (context_export_name_ != name) export_.contexts.clear();
    co_return VolumeDescription{export_.volume->volume_id(), export_.volume->size(),
                                export_.volume->is_read_only()};
  }

  Uint16 GetTransmissionFlags(const VolumeDescription& volume) const {
    return (volume.is_read_only ? kSnapshotFlags : kTransmissionFlags) |
           (export_.has_structured_replies ? kSendDontFragment : 0);
  }

  void SendReply(OptionReplyType type, std::string_view data = {}) {
    stream_.Send(
        ViewBytes(OptionReplyHeader{.option = option_, .type = type, .length = data.size()}));
    stream_.Send(data);
  }
  void SendError(OptionReplyType type, std::string_view message) {
    // The message can quote any export name, but must be UTF-8 without NUL.
    std::string text(message.substr(0, kMaxStringSize));
    std::ranges::replace_if(text, std::not_fn(absl::ascii_isprint), '?');
    SendReply(type, text);
  }
  void SendMalformedError() {
    SendError(kReplyInvalid, fmt::format("option {} has malformed data", option_));
  }

  bool is_awaiting_tls() const { return tls_ && !export_.client; }

  ByteStream& stream_;
  ExportDirectory& exports_;
  std::optional<TlsContext> tls_;
  Uint32 client_flags_ = 0;
  uint32_t option_ = 0;
  std::string option_data_;
  std::string context_export_name_;  // For which the contexts were selected.
  NegotiatedExport export_;
};

}  // namespace

Task<Result<NegotiatedExport>> RunHandshake(ByteStream& stream, ExportDirectory& exports,

                                            std::optional<TlsContext> tls) {
  Handshake handshake(stream, exports, std::move(tls));
  co_return co_await handshake.NegotiateExport();
}

}  // namespace spindown::nbd
