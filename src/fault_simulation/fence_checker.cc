#include "fault_simulation/fence_checker.h"

#include <algorithm>

namespace spindown::fault_simulation {

void FenceChecker::RecordFence(VolumeId volume, uint64_t old_token) {
  fences_.push_back({volume, old_token, context_.GetElapsedTime()});
}

void FenceChecker::RecordWriteStart(const HistoryOperation& write, uint64_t fence_token) {
  const WriteValue value = write.values.front().value;
  if (value != kZeroValue) writes_[value] = {fence_token, write.start_time};
}

void FenceChecker::CheckAcknowledgement(const HistoryOperation& write, uint64_t fence_token) {
  const Fence* const fence = FindFence(write.volume, fence_token);
  if (fence == nullptr || write.start_time <= fence->end_time) return;
  context_.ReportViolation("P2: client {} wrote to volume {} after its fence at {:.6f} s",
                           write.client, write.volume, ToSeconds(fence->end_time));
}

std::vector<HistoryOperation> FenceChecker::ListImpliedReads(const HistoryOperation& read) const {
  std::vector<HistoryOperation> implied_reads;
  for (uint64_t end_offset = read.offset; const ValueRun& run : read.values) {
    end_offset += run.length;
    const auto write = writes_.find(run.value);
    if (write == writes_.end()) continue;
    const Fence* const fence = FindFence(read.volume, write->second.fence_token);
    if (fence == nullptr) continue;
    implied_reads.push_back({.volume = read.volume,
                             .has_succeeded = true,
                             .offset = end_offset - run.length,
                             .values = {run},
                             .start_time = std::min(write->second.start_time, fence->end_time),
                             .end_time = fence->end_time});
  }
  return implied_reads;
}

const FenceChecker::Fence* FenceChecker::FindFence(VolumeId volume, uint64_t fence_token) const {
  const auto found = std::ranges::find_if(fences_, [&](const Fence& fence) {
    return fence.volume == volume && fence.old_token >= fence_token;
  });
  return found == fences_.end() ? nullptr : &*found;
}

}  // namespace spindown::fault_simulation
