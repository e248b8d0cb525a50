#include "fault_simulation/gateway_host.h"

#include <absl/cleanup/cleanup.h>

namespace spindown::fault_simulation {
namespace {

constexpr Duration kTransitTime = 50us;
constexpr Duration kCloseDelay = 20ms;

Task<> ExecuteRequest(VolumeConnection& connection, SessionRequest request) {
  Result<SessionRequest::Response> response;
  if (request.type == SessionRequest::Type::kRead) {
    Result<Payload> data = co_await connection.Read(request.range);
    if (!data) co_return request.response.SetValue(ForwardError(data));
    response->data = *std::move(data);
  } else if (request.type != SessionRequest::Type::kWrite) {
    Result<std::vector<ByteRange>> allocated =
        co_await (request.type == SessionRequest::Type::kGetAllocation
                      ? connection.GetAllocation(request.range)
                      : connection.GetChanges(request.range, request.base_snapshot_name));
    if (!allocated) co_return request.response.SetValue(ForwardError(allocated));
    response->allocated = *std::move(allocated);
  } else {
    const Result<> written =
        co_await (request.value == kZeroValue
                      ? connection.WriteZeros(request.range)
                      : connection.Write(request.range.offset,
                                         MakeSectorBytes(request.value, request.range)));
    if (!written) response = ForwardError(written);
  }
  request.response.SetValue(std::move(response));
}

Task<> FailWhenClosed(Session& session, Promise<Result<SessionRequest::Response>> response) {
  while (!session.is_closed) co_await session.changed.Wait();
  response.SetValue(std::unexpected(Error{.code = ErrorCode::kUnavailable}));
}

}  // namespace

Task<Result<SessionRequest::Response>> Session::Call(SessionRequest request, Clock& clock,
                                                     Duration timeout) {
  const auto future = request.response.GetFuture();
  requests.push_back(request);
  changed.NotifyAll();
  TaskScope close_monitor;
  close_monitor.Spawn(FailWhenClosed(*this, request.response));
  if (!co_await clock.WaitFor(future.completed(), timeout)) Close();
  co_return co_await future;
}

GatewayHost::GatewayHost(SimulatedCluster& cluster, std::string address)
    : cluster_(cluster), address_(std::move(address)) {
  Start();
}

void GatewayHost::Start() {
  if (!gateway_) gateway_.emplace(cluster_, address_);
}

void GatewayHost::Kill() {
  sessions_.CancelAll();
  gateway_.reset();
}

std::shared_ptr<Session> GatewayHost::Connect(const ExportName& name) {
  auto session = std::make_shared<Session>();
  session->fence_token = name.token;
  session->connect_time = cluster_.world().clock().GetTime();
  if (gateway_) {
    sessions_.Spawn(ServeSession(session, name.Format()));
  } else {
    session->Close();
  }
  return session;
}

Task<> GatewayHost::ServeSession(std::shared_ptr<Session> session, std::string export_name) {
  const absl::Cleanup closer = [&session] { session->Close(); };
  // Waiting on the process's clock suspends the session during a pause.
  Clock& clock = gateway_->process.clock();
  co_await clock.SleepFor(kTransitTime);
  const auto connection = co_await gateway_->client->Open(std::move(export_name));
  if (!connection) co_return;
  Clock& network_clock = cluster_.world().clock();
  session->handshake_end_time = network_clock.GetTime();
  session->is_established = true;
  session->changed.NotifyAll();

  TaskScope tasks;
  while (!session->is_closed) {
    co_await session->changed.Wait();
    if (session->stall_end_time > network_clock.GetTime()) {
      co_await network_clock.SleepUntil(session->stall_end_time);
    }
    co_await clock.SleepFor(kTransitTime);
    for (SessionRequest& request : std::exchange(session->requests, {})) {
      tasks.Spawn(ExecuteRequest(**connection, std::move(request)));
    }
  }
  // The gateway notices the end of the connection only some time after its last request.
  co_await clock.SleepFor(kCloseDelay);
}

}  // namespace spindown::fault_simulation
