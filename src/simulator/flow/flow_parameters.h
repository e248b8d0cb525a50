#pragma once

// The constants of the flow model. The first group is fitted to request-level runs, and must be
// fitted again when the data path changes; see docs/evaluation/flow-model.md.

#include <cstdint>

#include "base/units.h"

namespace spindown::flow {

// The disk time of one access without its transfer, in mean positioning times of the disk.
inline constexpr double kReadAccessCost = 0.85;
inline constexpr double kReclaimAccessCost = 0.55;
inline constexpr double kBackgroundReadCost = 0.45;
inline constexpr double kPreservationAccessCost = 0.5;
inline constexpr double kPassOverheadCost = 3;  // The checksums and the watermark of a home.
inline constexpr double kGroupCommitCost = 0.8;
inline constexpr double kCopyTransferShare = 0.9;  // Of the transfer rate of a disk.
// The shares of a disk's remaining time that background work gets, without and beside appends.
inline constexpr double kBackgroundShare = 0.9;
inline constexpr double kBackgroundShareBesideAppends = 0.5;
// The mean wait of a read that finds its lightly loaded disk busy, in service times.
inline constexpr double kResidualWaitCost = 0.48;
// The least share of those waits that remains if a read can choose between two homes.
inline constexpr double kMinQueueShare = 0.8;

inline constexpr double kCacheMemoryShare = 0.55;  // Of node.memory_size.
inline constexpr double kMissSize = 160 * kKiB;    // With whole blocks and read-ahead.
// The misses of a read that continues a short run, and of one in a long scan.
inline constexpr double kRunMissShare = 0.06;
inline constexpr double kScanMissShare = 0.05;
// The independently cached, overwritten and preserved parts of a range of the working set.
inline constexpr double kCachedPartsPerRange = 5;
inline constexpr double kWrittenPartsPerRange = 32;
inline constexpr double kPreservedPartsPerRange = 12;
inline constexpr double kUnitsPerWriteRun = 1.3;
// A volume's write buffer is flushed to its spinning homes at this size.
inline constexpr double kFlushSize = 256 * kMiB;
inline constexpr double kRecordOverheadSize = 1 * kKiB;

// These repeat limits of the logger and the manager.
inline constexpr double kMaxLogSegmentSize = 128 * kMiB;
inline constexpr double kMinLogSegmentCount = 64;
inline constexpr double kPacedRelogBytesPerSecond = 2 * kMiB;

}  // namespace spindown::flow
