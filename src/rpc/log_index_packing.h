#pragma once

// The compact form of FetchLogIndexResponse::entries. A nested message for each entry would take
// most of the time of a long recovery.

#include "rpc/log_messages.h"

namespace spindown {

// Moves `entries` to `packed_entries`.
void PackLogIndexEntries(FetchLogIndexResponse& response);
// Moves `packed_entries` to `entries`. Ignores an incomplete last entry.
void UnpackLogIndexEntries(FetchLogIndexResponse& response);

}  // namespace spindown
