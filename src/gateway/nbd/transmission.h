#pragma once

#include "base/config/gateway_config.h"
#include "gateway/nbd/buffer_pool.h"
#include "gateway/nbd/grant_lease.h"
#include "gateway/nbd/handshake.h"
#include "runtime/clock.h"

namespace spindown::nbd {

// The referenced objects must outlive the task.
struct TransmissionOptions {
  Clock& clock;
  ByteStream& stream;
  NegotiatedExport& negotiated;
  BufferPool& shared_buffer;
  const GatewayConfig& config;
  // Holds the leases of the writes that outlive the connection.
  TaskScope& lease_scope;
  // While it has expired, no request starts and no read returns data.
  GrantLease& grant_lease;
};

// Serves requests concurrently. Succeeds once every request before NBD_CMD_DISC is answered, and
// executes those writes even if the client receives no reply. Stops reading requests while a buffer
// limit is reached. After an error the caller closes the stream.
Task<Result<>> RunTransmission(TransmissionOptions options);

}  // namespace spindown::nbd
