#pragma once

#include <memory>

#include "gateway/volume_session.h"
#include "metadata/export_name.h"

namespace spindown {

// Returns a read-only connection to a snapshot of the volume of `session`, or kNotFound. It is not
// listed among the volume's connections, and needs no manager until its first request.
Task<Result<std::unique_ptr<VolumeConnection>>> OpenSnapshot(MetadataStore& metadata,
                                                             std::shared_ptr<VolumeSession> session,
                                                             ExportName name);

}  // namespace spindown
