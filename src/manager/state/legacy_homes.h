#pragma once

// Opens the replacements and bypassed homes that releases up to feature level 5 have stored.
//
// Each becomes a holder of the whole run that is never written, and that loses its ranges like a
// failed home. It supplies only its valid ranges. Those of a replacement are the written units on
// its disk, so each manager lists them. A bypassed home is valid in its `unchanged_ranges`, and
// where its replacements have no write.

#include <vector>

#include "manager/state/run_table.h"

namespace spindown::manager {

// Idempotent. A replacement that has only writes that are still logged becomes a placeholder.
std::vector<HomeRecord> ConvertLegacyHomes(std::vector<HomeRecord> homes, ByteRange run_range);

// Derives LegacyContents::valid_ranges from the listings so far.
void UpdateLegacyContents(Run& run);

// Lists a home that AwaitsListing. Its disk must be available.
Task<Result<>> ListLegacyHome(VolumeContext& volume, RunTable& runs, Run& run, HomeId home_id);

}  // namespace spindown::manager
