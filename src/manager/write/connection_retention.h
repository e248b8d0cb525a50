#pragma once

#include "metadata/metadata_store.h"
#include "rpc/connection_messages.h"

namespace spindown::manager {

// Serves `request` with one attempt, because the gateway repeats it.
Task<Result<EmptyResponse>> RetainConnection(MetadataStore& metadata,
                                             RetainConnectionRequest request);

}  // namespace spindown::manager
