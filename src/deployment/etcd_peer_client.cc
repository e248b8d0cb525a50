#include "deployment/etcd_peer_client.h"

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

Task<Result<HttpResponse>> EtcdPeerClient::SendRequest(std::string address, HttpRequest request,
                                                       Duration timeout) {
  co_return co_await http_->Send(options_.credentials.MakeUrl(address), std::move(request),
                                 timeout);
}

Task<Result<json>> EtcdPeerClient::CallMethod(std::string address, std::string method, json body,
                                              Duration timeout) {
  HttpRequest request{.method = "POST", .target = "/v3/" + method, .body = body.dump()};
  request.headers[kUnverifiedHeader] = "true";
  const Result<HttpResponse> response = co_await SendRequest(address, std::move(request), timeout);
  if (!response) co_return ForwardError(response);
  json parsed = json::parse(response->body, nullptr, /*allow_exceptions=*/false);
  if (response->status == 200 && parsed.is_object()) co_return parsed;
  co_return MakeError(ErrorCode::kUnavailable, "{} at {} failed: {}", method, address,
                      response->body);
}

}  // namespace spindown
