#pragma once

#include <cmath>
#include <deque>

#include "base/scrub_schedule.h"
#include "simulator/flow/latency_window.h"
#include "simulator/flow/position_set.h"
#include "simulator/hardware/simulated_disks.h"

namespace spindown::flow {

// What the flow model derives from the settings.
struct DiskModel {
  explicit DiskModel(const Config& config);

  double GetAccessSeconds(double access_cost, double size) const {
    return (access_cost * positioning_seconds) + (size * seconds_per_byte);
  }

  double positioning_seconds = 0;
  double seconds_per_byte = 0;
  double spin_up_seconds = 0;
  double target_latency_seconds = 0;
  double log_capacity = 0;
  double segment_size = 0;
  double replacement_fill = 0;  // Above it, the leader removes a log from its group.
  ScrubSchedule scrub;
};

// What the volumes add to a disk in one step, except background work. Whatever a parallel phase
// adds is a whole number, so that the sums do not depend on the order of the threads.
struct DiskLoad {
  bool is_used = false;
  uint64_t read_count = 0;
  double append_count = 0;
  double append_size = 0;
  double live_size = 0;
  double pinned_size = 0;
  PositionSet live_positions;

  void AddReads(uint32_t count) {
    read_count += count;
    is_used = true;
  }
  void AddAppends(double count, double size);
  // Live records of `size` bytes lie between two values of FlowDisk::appended_size().
  void AddLiveRecords(const DiskModel& model, double record_count, double size,
                      double start_position, double end_position);
};

// The load, the log space and the scrub of one disk. They outlast a boot. Its power states and its
// meter are those of the real Disk, which gets the busy time of each step and no commands.
//
// Work is added between BeginStep and EndStep, and wakes the disk if it is stopped.
class FlowDisk {
 public:
  // `model` must outlive the disk.
  FlowDisk(DiskId id, const DiskModel& model) : id_(id), model_(&model) {}

  DiskId id() const { return id_; }
  const DiskView& view() const { return view_; }
  BootId boot_id() const { return boot_id_; }
  void ApplyView(const NodeView& node);
  // `disks` is null while the node does not run, and otherwise valid until the next call.
  void SetDevice(SimulatedDisks* disks);

  // As in manager::DiskStatus.
  bool IsAvailable() const { return disks_ != nullptr && is_node_running_; }
  bool IsSpinning() const { return IsAvailable() && is_spinning_; }
  bool IsNodeDraining() const { return is_node_draining_; }
  bool AllowsBackgroundIo() const {
    return IsAvailable() && view_.reclaim_mode != ReclaimMode::kNone;
  }
  bool AllowsLogRecords() const { return IsAvailable() && !view_.should_drain_log; }

  // These five describe the previous step.
  const LatencyWindow& last_window() const { return last_window_; }
  uint64_t unstalled_read_count() const { return unstalled_read_count_; }
  double read_load() const { return read_load_; }
  double slow_read_probability() const { return slow_read_probability_; }
  double log_fill_fraction() const { return log_fill_fraction_; }
  // The time that background work may still take in this step.
  double free_seconds() const { return free_seconds_; }
  // Likewise for the bytes that it may append to the log. It is 0 while the log awaits its
  // replacement, which a real leader would have planned within seconds.
  double GetFreeAppendSize() const;
  // Includes the background appends of this step.
  bool ExceedsReplacementFill() const {
    return log_fill_fraction_ + (step_.background_append_size / model_->log_capacity) >
           model_->replacement_fill;
  }
  double appended_size() const { return appended_size_; }  // Cumulative, as of AddLoad.
  double scrubbed_size() const { return scrubbed_size_; }  // Cumulative.

  void BeginStep(double seconds);
  void AddLoad(const DiskLoad& load);
  void AddBackgroundWork(double seconds, double access_count);
  // Only takes `size` from GetFreeAppendSize(). AddLoad adds the appends.
  void ReserveAppendSize(double size);
  // Returns the share of `seconds` of background work that fits into this step, and wakes the disk.
  double GetAffordableShare(double seconds);
  void EndStep(double seconds, WallTime now);

  void AddHome(uint64_t size, WallTime now);
  void RemoveHome(uint64_t size);
  // Requires a device.
  DiskReport BuildReport() const;

 private:
  struct StepLoad : DiskLoad {
    double background_seconds = 0;
    double background_access_count = 0;
    double background_append_size = 0;
  };

  // Returns the time that it takes.
  double Scrub(double seconds, WallTime now);
  double EstimateSlowReadProbability(double busy_fraction) const;

  DiskId id_;
  const DiskModel* model_;
  SimulatedDisks* disks_ = nullptr;
  DiskView view_;
  BootId boot_id_ = 0;
  bool is_node_running_ = false;
  bool is_node_draining_ = false;
  bool is_spinning_ = false;

  StepLoad step_;
  double free_seconds_ = 0;
  double free_append_size_ = 0;
  double read_load_ = 0;
  double append_load_ = 0;
  double slow_read_probability_ = 0;
  double slow_read_count_ = 0;
  LatencyWindow last_window_;
  uint64_t unstalled_read_count_ = 0;

  double appended_size_ = 0;
  double live_log_size_ = 0;
  double log_fill_fraction_ = 0;
  uint32_t full_step_count_ =
      0;  // The latest steps that have all ended above the replacement fill.

  // One for each home, oldest first. The scrub treats the homes as equal in size.
  std::deque<WallTime> verified_times_;
  uint64_t stored_size_ = 0;
  double home_scrubbed_size_ = 0;  // Of the oldest home.
  double scrubbed_size_ = 0;
};

}  // namespace spindown::flow
