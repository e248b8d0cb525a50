#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <span>

#include "device/disk_geometry.h"
#include "runtime/wait_queue.h"

namespace spindown {

// The mechanical part of one operation. It is linked into a DiskScheduler until it completes.
struct DiskRequest : Waiter {
  struct Transfer {
    int64_t sector = 0;
    int64_t sector_count = 0;
    PlatterPosition position;
  };

  TimePoint arrival_time;
  TimePoint deadline = TimePoint::max();  // A client read that completes later is slow.
  bool is_in_log = false;
  absl::InlinedVector<Transfer, 1> transfers;  // The remaining ones, in descending sector order.
};

// An interval in which the disk serves one priority without interruption.
struct DiskSlice {
  IoPriority priority = IoPriority::kBackground;
  TimePoint start_time;
  TimePoint end_time;
  DiskRequest* completed_request = nullptr;
};

// Orders the requests of one disk and computes their service times. It reads no clock, so a late
// timer changes no result.
//
// Priorities are strict, except that a starved one gets a slice. Within a priority, the transfer
// with the shortest positioning time among the oldest disk.scheduler_window goes first. Reclaim and
// background requests also yield during their rotational delay. A seek is never interrupted.
// In a short queue of client reads, the read that makes the fewest others miss their deadlines
// goes first.
//
// While appends keep arriving, the head stays over the log between them: reclaim and background
// requests for homes are deferred, and served in short bursts.
class DiskScheduler {
 public:
  // `initial_angle` is the platter's position at the clock's epoch, as a fraction of a rotation.
  DiskScheduler(const DiskConfig& config, double initial_angle);

  bool empty() const;
  // Requires at least one sector in `ranges`, whose offsets are relative to `base_offset`.
  void Enqueue(DiskRequest& request, std::span<const ByteRange> ranges, uint64_t base_offset,
               IoPriority priority);
  // The start of the next slice, which is in the future if every request is deferred. Requires a
  // queued request.
  TimePoint GetNextStartTime() const;
  // Plans the slice that starts at GetNextStartTime().
  DiskSlice PlanSlice(Duration added_delay = {});

 private:
  struct Queue {
    WaiterList requests;
    TimePoint waiting_since;    // The last transfer, or the arrival at an empty queue.
    uint32_t bypass_count = 0;  // Transfers that have overtaken the oldest one.
  };
  struct HeadState {
    PlatterPosition position;
    TimePoint time;
  };
  struct Candidate {
    DiskRequest* request = nullptr;
    DiskRequest::Transfer* transfer = nullptr;
    Duration seek_time{};
    Duration positioning_time = Duration::max();
  };

  bool IsDeferrable(size_t queue_index) const;
  TimePoint GetEligibleTime(size_t queue_index) const;
  bool IsStarved(size_t queue_index) const;
  size_t SelectQueue() const;
  Candidate FindNearest(Queue& queue) const;
  Candidate FindFewestDeadlineMisses(Queue& queue) const;
  HeadState GetHeadState(int64_t track, TimePoint time) const;
  Candidate BuildCandidate(const HeadState& head, DiskRequest& request,
                           DiskRequest::Transfer& transfer) const;
  HeadState PredictCompletion(const HeadState& head, const Candidate& candidate) const;
  DiskRequest* ServeUninterrupted(Queue& queue);
  DiskRequest* ServeUntil(Queue& queue, TimePoint deadline);
  // Returns the candidate's request if this completed it.
  DiskRequest* TransferSectors(Queue& queue, const Candidate& candidate, Duration max_duration);

  DiskGeometry geometry_;
  uint32_t window_size_;
  Duration slice_duration_;
  Duration initial_angle_;
  std::array<Queue, 4> queues_;  // Indexed by IoPriority.
  int64_t head_track_ = geometry_.LocateSector(geometry_.MapToSector(0)).track;
  TimePoint anticipation_end_ = TimePoint::min();  // Until then another append is expected.
  TimePoint time_;                                 // The end of the planned work.
};

}  // namespace spindown
