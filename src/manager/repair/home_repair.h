#pragma once

// Rewrites the damaged sectors of a home from other copies. Damage is rarely alone, as
// after a partial rollback, so the first damaged sector starts a scan of the whole home.

#include "manager/reclaim/home_writer.h"

namespace spindown::manager {

bool IsRepairDue(const Home& home);
// Repairs the oldest ranges that reads have reported, for a bounded time, and marks the home as
// damaged if a report was right. Damaged sectors whose loss is in `stored_state` become zeros.
Task<Result<>> RepairReportedRanges(VolumeContext& volume, const VolumeState& stored_state,
                                    HomeWriter& writer);

// Marks the home of `report` as damaged. Fails with kUnavailable for a placeholder.
Result<> ScheduleScan(VolumeContext& volume, RunTable& runs, const ReportHomeDamageRequest& report);
bool IsScanDue(const Run& run, const Home& home);
// Repairs the next part of a damaged home, and clears the mark after the last one. Requires
// IsScanDue.
Task<Result<>> ScanNextRange(VolumeContext& volume, const Run& run, HomeWriter& writer);

}  // namespace spindown::manager
