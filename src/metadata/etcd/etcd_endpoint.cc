#include "metadata/etcd/etcd_endpoint.h"

namespace spindown {
namespace {

// From the deadline of a request until its connection is closed. etcd itself fails a request after
// about 6 s, so only a member that is paused or cut off exceeds this.
constexpr Duration kResponseGracePeriod = 6s;

}  // namespace

Task<Result<HttpResponse>> EtcdEndpoint::Send(HttpRequest request, TimePoint deadline) {
  const ResponsePromise promise;
  const Future<Result<HttpResponse>> response = promise.GetFuture();
  TaskScope start;
  start.Spawn(StartExchange(std::move(request), deadline, promise));
  if (!response.is_ready() && !co_await clock_.WaitUntil(response.completed(), deadline)) {
    co_return MakeError(ErrorCode::kTimeout, "the request to {} timed out", origin_);
  }
  co_return co_await response;
}

Task<> EtcdEndpoint::StartExchange(HttpRequest request, TimePoint deadline,
                                   ResponsePromise response) {
  Semaphore::Permit connection = co_await connections_.Acquire();
  exchanges_.Spawn(
      RunExchange(std::move(request), deadline, std::move(response), std::move(connection)));
}

Task<> EtcdEndpoint::RunExchange(HttpRequest request, TimePoint deadline, ResponsePromise response,
                                 [[maybe_unused]] Semaphore::Permit connection) {
  response.SetValue(co_await client_.Send(origin_, std::move(request),
                                          deadline + kResponseGracePeriod - clock_.GetTime()));
}

}  // namespace spindown
