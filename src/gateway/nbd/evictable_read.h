#pragma once

#include "gateway/nbd/buffer_pool.h"
#include "gateway/volume_client.h"

namespace spindown::nbd {

// Reads `range`, for which the caller holds `lease` of `pool`. If the pool evicts the read, it
// waits without a lease until `range` is readable, and then starts again with a new one.
Task<Result<Payload>> ReadEvictably(Clock& clock, VolumeConnection& volume, ByteRange range,
                                    BufferPool& pool, BufferPool::Lease& lease);

}  // namespace spindown::nbd
