#pragma once

// Opens the replacements and bypassed homes that releases up to feature level 5 have stored.
//
// Each becomes a holder of the whole run that is never written, and that loses its ranges like a
// failed home. It supplies only its valid ranges. Those of a replacement are the written units on
// its disk, so each manager lists them. A bypassed home is valid in its `unchanged_ranges`, and
// where its replacements have no write.
//
// The replacement on a desired disk then becomes an ordinary partial home, unless its valid ranges
// are too many to be stored. A new home needs space beside it in that case.

#include <vector>

#include "manager/state/run_table.h"

namespace spindown::manager {

// Idempotent. A replacement that has only writes that are still logged becomes a placeholder.
std::vector<HomeRecord> ConvertLegacyHomes(std::vector<HomeRecord> homes, ByteRange run_range);

// Derives LegacyContents::valid_ranges from the listings so far.
void UpdateLegacyContents(Run& run);

// Lists a home that AwaitsListing. Its disk must be available.
Task<Result<>> ListLegacyHome(VolumeContext& volume, RunTable& runs, Run& run, HomeId home_id);

// Returns the replacement on `disk` that AdoptReplacement accepts once it is listed, or null.
const Home* FindAdoptableHome(const RunTable& runs, const Run& run, DiskId disk);
// Makes a replacement the holder of its valid ranges, and leaves its other ones to a placeholder.
// Its disk must have stored `write_stamp` in the boot of the listing. The caller must store and
// replicate the state before the next write to the home.
void AdoptReplacement(RunTable& runs, Run& run, HomeId home_id, Version write_stamp,
                      TimePoint model_time);

}  // namespace spindown::manager
