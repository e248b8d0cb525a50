#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <cstdlib>

#include "device/disk_profile.h"

namespace spindown {

struct PlatterPosition {
  int64_t track = 0;
  Duration angle{};  // The rotation time from the first sector of the track.
};

// Maps sectors to tracks of equal length. Track skew is ideal: a sequential transfer crosses tracks
// without a delay. The log, which has the lowest offsets, occupies the middle tracks, where the
// seeks between it and the homes are shortest.
class DiskGeometry {
 public:
  // Requires profile.has_mechanics.
  explicit DiskGeometry(const DiskProfile& profile)
      : rotation_time_(profile.rotation_time),
        track_seek_time_(profile.track_seek_time),
        sectors_per_track_(std::llround(profile.transfer_bytes_per_second *
                                        ToSeconds(rotation_time_) / kSectorSize)),
        log_size_(profile.log_capacity),
        outer_home_size_(AlignDown((profile.capacity - log_size_) / 2, kSectorSize)) {
    const int64_t full_stroke = LocateSector((profile.capacity / kSectorSize) - 1).track;
    seek_coefficient_ns_ =
        static_cast<double>((profile.full_seek_time - track_seek_time_).count()) /
        std::sqrt(std::max<int64_t>(full_stroke - 1, 1));
  }

  Duration rotation_time() const { return rotation_time_; }

  bool IsLogOffset(uint64_t offset) const { return offset < log_size_; }

  int64_t MapToSector(uint64_t offset) const {
    if (IsLogOffset(offset)) return (offset + outer_home_size_) / kSectorSize;
    return (offset - log_size_ < outer_home_size_ ? offset - log_size_ : offset) / kSectorSize;
  }

  PlatterPosition LocateSector(int64_t sector) const {
    return {sector / sectors_per_track_,
            rotation_time_ * (sector % sectors_per_track_) / sectors_per_track_};
  }

  Duration GetSeekTime(int64_t source_track, int64_t target_track) const {
    const int64_t distance = std::abs(target_track - source_track);
    if (distance == 0) return {};
    return track_seek_time_ +
           Duration(static_cast<int64_t>(seek_coefficient_ns_ * std::sqrt(distance - 1)));
  }

  Duration GetTransferTime(PlatterPosition start, PlatterPosition end) const {
    return (rotation_time_ * (end.track - start.track)) + end.angle - start.angle;
  }

  // Returns the number of sectors that pass the head in `duration`, and at least 1.
  int64_t CountSectors(Duration duration) const {
    return std::max<int64_t>(duration * sectors_per_track_ / rotation_time_, 1);
  }

 private:
  Duration rotation_time_;
  Duration track_seek_time_;
  int64_t sectors_per_track_;
  uint64_t log_size_;
  uint64_t outer_home_size_;
  double seek_coefficient_ns_ = 0;
};

}  // namespace spindown
