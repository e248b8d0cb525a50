#pragma once

#include "base/payload.h"
#include "base/result.h"
#include "base/units.h"
#include "runtime/future.h"

namespace spindown {

// A volume of the system under test.
class BlockTarget {
 public:
  virtual ~BlockTarget() = default;

  virtual uint64_t GetSize() const = 0;
  virtual Future<Result<Payload>> Read(ByteRange range) = 0;
  // Requires `data` with one segment of bytes. Completes when the write is durable.
  virtual Future<Result<Payload>> Write(uint64_t offset, const Payload& data) = 0;
};

}  // namespace spindown
