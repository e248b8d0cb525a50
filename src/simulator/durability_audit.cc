#include "simulator/durability_audit.h"

#include <boost/icl/interval_set.hpp>

#include <algorithm>
#include <map>
#include <vector>

namespace spindown {
namespace {

using OffsetSet = boost::icl::interval_set<uint64_t>;

OffsetSet::interval_type ConvertToInterval(ByteRange range) {
  return OffsetSet::interval_type::right_open(range.offset, range.end());
}

// Collects the parts of each volume in which one server has every written sector up to date.
class CoverageBuilder {
 public:
  explicit CoverageBuilder(std::span<const SparseContents> lower_bounds)
      : lower_bounds_(lower_bounds) {}

  void AddFile(const SparseContents& file) {
    for (const ByteRange range : file.ListStoredRanges()) {
      const Payload data = file.Read(range);
      if (const Segment& stored = data.segments().front(); stored.tag != 0) AddSegment(stored);
    }
  }

  std::map<size_t, OffsetSet> Finish() {
    FlushPendingRange();
    return std::move(coverage_);
  }

 private:
  static constexpr uint64_t kMaxBridgedGap = 256 * kMiB;

  void AddSegment(const Segment& stored) {
    const size_t volume_index = stored.tag >> kTagSuffixBits;
    const Payload bounds = lower_bounds_[volume_index].Read({stored.position, stored.length});
    for (const Segment& bound : bounds.segments()) {
      if (!bound.is_zero() && bound.tag <= stored.tag) {
        AddRange(volume_index, {bound.position, bound.length});
      }
    }
  }

  // Bridging the gaps that were never written reduces an up-to-date home to a few intervals.
  void AddRange(size_t volume_index, ByteRange range) {
    const ByteRange gap{pending_range_.end(), range.offset - pending_range_.end()};
    if (volume_index == pending_volume_index_ && gap.length <= kMaxBridgedGap &&
        std::ranges::all_of(lower_bounds_[volume_index].Read(gap).segments(), &Segment::is_zero)) {
      pending_range_.length += gap.length + range.length;
      return;
    }
    FlushPendingRange();
    pending_volume_index_ = volume_index;
    pending_range_ = range;
  }

  void FlushPendingRange() {
    if (pending_range_.length == 0) return;
    coverage_[pending_volume_index_].add(ConvertToInterval(pending_range_));
  }

  std::span<const SparseContents> lower_bounds_;
  size_t pending_volume_index_ = 0;
  ByteRange pending_range_;
  std::map<size_t, OffsetSet> coverage_;  // By volume index.
};

Task<> ReadBackRanges(LoadDriver& driver, uint32_t volume_index, std::vector<ByteRange> ranges,
                      ReadBackAudit& audit) {
  for (const ByteRange range : ranges) {
    const ReadOutcome outcome = co_await driver.ReadRange(volume_index, range);
    ++audit.read_count;
    if (outcome != ReadOutcome::kCorrect) ++audit.wrong_read_count;
    // Each further read of an unavailable volume would take manager.request_timeout_seconds.
    if (outcome == ReadOutcome::kFailed) break;
  }
}

}  // namespace

StoredCopyAudit AuditStoredCopies(std::span<const VirtualStorage* const> storages,
                                  std::span<const SparseContents> lower_bounds) {
  std::vector<OffsetSet> on_one_server(lower_bounds.size());
  std::vector<OffsetSet> on_two_servers(lower_bounds.size());
  for (const VirtualStorage* storage : storages) {
    CoverageBuilder builder(lower_bounds);
    for (const std::string& name : storage->ListFiles()) {
      builder.AddFile(storage->GetContents(name));
    }
    for (const auto& [volume_index, coverage] : builder.Finish()) {
      on_two_servers[volume_index] += on_one_server[volume_index] & coverage;
      on_one_server[volume_index] += coverage;
    }
  }

  StoredCopyAudit audit;
  for (size_t volume_index = 0; volume_index < lower_bounds.size(); ++volume_index) {
    for (const ByteRange range : lower_bounds[volume_index].ListStoredRanges()) {
      ++audit.range_count;
      if (contains(on_two_servers[volume_index], ConvertToInterval(range))) continue;
      const bool has_copy = contains(on_one_server[volume_index], ConvertToInterval(range));
      ++(has_copy ? audit.single_copy_range_count : audit.lost_range_count);
    }
  }
  return audit;
}

Task<ReadBackAudit> ReadBackWrites(LoadDriver& driver, std::span<const SparseContents> lower_bounds,
                                   uint64_t stride) {
  ReadBackAudit audit;
  TaskScope readers;
  for (uint32_t volume_index = 0; volume_index < lower_bounds.size(); ++volume_index) {
    const std::vector<ByteRange> ranges = lower_bounds[volume_index].ListStoredRanges();
    std::vector<ByteRange> sample;
    for (size_t index = 0; index < ranges.size(); index += stride) sample.push_back(ranges[index]);
    readers.Spawn(ReadBackRanges(driver, volume_index, std::move(sample), audit));
  }
  co_await readers.Join();
  co_return audit;
}

}  // namespace spindown
