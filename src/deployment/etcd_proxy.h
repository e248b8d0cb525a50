#pragma once

#include <memory>
#include <string>

#include "http/http_client.h"
#include "http/http_server.h"
#include "metadata/etcd/etcd_store.h"

namespace spindown {

// Serves a part of the JSON API of one etcd member to gateways, whose certificates etcd refuses.
//
// It keeps no state. It sends each request that FilterGatewayRequest accepts at most once, and
// returns the member's response unchanged. So a client treats it like that member, and its
// failover and its detection of stale members work as without a proxy.
class EtcdProxy {
 public:
  // `member` must have exactly one endpoint.
  EtcdProxy(EventLoop& loop, EtcdOptions member);

  // Call at most once.
  Result<> Listen(const std::string& address, const TlsContext& tls);

 private:
  Task<HttpResponse> HandleRequest(HttpRequest request);

  EventLoop& loop_;
  EtcdOptions member_;
  std::unique_ptr<HttpClient> client_;
  TimePoint next_log_time_ = TimePoint::min();
  std::unique_ptr<HttpServer> server_;
};

}  // namespace spindown
