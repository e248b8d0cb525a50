#pragma once

// Two independent searches for lost writes at the end of a simulation. Both count ranges: a range
// is what remains of one acknowledged write, or sequential run of writes, after later ones.

#include <cstdint>
#include <span>

#include "base/contents/sparse_contents.h"
#include "metadata/failure_domain.h"
#include "runtime/virtual/virtual_storage.h"
#include "simulator/load_driver.h"

namespace spindown {

struct StoredCopyAudit {
  uint64_t range_count = 0;
  uint64_t lost_range_count = 0;
  uint64_t single_copy_range_count = 0;
  uint64_t single_rack_range_count = 0;  // On two servers, but not in two failure domains.
  uint64_t unplaceable_range_count = 0;  // Not included above: one copy, and no space for another.
  uint64_t inseparable_range_count = 0;  // Not included above: one rack, and no space in another.
};

// The runs of one volume whose repair does not fit; see RepairOutcome.
struct ExemptRuns {
  std::vector<ByteRange> unplaceable;
  std::vector<ByteRange> inseparable;
};

// Looks for the latest value of every written sector in the files of `storages`, one per server
// in node order, and null for a lost one. `lower_bounds` is ReadChecker::lower_bounds.
// `exempt_runs` is empty or parallel to it.
StoredCopyAudit AuditStoredCopies(std::span<const VirtualStorage* const> storages,
                                  std::span<const SparseContents> lower_bounds,
                                  const FailureDomainMap& domains,
                                  std::span<const ExemptRuns> exempt_runs = {});

struct ReadBackAudit {
  uint64_t read_count = 0;
  uint64_t wrong_read_count = 0;  // Stale or failed.
};

// Reads one of every `stride` written ranges through the gateways.
Task<ReadBackAudit> ReadBackWrites(LoadDriver& driver, std::span<const SparseContents> lower_bounds,
                                   uint64_t stride);

}  // namespace spindown
