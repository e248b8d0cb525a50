#pragma once

#include <memory>
#include <string>

#include "gateway/volume_session.h"

namespace spindown {

// Returns a read-only connection to a snapshot of the volume of `session`, or kNotFound. It is not
// listed among the volume's connections, and needs no manager until its first request.
Task<Result<std::unique_ptr<VolumeConnection>>> OpenSnapshot(MetadataStore& metadata,
                                                             std::shared_ptr<VolumeSession> session,
                                                             std::string snapshot_name);

}  // namespace spindown
