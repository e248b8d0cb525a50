#pragma once

#include <string>

#include "http/http_client.h"
#include "runtime/future.h"
#include "runtime/semaphore.h"

namespace spindown {

// The requests of one process to one etcd member. A request keeps its connection after its caller
// has timed out or was cancelled, because a TLS handshake costs etcd far more than a response. The
// count of connections is bounded, so a slow member receives no further requests.
class EtcdEndpoint {
 public:
  static constexpr uint64_t kMaxConnectionCount = 8;

  // `clock` and `client` must outlive this object.
  EtcdEndpoint(Clock& clock, HttpClient& client, std::string origin)
      : clock_(clock), client_(client), origin_(std::move(origin)) {}

  // Like HttpClient::Send. A request that still waits for a connection is withdrawn at `deadline`,
  // or by a cancellation.
  Task<Result<HttpResponse>> Send(HttpRequest request, TimePoint deadline);

 private:
  using ResponsePromise = Promise<Result<HttpResponse>>;

  Task<> StartExchange(HttpRequest request, TimePoint deadline, ResponsePromise response);
  Task<> RunExchange(HttpRequest request, TimePoint deadline, ResponsePromise response,
                     Semaphore::Permit connection);

  Clock& clock_;
  HttpClient& client_;
  std::string origin_;
  Semaphore connections_{kMaxConnectionCount};
  TaskScope exchanges_;
};

}  // namespace spindown
