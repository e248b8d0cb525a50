#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "fault_simulation/gateway_host.h"
#include "fault_simulation/simulation_context.h"

namespace spindown::fault_simulation {

using SectorValues = std::vector<WriteValue>;  // From offset 0.

// `data` was read at `offset`.
SectorValues ListSectorValues(uint64_t offset, const Payload& data);

// Sends each request on a new connection through any gateway, until it succeeds. It reports a read
// that fails as a violation of P4.
class RetryingClient {
 public:
  RetryingClient(SimulationContext& context, std::deque<GatewayHost>& gateways)
      : context_(context), gateways_(gateways) {}

  // Requires that no command deletes the export meanwhile.
  Task<SessionRequest::Response> Call(ExportName name, SessionRequest request);
  Task<SectorValues> ReadSectors(ExportName name, uint64_t size);
  // Requires that the changed blocks of the snapshot `name` cover every sector that differs.
  Task<> CheckChanges(ExportName name, SectorValues contents, std::string base_snapshot_name,
                      SectorValues base_contents);
  // Reports a violation of P2 unless the contents are equal.
  void CompareSectors(const ExportName& name, const SectorValues& actual,
                      const SectorValues& expected);

 private:
  bool Exists(const ExportName& name);

  SimulationContext& context_;
  std::deque<GatewayHost>& gateways_;
};

}  // namespace spindown::fault_simulation
