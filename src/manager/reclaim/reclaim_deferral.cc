#include "manager/reclaim/reclaim_deferral.h"

#include <algorithm>
#include <utility>

namespace spindown::manager {
namespace {

constexpr double kAveragedWriteCount = 32;
constexpr double kMinShareToStart = 0.75;
constexpr double kMinShareToContinue = 0.25;
// The limit advances in steps of this size or of one second, because each step causes a pass.
constexpr uint64_t kStepSize = 64 * kMiB;

}  // namespace

void ReclaimDeferral::RecordWrite(ByteRange range, Version version, TimePoint now) {
  if (!IsInBurst(now)) burst_ = {};
  EraseDistantWrites();
  uint64_t& last_position = last_positions_.try_emplace(range.offset, position_).first->second;
  const uint64_t distance = position_ - std::exchange(last_position, position_);
  writes_.push_back({range.offset, position_, version, now});
  position_ += range.length;

  burst_.max_overwrite_distance = std::max(burst_.max_overwrite_distance, distance);
  burst_.overwrite_share += ((distance > 0 ? 1 : 0) - burst_.overwrite_share) / kAveragedWriteCount;
  burst_.is_deferred =
      burst_.overwrite_share >= (burst_.is_deferred ? kMinShareToContinue : kMinShareToStart);
}

std::optional<ReclaimLimit> ReclaimDeferral::GetLimit(TimePoint now) const {
  if (!burst_.is_deferred || !IsInBurst(now)) return std::nullopt;
  const uint64_t end_position = AlignDown(position_, kStepSize);
  const TimePoint min_time = std::chrono::floor<std::chrono::seconds>(now - kMaxAge);
  const auto first_deferred = std::ranges::partition_point(writes_, [&](const Write& write) {
    return write.position + burst_.max_overwrite_distance < end_position || write.time < min_time;
  });
  if (first_deferred == writes_.end()) return std::nullopt;
  return ReclaimLimit{{first_deferred->version.value - 1}, first_deferred->time};
}

bool ReclaimDeferral::IsInBurst(TimePoint now) const {
  return !writes_.empty() && now - writes_.back().time <= kMaxWriteInterval;
}

void ReclaimDeferral::EraseDistantWrites() {
  while (!writes_.empty() && position_ - writes_.front().position > kMaxDistance) {
    const auto entry = last_positions_.find(writes_.front().offset);
    if (entry->second == writes_.front().position) last_positions_.erase(entry);
    writes_.pop_front();
  }
}

}  // namespace spindown::manager
