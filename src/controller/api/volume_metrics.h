#pragma once

#include <string>

#include "controller/api/route.h"

namespace spindown {

// Returns the families `spindown_volume*` in the Prometheus text format. Beyond the query's
// `volume_limit`, only the urgent volumes have gauges, and each counter is one sum without a label.
// Fails like ScanVolumes.
Task<Result<std::string>> FormatVolumeMetrics(const ApiCall& call);

}  // namespace spindown
