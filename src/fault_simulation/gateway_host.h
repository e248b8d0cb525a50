#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "metadata/export_name.h"
#include "simulator/cluster/simulated_cluster.h"
#include "workload/sector_contents.h"

namespace spindown::fault_simulation {

struct SessionRequest {
  enum class Type : uint8_t { kRead, kWrite, kGetAllocation, kGetChanges };
  struct Response {
    Payload data;
    std::vector<ByteRange> allocated;  // Or changed.
  };

  Type type = Type::kRead;
  ByteRange range;
  WriteValue value = kZeroValue;
  std::string base_snapshot_name;
  Promise<Result<Response>> response;
};

// The counterpart of an NBD connection. As with TCP, a paused gateway still receives the requests
// that the client sent before it closed the connection.
struct Session {
  void Close() {
    is_closed = true;
    changed.NotifyAll();
  }

  // Closes the session if no response arrives within `timeout`. Requires an open session.
  Task<Result<SessionRequest::Response>> Call(SessionRequest request, Clock& clock,
                                              Duration timeout);

  uint64_t fence_token = 0;
  TimePoint connect_time;
  TimePoint handshake_end_time;
  // Until then the network, or a TCP proxy, delays the requests and the close of the client.
  TimePoint stall_end_time;
  bool is_established = false;
  bool is_closed = false;  // By either side.
  std::vector<SessionRequest> requests;
  WaitQueue changed;
};

// A gateway process that can be paused, killed and started again.
class GatewayHost {
 public:
  GatewayHost(SimulatedCluster& cluster, std::string address);

  const std::string& address() const { return address_; }
  // Returns null while the gateway is not running.
  VirtualProcess* FindProcess() { return gateway_ ? &gateway_->process : nullptr; }
  void Start();
  void Kill();

  std::shared_ptr<Session> Connect(const ExportName& name);

 private:
  Task<> ServeSession(std::shared_ptr<Session> session, std::string export_name);

  SimulatedCluster& cluster_;
  std::string address_;
  std::optional<SimulatedGateway> gateway_;
  TaskScope sessions_;
};

}  // namespace spindown::fault_simulation
