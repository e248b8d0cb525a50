#pragma once

#include <memory>

#include "gateway/attachment.h"
#include "gateway/manager_channel.h"
#include "gateway/unresolved_writes.h"
#include "gateway/volume_client.h"

namespace spindown {

// What the connections of one gateway to one volume share. It lives for as long as a connection or
// an unresolved write does.
struct VolumeSession {
  Runtime& runtime;
  TaskScope& write_scope;  // Runs the writes, which outlive their connections.
  RetryPolicy read_retry_policy;
  ManagerChannel channel;
  UnresolvedWrites unresolved_writes;
  std::shared_ptr<Attachment> attachment;  // Of the latest connection.
  // Connections are numbered from 1, in the order in which they open.
  uint64_t last_connection_number = 0;
  uint64_t newest_writer_number = 0;
};

// Notes the volume's size and attachment generation, and returns a new connection.
Task<Result<std::unique_ptr<VolumeConnection>>> OpenConnection(
    std::shared_ptr<VolumeSession> session);

}  // namespace spindown
