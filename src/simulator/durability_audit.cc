#include "simulator/durability_audit.h"

#include <boost/icl/interval_set.hpp>

#include <algorithm>
#include <deque>
#include <map>
#include <vector>

namespace spindown {
namespace {

using OffsetSet = boost::icl::interval_set<uint64_t>;

// A part of a file in which the data of one volume is at a fixed distance from its volume offsets,
// such as a home or a log record.
struct StoredCopy {
  NodeId node = 0;
  const SparseContents* file = nullptr;
  ByteRange volume_range;
  uint64_t displacement = 0;  // The file offset minus the volume offset, modulo 2^64.
};

// Returns the copies of each volume, server by server.
std::vector<std::vector<StoredCopy>> FindStoredCopies(
    std::span<const VirtualStorage* const> storages, size_t volume_count) {
  std::vector<std::vector<StoredCopy>> copies_by_volume(volume_count);
  for (NodeId node = 1; node <= storages.size(); ++node) {
    const VirtualStorage* const storage = storages[node - 1];
    if (storage == nullptr) continue;
    for (const std::string& name : storage->ListFiles()) {
      const SparseContents* const file = &storage->GetContents(name);
      file->VisitSegments([&](uint64_t offset, const Segment& stored) {
        if (stored.tag == 0) return;
        std::vector<StoredCopy>& copies = copies_by_volume[stored.tag >> kTagSuffixBits];
        const uint64_t displacement = offset - stored.position;
        if (copies.empty() || copies.back().file != file ||
            copies.back().displacement != displacement) {
          copies.push_back({node, file, {.offset = stored.position}, displacement});
        }
        ByteRange& range = copies.back().volume_range;
        range.length = stored.position + stored.length - range.offset;
      });
    }
  }
  return copies_by_volume;
}

struct WrittenRange : ByteRange {
  WriteValue value = 0;
};

// Adds the parts of `copy` in which every written sector is up to date. They extend across the
// unwritten gaps, so an up-to-date home is one interval.
void AddCoverage(const StoredCopy& copy, const std::deque<WrittenRange>& written_ranges,
                 OffsetSet& coverage) {
  uint64_t valid_offset = copy.volume_range.offset;
  const auto first = std::ranges::upper_bound(written_ranges, valid_offset, {}, &ByteRange::end);
  for (const WrittenRange& written : std::ranges::subrange(first, written_ranges.end())) {
    if (written.offset >= copy.volume_range.end()) break;
    uint64_t offset = std::max(written.offset, copy.volume_range.offset);
    const uint64_t length = std::min(written.end(), copy.volume_range.end()) - offset;
    const Payload data = copy.file->Read({offset + copy.displacement, length});
    for (const ValueRun stored : IdentifySectors(offset, data)) {
      if (stored.value < written.value || stored.value == kCorruptValue) {
        coverage.add(OffsetSet::interval_type::right_open(valid_offset, offset));
        valid_offset = offset + stored.length;
      }
      offset += stored.length;
    }
  }
  coverage.add(OffsetSet::interval_type::right_open(valid_offset, copy.volume_range.end()));
}

OffsetSet AddRanges(OffsetSet offsets, std::span<const ByteRange> ranges) {
  for (const ByteRange range : ranges) {
    offsets.add(OffsetSet::interval_type::right_open(range.offset, range.end()));
  }
  return offsets;
}

void AuditVolume(const SparseContents& lower_bounds, std::span<const StoredCopy> copies,
                 const FailureDomainMap& domains, const ExemptRuns& exempt_runs,
                 StoredCopyAudit& audit) {
  std::deque<WrittenRange> written_ranges;
  lower_bounds.VisitSegments([&](uint64_t offset, const Segment& bound) {
    written_ranges.push_back({{offset, bound.length}, bound.tag});
  });

  OffsetSet on_one_server;
  OffsetSet on_two_servers;
  std::map<FailureDomain, OffsetSet> rack_coverages;
  for (auto copy = copies.begin(); copy != copies.end();) {
    OffsetSet coverage;
    const NodeId node = copy->node;
    for (; copy != copies.end() && copy->node == node; ++copy) {
      AddCoverage(*copy, written_ranges, coverage);
    }
    on_two_servers += on_one_server & coverage;
    on_one_server += coverage;
    rack_coverages[domains.GetDomain(node)] += coverage;
  }
  OffsetSet in_one_rack;
  OffsetSet in_two_racks;
  for (const auto& [rack, coverage] : rack_coverages) {
    in_two_racks += in_one_rack & coverage;
    in_one_rack += coverage;
  }

  const OffsetSet accepted = AddRanges(on_two_servers, exempt_runs.unplaceable);
  // The only home of an unplaceable run can share its rack with a truncated log record.
  const OffsetSet accepted_in_one_rack =
      AddRanges(AddRanges(in_two_racks, exempt_runs.inseparable), exempt_runs.unplaceable);

  audit.range_count += written_ranges.size();
  for (const WrittenRange& written : written_ranges) {
    const auto interval = OffsetSet::interval_type::right_open(written.offset, written.end());
    if (contains(in_two_racks, interval)) continue;
    if (contains(on_two_servers, interval)) {
      ++(contains(accepted_in_one_rack, interval) ? audit.inseparable_range_count
                                                  : audit.single_rack_range_count);
    } else if (!contains(on_one_server, interval)) {
      ++audit.lost_range_count;
    } else {
      ++(contains(accepted, interval) ? audit.unplaceable_range_count
                                      : audit.single_copy_range_count);
    }
  }
}

Task<> ReadBackRanges(LoadDriver& driver, uint32_t volume_index, std::vector<ByteRange> ranges,
                      ReadBackAudit& audit) {
  for (const ByteRange range : ranges) {
    const ReadOutcome outcome = co_await driver.ReadRange(volume_index, range);
    ++audit.read_count;
    if (outcome != ReadOutcome::kCorrect) ++audit.wrong_read_count;
    // Each further read of an unavailable volume would take the whole timeout of ReadRange.
    if (outcome == ReadOutcome::kFailed) break;
  }
}

}  // namespace

StoredCopyAudit AuditStoredCopies(std::span<const VirtualStorage* const> storages,
                                  std::span<const SparseContents> lower_bounds,
                                  const FailureDomainMap& domains,
                                  std::span<const ExemptRuns> exempt_runs) {
  const auto copies_by_volume = FindStoredCopies(storages, lower_bounds.size());
  StoredCopyAudit audit;
  for (size_t index = 0; index < lower_bounds.size(); ++index) {
    AuditVolume(lower_bounds[index], copies_by_volume[index], domains,
                exempt_runs.empty() ? ExemptRuns() : exempt_runs[index], audit);
  }
  return audit;
}

Task<ReadBackAudit> ReadBackWrites(LoadDriver& driver, std::span<const SparseContents> lower_bounds,
                                   uint64_t stride) {
  ReadBackAudit audit;
  TaskScope readers;
  for (uint32_t volume_index = 0; volume_index < lower_bounds.size(); ++volume_index) {
    std::vector<ByteRange> sample;
    uint64_t range_index = 0;
    lower_bounds[volume_index].VisitSegments([&](uint64_t offset, const Segment& bound) {
      if (range_index++ % stride == 0) sample.push_back({offset, bound.length});
    });
    readers.Spawn(ReadBackRanges(driver, volume_index, std::move(sample), audit));
  }
  co_await readers.Join();
  co_return audit;
}

}  // namespace spindown
