#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "runtime/posix/event_loop.h"
#include "runtime/posix/gateway_authorizer.h"
#include "runtime/posix/tls_context.h"
#include "runtime/runtime.h"

namespace spindown {

struct PosixOptions {
  // "host:port" of the RPC listener. Empty for a process that only makes calls.
  std::string listen_address;
  // The address at which peers reach the listener, if it differs from the bound one.
  std::string advertised_address;
  // Created if missing, and locked. If it is empty, Storage::OpenFile fails.
  std::filesystem::path data_directory;
  double time_scale = 1;
  // If set, RPC connections use TLS and require certificates.
  std::optional<TlsContext> tls;
  GatewayAuthorizer authorize_gateway = nullptr;
};

// The usual soft limit of 1,024 is too low for a controller or a gateway of a large cluster.
// PosixEnvironment::Create calls this.
void RaiseDescriptorLimit();

// The Runtime of a real process.
class PosixEnvironment {
 public:
  // Fails if `listen_address` cannot be bound or another process has locked `data_directory`.
  static Result<std::unique_ptr<PosixEnvironment>> Create(EventLoop& loop,
                                                          const PosixOptions& options);
  virtual ~PosixEnvironment() = default;

  virtual Runtime& runtime() = 0;
};

}  // namespace spindown
