#pragma once

// A scheduled commit that would store only progress may wait, so that the commit rate of a large
// cluster follows its written bytes instead of its volume count. The logs keep their records until
// then, so no copy depends on it. See "Reclaim and truncation" in docs/design/protocol.md.

#include "manager/state/stream_table.h"

namespace spindown::manager {

// Returns the model time in which each manager of `host` can commit once within the node's equal
// share of the cluster's commit rate. Whole minutes, so that the managers keep their shared times.
Duration GetMaxPostponement(const HostContext& host);
inline bool IsClusterLarge(const HostContext& host) { return GetMaxPostponement(host) > 0s; }

// Returns how long a volume with a ready stream may defer the commit that replaces or removes one,
// on the unscaled clock. Zero in a small cluster. The managers of `host` share it, and so their
// requests.
Duration GetStreamChangeDelay(const HostContext& host);
bool HasLostMember(const Stream& stream);

// True if a home's verified_boot_id differs from that in `stored`, as after its first write. Until
// that is stored, the next manager may have to wake the home to verify it again.
bool HasNewVerifiedBoot(const RunTable& runs, const VolumeState& stored);

// True if a commit would change only watermarks, verified boots, indexes and the allocation map of
// `stored`, and no log needs its truncation.
bool HasOnlyProgress(const VolumeContext& volume, const RunTable& runs, const StreamTable& streams,
                     const VolumeState& stored);

}  // namespace spindown::manager
