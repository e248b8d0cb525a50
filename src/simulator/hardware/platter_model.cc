#include "simulator/hardware/platter_model.h"

#include <algorithm>
#include <cmath>

namespace spindown {

PlatterModel::PlatterModel(const DeviceInfo& info, double initial_angle, Duration flash_access_time)
    : flash_access_time_(flash_access_time),
      transfer_bytes_per_second_(info.access.transfer_bytes_per_second),
      rotation_time_(info.access.rotation_time),
      track_seek_time_(info.access.track_seek_time),
      initial_angle_(FromSeconds(ToSeconds(rotation_time_) * initial_angle)),
      sectors_per_track_(std::max(
          1LL, std::llround(transfer_bytes_per_second_ * ToSeconds(rotation_time_) / kSectorSize))),
      physical_sector_size_(info.physical_sector_size),
      seek_coefficient_ns_(
          static_cast<double>((info.access.full_seek_time - track_seek_time_).count()) /
          std::sqrt(std::max<int64_t>(Locate(info.capacity - 1).track - 1, 1))) {}

bool PlatterModel::Enqueue(DeviceCommand& command, bool is_write, TimePoint submit_time) {
  SPINDOWN_CHECK(queue_.size() < kQueueDepth);
  const ByteRange range = command.range;
  const bool is_partial = ((range.offset | range.length) & (physical_sector_size_ - 1)) != 0;
  queue_.push_back(
      {&command, submit_time, Locate(range.offset), Locate(range.end()), is_write && is_partial});
  if (queue_.size() == 1) {
    SelectAccess();
    return true;
  }
  if (rotation_time_ == 0s || !CanOvertake(queue_.back())) return false;
  const Duration positioning_time = GetPositioningTime(queue_.back());
  if (positioning_time >= access_positioning_time_) return false;
  SetAccess(queue_.size() - 1, positioning_time);
  return true;
}

void PlatterModel::FinishAccess() {
  head_.track = queue_[access_index_].end.track;
  queue_.erase(queue_.begin() + access_index_);
  if (!queue_.empty()) SelectAccess();
}

PlatterModel::Position PlatterModel::Locate(uint64_t offset) const {
  const auto sector = static_cast<int64_t>(offset / kSectorSize);
  return {sector / sectors_per_track_,
          rotation_time_ * (sector % sectors_per_track_) / sectors_per_track_};
}

Duration PlatterModel::GetSeekTime(int64_t track_distance) const {
  if (track_distance == 0) return {};
  return track_seek_time_ +
         Duration(static_cast<int64_t>(seek_coefficient_ns_ * std::sqrt(track_distance - 1)));
}

Duration PlatterModel::GetPositioningTime(const Entry& entry) const {
  const Duration seek_time = GetSeekTime(std::abs(entry.start.track - head_.track));
  Duration positioning_time = entry.start.angle - head_.angle;
  // The first iterations are unpredictable, so they avoid a branch.
  for (int count = 0; count < 2; ++count) {
    positioning_time += rotation_time_ * static_cast<int>(positioning_time < seek_time);
  }
  while (positioning_time < seek_time) positioning_time += rotation_time_;
  return positioning_time;
}

void PlatterModel::SelectFlashAccess() {
  const auto& [command, submit_time, start, end, is_partial_write] = queue_.front();
  access_.command = command;
  access_.start_time = std::max(access_.end_time, submit_time);
  access_.end_time = access_.start_time + flash_access_time_ +
                     FromSeconds(command->range.length / transfer_bytes_per_second_);
}

void PlatterModel::SelectAccess() {
  if (rotation_time_ == 0s) return SelectFlashAccess();
  const TimePoint oldest_time = queue_.front().submit_time;
  access_.start_time = std::max(access_.end_time, oldest_time + kCommandOverhead);
  head_.angle = (access_.start_time.time_since_epoch() + initial_angle_) % rotation_time_;
  size_t nearest_index = 0;
  Duration nearest_time = GetPositioningTime(queue_.front());
  for (size_t index = 1; index < queue_.size() && CanOvertake(queue_[index]); ++index) {
    const Duration positioning_time = GetPositioningTime(queue_[index]);
    if (positioning_time >= nearest_time) continue;
    nearest_index = index;
    nearest_time = positioning_time;
  }
  SetAccess(nearest_index, nearest_time);
}

// Half of the overhead admits the commands that a real process submits together with the first.
bool PlatterModel::CanOvertake(const Entry& entry) const {
  return entry.submit_time + (kCommandOverhead / 2) <= access_.start_time &&
         access_.start_time - queue_.front().submit_time < kMaxWaitTime;
}

void PlatterModel::SetAccess(size_t index, Duration positioning_time) {
  const Entry& entry = queue_[index];
  // The drive reads a partly written sector first, and writes it one rotation later.
  const int64_t rotation_count =
      entry.end.track - entry.start.track + (entry.is_partial_write ? 1 : 0);
  access_index_ = index;
  access_positioning_time_ = positioning_time;
  access_.command = entry.command;
  access_.end_time = access_.start_time + positioning_time + (rotation_count * rotation_time_) +
                     entry.end.angle - entry.start.angle;
}

}  // namespace spindown
