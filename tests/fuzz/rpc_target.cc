// The input is read both as a stream of frames and as the fields of every message type.

#include "fuzz_target.h"
#include "gateway/testing/memory_listener.h"
#include "rpc/control_messages.h"
#include "rpc/home_messages.h"
#include "rpc/log_messages.h"
#include "rpc/rpc.h"
#include "rpc/storage_messages.h"
#include "rpc/volume_messages.h"
#include "runtime/posix/rpc_frame.h"
#include "runtime/virtual/virtual_world.h"

namespace spindown {
namespace {

// Gives each optional a value and each sequence an element, so that a seed has every nested type.
template <typename T>
void PopulateValue(T& value) {
  if constexpr (OptionalField<T>) {
    PopulateValue(value.emplace());
  } else if constexpr (requires { value.emplace_back(); }) {
    PopulateValue(value.emplace_back());
  } else if constexpr (std::is_aggregate_v<T> && !std::ranges::range<T>) {
    boost::pfr::for_each_field(value, [](auto& field) { PopulateValue(field); });
  }
}

template <typename T>
std::string MakeSeed() {
  T value{};
  PopulateValue(value);
  return EncodeProtobuf(value);
}

template <typename T>
bool CheckRoundTrip(std::string_view fields) {
  for (const uint64_t attachment_size : {0, 1}) {
    const Result<T> value = DecodeProtobuf<T>(fields, Payload::FromZeros(attachment_size));
    if (!value) continue;
    ProtobufEncoder first;
    first.Write(*value);
    ProtobufEncoder second;
    second.Write(DecodeProtobuf<T>(first.fields, first.attachment).value());
    SPINDOWN_CHECK(first.fields == second.fields && first.attachment.size() == attachment_size);
    return true;
  }
  return false;
}

template <typename... Requests>
struct RequestTypes {
  static std::vector<std::string> MakeSeeds() {
    return {MakeSeed<Requests>()..., MakeSeed<typename Requests::Response>()...};
  }
  static int CountDecodableTypes(std::string_view fields) {
    return (
        (CheckRoundTrip<Requests>(fields) + CheckRoundTrip<typename Requests::Response>(fields)) +
        ...);
  }
};

using AllRequests =
    RequestTypes<OpenVolumeRequest, AttachVolumeRequest, FenceVolumeRequest, ReadVolumeRequest,
                 WriteVolumeRequest, GetAllocationRequest, ConfirmEpochRequest, WakeDisksRequest,
                 CollectGarbageRequest, AppendLogRequest, FetchLogIndexRequest, ReadLogRequest,
                 TruncateLogRequest, ReleaseLogRequest, ReadHomeRequest, WriteHomeRequest,
                 FindHomeDamageRequest, HeartbeatRequest, RequestHeartbeatRequest,
                 GatewayHeartbeatRequest>;

struct Connection {
  VirtualWorld world;
  MemoryListener listener;
  std::shared_ptr<MemoryConnection> client = listener.Connect();
  std::unique_ptr<ByteStream> server = world.RunToCompletion(listener.Accept());
};

using ReadMessage = TypedMessage<ReadVolumeResponse>;

std::vector<std::string> MakeSeeds() {
  const Connection connection;
  SendResponseFrame(*connection.server, 1, ReadMessage::Wrap({Payload::FromBytes("data")}));
  SendResponseFrame(*connection.server, 2, MakeError(ErrorCode::kIoError, "message"));
  std::vector<std::string> seeds = AllRequests::MakeSeeds();
  seeds.push_back(connection.client->to_client);
  return seeds;
}

bool RunInput(std::string_view input) {
  int message_count = AllRequests::CountDecodableTypes(input);
  Connection connection;
  connection.client->to_server = input;
  connection.client->is_closed_by_client = true;
  for (Frame frame; connection.world.RunToCompletion(ReadFrame(*connection.server, frame));) {
    if (DecodeResponse(frame, &ReadMessage::Decode)) ++message_count;
  }
  return message_count > 0;
}

}  // namespace

const FuzzTarget kRpcFuzzTarget{"rpc", MakeSeeds, RunInput};

}  // namespace spindown
