#pragma once

#include "base/identifiers.h"
#include "metadata/metadata_store.h"
#include "rpc/log_messages.h"
#include "runtime/network.h"
#include "runtime/task.h"

namespace spindown {

// Has the manager of the home `key` repair the volume range `range`. Succeeds without that if the
// volume does not exist.
Task<Result<>> SendDamageReport(MetadataStore& metadata, Network& network, HomeKey key,
                                ByteRange range);

// Likewise, for a `request` with `is_damaged`.
Task<Result<>> SendLogDamageReport(MetadataStore& metadata, Network& network,
                                   ReleaseLogRequest request);

}  // namespace spindown
