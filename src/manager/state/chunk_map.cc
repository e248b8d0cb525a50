#include "manager/state/chunk_map.h"

#include <algorithm>

#include "base/byte_ranges.h"
#include "metadata/thin_volume.h"

namespace spindown::manager {
namespace {

// A run keeps one spare chunk. While it grows, it keeps as many as it has recently taken, so that
// the next reservation arrives before a write needs it.
constexpr uint64_t kMaxSpareChunkCount = 16;
constexpr Duration kGrowthMemoryTime = 1min;  // Model time.
constexpr uint64_t kBitsPerWord = 64;

}  // namespace

void ChunkMap::VisitRuns(this auto& self, ByteRange range, auto visit) {
  const uint64_t chunk_size = self.volume_.record().chunk_size;
  for (auto entry = self.runs_.upper_bound(range.offset);
       entry != self.runs_.end() && entry->second.range.Overlaps(range); ++entry) {
    const ByteRange run = entry->second.range;
    const ByteRange part = IntersectRanges(range, run);
    const ByteRange chunks = AlignOutward({part.offset - run.offset, part.length}, chunk_size);
    visit(entry->second, IntersectRanges({run.offset + chunks.offset, chunks.length}, run));
  }
}

void ChunkMap::AppendRuns(std::span<const uint64_t> bitmap) {
  const VolumeRecord& record = volume_.record();
  for (uint64_t bit_index = 0; is_thin() && run_count_ < record.runs.size(); ++run_count_) {
    const ByteRange range = record.runs[run_count_].range;
    if (!IsThinRun(record, range)) continue;
    RunSpace& run = runs_[range.end()] = {static_cast<uint32_t>(run_count_), range};
    for (uint64_t offset = range.offset;
         offset < range.end() && bit_index / kBitsPerWord < bitmap.size();
         offset += record.chunk_size, ++bit_index) {
      if (((bitmap[bit_index / kBitsPerWord] >> (bit_index % kBitsPerWord)) & 1U) == 0) continue;
      const ByteRange chunk = IntersectRanges({offset, record.chunk_size}, range);
      used_.Insert(chunk);
      run.used_size += chunk.length;
    }
  }
}

std::vector<uint64_t> ChunkMap::EncodeBitmap() const {
  const VolumeRecord& record = volume_.record();
  const RangeSet stored = used_.Subtract(releasing_);
  std::vector<uint64_t> bitmap;
  uint64_t first_bit_index = 0;
  for (const RunPlacement& run : std::span(record.runs).first(run_count_)) {
    if (!IsThinRun(record, run.range)) continue;
    for (const ByteRange part : stored.FindPresent(run.range)) {
      for (uint64_t offset = part.offset; offset < part.end(); offset += record.chunk_size) {
        const uint64_t index = first_bit_index + ((offset - run.range.offset) / record.chunk_size);
        bitmap.resize((index / kBitsPerWord) + 1);
        bitmap.back() |= uint64_t{1} << (index % kBitsPerWord);
      }
    }
    first_bit_index += DivideRoundingUp(run.range.length, record.chunk_size);
  }
  return bitmap;
}

bool ChunkMap::TryUseChunks(ByteRange range) {
  bool fits = true;
  if (!used_.Contains(range)) {
    VisitRuns(range, [&](RunSpace& run, ByteRange chunks) {
      const uint64_t size = run.used_size + SumUnusedSize(chunks);
      if (size == run.used_size || size <= GetLimit(run)) return;
      fits = false;
      run.last_growth_time = volume_.model_clock().GetTime();
      if (size <= run.demanded_size) return;
      run.demanded_size = size;
      changed_.Notify();
    });
  }
  if (fits) MarkUsed(range);
  return fits;
}

void ChunkMap::MarkUsed(ByteRange range) {
  if (runs_.empty() || (releasing_.empty() && used_.Contains(range))) return;
  VisitRuns(range, [&](RunSpace& run, ByteRange chunks) {
    releasing_.Erase(chunks);
    const uint64_t size = SumUnusedSize(chunks);
    if (size == 0) return;
    used_.Insert(chunks);
    run.used_size += size;
    run.recent_size += size;
    run.last_growth_time = volume_.model_clock().GetTime();
    changed_.Notify();
  });
}

bool ChunkMap::IsRefused(ByteRange range) const {
  bool is_refused = false;
  VisitRuns(range, [&](const RunSpace& run, ByteRange chunks) {
    const uint64_t size = SumUnusedSize(chunks);
    is_refused |= size > 0 && IsFull(run) &&
                  run.used_size + size > volume_.record().runs[run.index].GetReservedSize();
  });
  return is_refused;
}

RangeSet ChunkMap::FindUnneededChunks(const RangeSet& needed_ranges) const {
  RangeSet needed_chunks;
  for (const ByteRange range : needed_ranges.ranges()) {
    VisitRuns(range, [&](const RunSpace&, ByteRange chunks) { needed_chunks.Insert(chunks); });
  }
  return used_.Subtract(needed_chunks);
}

void ChunkMap::CompleteRelease() {
  for (const ByteRange range : releasing_.ranges()) {
    VisitRuns(range, [](RunSpace& run, ByteRange chunks) {
      run.used_size -= chunks.length;
      run.recent_size = run.demanded_size = 0;
    });
  }
  used_ = used_.Subtract(std::exchange(releasing_, {}));
}

bool ChunkMap::UpdateRequests() {
  const bool is_new_revision =
      std::exchange(request_revision_, volume_.record_revision()) != volume_.record_revision();
  std::vector<SpaceRequest> requests;
  bool depends_on_time = false;
  for (auto& [end_offset, run] : runs_) {
    if (is_new_revision) run.offered_size = UINT64_MAX;
    if (run.last_growth_time + kGrowthMemoryTime <= volume_.model_clock().GetTime()) {
      run.recent_size = run.demanded_size = 0;
    }
    depends_on_time |= run.recent_size > 0 || run.demanded_size > 0;
    if (const std::optional<SpaceRequest> request = UpdateRequest(run)) {
      requests.push_back(*request);
    }
  }
  std::ranges::sort(requests, {}, &SpaceRequest::run_index);
  if (requests != requests_ || (is_new_revision && !requests.empty())) {
    requests_ = std::move(requests);
    volume_.host().request_report();
  }
  return depends_on_time;
}

std::optional<SpaceRequest> ChunkMap::UpdateRequest(RunSpace& run) {
  const VolumeRecord& record = volume_.record();
  const uint64_t reserved_size = record.runs[run.index].GetReservedSize();
  const uint64_t spare_size =
      std::clamp(run.recent_size, record.chunk_size, kMaxSpareChunkCount * record.chunk_size);
  const uint64_t min_size = std::max(run.used_size, run.demanded_size);
  const uint64_t size = std::min(min_size + spare_size, run.range.length);
  // The copy of a clone does not wait for space, so it has reserved all.
  if (size < reserved_size && !record.clone_origin) {
    run.offered_size = std::min(run.offered_size, size);
  }
  // Only a new revision ends an offer, and the leader writes one for each request that is no
  // growth.
  if (run.offered_size != UINT64_MAX) {
    return SpaceRequest{run.index, std::min(min_size, reserved_size),
                        std::min(size, reserved_size)};
  }
  const uint64_t low_size =
      std::min(min_size + std::max(spare_size / 2, record.chunk_size), run.range.length);
  if (reserved_size >= low_size && !IsFull(run)) return std::nullopt;
  return SpaceRequest{run.index, min_size, std::max(size, reserved_size)};
}

void ChunkMap::AddToReport(VolumeReport& report) const {
  if (request_revision_ == report.record_revision) report.space_requests = requests_;
}

uint64_t ChunkMap::SumUnusedSize(ByteRange chunks) const {
  uint64_t size = 0;
  for (const ByteRange part : used_.FindAbsent(chunks)) size += part.length;
  return size;
}

uint64_t ChunkMap::GetLimit(const RunSpace& run) const {
  return std::min(volume_.record().runs[run.index].GetReservedSize(),
                  request_revision_ == volume_.record_revision() ? run.offered_size : UINT64_MAX);
}

bool ChunkMap::IsFull(const RunSpace& run) const {
  return std::ranges::binary_search(volume_.record().full_runs, run.index);
}

}  // namespace spindown::manager
