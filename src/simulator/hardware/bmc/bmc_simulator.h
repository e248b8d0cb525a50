#pragma once

// The BMC simulator of one host; see docs/reference/bmc.md.

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/config/config.h"
#include "power/redfish/redfish.h"
#include "runtime/posix/event_loop.h"
#include "runtime/posix/tls_context.h"

namespace spindown {

struct BmcSimulatorOptions {
  std::string listen_address;  // "host:port"
  std::optional<TlsContext> tls;
  std::function<BmcCredentials()> get_credentials;  // Is called for each request.
  // Holds the server definitions (server_definition.h) and the counters of the meters.
  std::filesystem::path state_directory;
  Config config;
  // The logs of other processes of this host, which are rotated like those of the servers.
  std::vector<std::string> other_log_files;
};

// Starts the process of each defined server without the boot delay, or adopts it if it still runs,
// and serves Redfish. If it adopts any process, the servers that had shut down stay off.
//
// SIGHUP reloads the definitions, and starts new and crashed servers without the boot delay. After
// SIGTERM or SIGINT it ends the processes, saves the counters and returns. If it is killed, the
// processes continue.
Task<Result<>> RunBmcSimulator(EventLoop& loop, BmcSimulatorOptions options);

}  // namespace spindown
