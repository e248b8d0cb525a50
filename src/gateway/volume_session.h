#pragma once

#include <memory>

#include "gateway/connection_registry.h"
#include "gateway/manager_channel.h"
#include "gateway/unresolved_writes.h"
#include "gateway/volume_client.h"

namespace spindown {

// For requests that the manager answers from memory.
inline constexpr RetryPolicy kQueryRetryPolicy{.first_attempt_timeout = 2500ms,
                                               .is_io_error_final = true};

// What the connections of one gateway to one volume share. It lives for as long as a connection or
// an unresolved write does.
struct VolumeSession {
  Runtime& runtime;
  TaskScope& write_scope;  // Runs the writes, which outlive their connections.
  ManagerChannel channel;
  UnresolvedWrites unresolved_writes;
};

// The result of an OpenVolumeRequest.
struct OpenedVolume {
  std::shared_ptr<VolumeSession> session;
  uint64_t size = 0;
  uint64_t connection_number = 0;
  uint64_t fence_token = 0;
  Revision record_revision = 0;
  Version handshake_version;
  uint64_t writer_number = 0;
  bool has_identity_token = false;
};

// The connection holds `registration` until it is closed.
std::unique_ptr<VolumeConnection> MakeConnection(
    const OpenedVolume& opened, std::unique_ptr<ConnectionRegistry::Registration> registration);

}  // namespace spindown
