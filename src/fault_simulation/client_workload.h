#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "fault_simulation/durability_checker.h"
#include "fault_simulation/fence_checker.h"
#include "fault_simulation/gateway_host.h"
#include "fault_simulation/simulation_context.h"
#include "fault_simulation/write_order_checker.h"

namespace spindown::fault_simulation {

// Concurrent clients that record their history. Each volume has two writers and a reader. A client
// abandons its connection after a timeout or at random, and continues on any gateway. If the
// configuration allows deferred reclaim, one volume has a third writer that causes it. The writers
// of a volume usually share a connection, and otherwise fence each other. An operator fences them
// too.
class ClientWorkload {
 public:
  ClientWorkload(SimulationContext& context, DurabilityChecker& durability);

  std::deque<GatewayHost>& gateways() { return gateways_; }
  const std::vector<HistoryOperation>& history() const { return history_; }

  void StartClients();
  // Ends the idle time of the clients, so that the next fault meets requests in progress.
  void TriggerBursts() { burst_triggered_.NotifyAll(); }
  // Abandons the requests in progress.
  void StopClients() { clients_.CancelAll(); }

  // Reads all of each volume, after one write if `should_write`. Retries until that succeeds.
  Task<> VerifyVolumes(bool should_write);
  Task<> VerifyVolume(VolumeId volume, bool should_write);

 private:
  struct Client {
    uint32_t id = 0;
    VolumeId volume = 0;
    bool is_writer = false;
    Duration timeout{};
    std::shared_ptr<Session> session;
    uint64_t fence_token = 0;  // Updated only after a failed handshake.
  };

  const VolumeSpecification& GetVolume(const Client& client) const {
    return context_.scenario.volumes[client.volume - 1];
  }
  void StartOverwriter(uint32_t client_id);
  Task<> RunClient(Client client);
  Task<> RunOverwriter(Client client, ByteRange range);
  // Keeps deep queues of requests on its volume, for the logs and disks that the others share.
  Task<> RunNoisyTenant(Client client);
  Task<> FenceVolumes();
  Task<> Connect(Client& client);
  Task<> OpenSession(Client& client);
  // Abandons a write on a stalled connection, repeats it on a new one, and reads after the stall.
  Task<> OvertakeDelayedWrite(Client& client);
  Task<> ScanVolume(const Client& client);
  Task<> RewriteRange(const Client& client, ByteRange range);
  Task<> SendRequests(const Client& client, uint64_t count);
  SessionRequest DrawRequest(const Client& client, double write_fraction);
  // Records the request in the history. Closes the session unless it succeeds.
  Task<> SendRequest(const Client& client, SessionRequest request);
  void RecordResponse(size_t history_index, const SessionRequest& request,
                      const SessionRequest::Response& response);
  void CheckError(const HistoryOperation& operation, const Error& error);

  SimulationContext& context_;
  DurabilityChecker& durability_;
  Random& random_;
  std::deque<GatewayHost> gateways_;
  std::vector<size_t> writer_gateway_indexes_;                    // For each volume.
  std::vector<std::shared_ptr<Session>> latest_writer_sessions_;  // For each volume.
  FenceChecker fences_{context_};
  WriteOrderChecker write_order_{context_};
  std::vector<HistoryOperation> history_;
  WriteValue last_value_ = kZeroValue;
  WaitQueue burst_triggered_;
  TaskScope clients_;
};

}  // namespace spindown::fault_simulation
