#include "deployment/etcd_peer_client.h"

#include <absl/strings/escaping.h>

#include "base/codec.h"

namespace spindown {

using nlohmann::json;

EtcdPeerClient::EtcdPeerClient(EventLoop& loop, const EtcdMemberOptions& options)
    : options_(options), http_(HttpClient::Create(loop, options.credentials.tls())) {}

Task<EtcdPeerClient::ProcessState> EtcdPeerClient::ProbeProcess(std::string address) {
  const Result<HttpResponse> response =
      co_await http_->Send(options_.GetPeerUrl(address), {.target = kLogEndTarget}, kProbeTimeout);
  const unsigned status = response ? response->status : 0;
  ProcessState state{.is_running = status == 404};
  if (status != 200) co_return state;
  if (const auto end = DecodeFromString<EtcdLogPosition>(response->body)) state.log_end = *end;
  co_return state;
}

Task<Result<std::optional<EtcdHistory>>> EtcdPeerClient::GetWaitingHistory(std::string address) {
  const Result<HttpResponse> response =
      co_await http_->Send(options_.GetPeerUrl(address), {.target = kHistoryTarget}, kProbeTimeout);
  if (!response) co_return ForwardError(response);
  if (response->status != 200) {
    co_return MakeError(ErrorCode::kUnavailable, "member {} returned status {}", address,
                        response->status);
  }
  co_return DecodeFromString<std::optional<EtcdHistory>>(response->body);
}

Task<Result<std::optional<EtcdHistory>>> EtcdPeerClient::ReadHistory(std::string address,
                                                                     EtcdHistory own) {
  EtcdHistoryScanner scanner;
  for (const std::string& key : own.ListKeys()) {
    Result<json> range =
        co_await CallMethod(address, "kv/range", {{"key", absl::Base64Escape(key)}});
    if (!range) co_return ForwardError(range);
    for (const json& entry : (*range)["kvs"]) {
      std::string value;
      absl::Base64Unescape(entry.value("value", ""), &value);
      scanner.AddValue(key, value);
    }
  }
  co_return scanner.GetHistory();
}

// The JSON gateway of etcd 3.4 has no route to HashKV, but the peer listener has one.
Task<Result<uint32_t>> EtcdPeerClient::HashKeys(std::string address, Revision revision) {
  constexpr Duration kTimeout = 30s;
  const Result<HttpResponse> response = co_await http_->Send(
      options_.GetPeerUrl(address),
      {.target = "/members/hashkv", .body = json{{"revision", revision}}.dump()}, kTimeout);
  if (!response) co_return ForwardError(response);
  json parsed = json::parse(response->body, nullptr, /*allow_exceptions=*/false);
  if (response->status != 200 || !parsed.is_object() || !parsed["hash"].is_number_unsigned()) {
    co_return MakeError(ErrorCode::kUnavailable, "member {} has no hash of revision {}: {}",
                        address, revision, response->body);
  }
  co_return parsed["hash"].get<uint32_t>();
}

Task<Result<HttpResponse>> EtcdPeerClient::SendRequest(std::string address, HttpRequest request,
                                                       Duration timeout) {
  co_return co_await http_->Send(options_.credentials.MakeUrl(address), std::move(request),
                                 timeout);
}

Task<Result<json>> EtcdPeerClient::CallMethod(const std::string& address, std::string method,
                                              json body, Duration timeout) {
  return CallEtcdMethod(*http_, options_.credentials.MakeUrl(address), std::move(method),
                        std::move(body), timeout);
}

Task<Result<>> EtcdPeerClient::DisarmSpaceAlarms(const std::string& address) {
  return DisarmEtcdSpaceAlarms(*http_, options_.credentials.MakeUrl(address));
}

}  // namespace spindown
