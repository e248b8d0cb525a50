#pragma once

#include <cstdint>

#include "base/payload.h"

namespace spindown {

// Returns the CRC32C of `payload`, which must not contain tags. The checksum of a large buffer is
// cached in it, so that a process reads the data once however often it forwards it.
uint32_t ComputePayloadCrc32c(const Payload& payload);

}  // namespace spindown
