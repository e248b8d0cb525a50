#pragma once

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "device/fair_queue.h"
#include "device/io_statistics.h"
#include "device/spin_controller.h"

namespace spindown {

// The referenced objects must outlive the IoScheduler.
struct IoSchedulerOptions {
  Runtime& runtime;
  Device& device;
  SpinController& spin;
  DiskHealth& health;
  ByteRange log_range;  // Where appends go.
  const Duration& target_read_latency;
  // A command that is outstanding for this time fails the disk.
  Duration failure_timeout{};
};

// Decides which commands are in the queue of one device; docs/design/disks.md gives the rules. The
// operations are those of BlockDevice, with device offsets. Destroy the device together with it.
class IoScheduler final : private CommandObserver, private Timer {
 public:
  explicit IoScheduler(const IoSchedulerOptions& options);
  ~IoScheduler() override;

  Future<Result<Payload>> Read(std::span<const ByteRange> ranges, IoContext context);
  Future<Result<>> WriteDurably(std::vector<WritePiece> pieces, IoContext context);
  Future<Result<>> Discard(ByteRange range, IoContext context);

  // Submits the commands that the rules permit. Call it when the device becomes ready.
  void SubmitCommands() { SubmitCommands(clock_.GetTime()); }

  // True while the head of a rotating disk has work.
  bool IsActive() const { return has_seeks_ && foreground_count_ + background_count_ > 0; }
  // Includes the aborted operations whose commands the device still has.
  bool HasOperations() const { return !operations_.empty(); }
  // See VersionedDevice.
  bool IsIdle() const { return IsIdle(clock_.GetTime()); }
  bool TakesAppends() const;
  const IoStatistics& statistics() const { return statistics_; }

 private:
  struct Command : DeviceCommand, Pooled, boost::intrusive::list_base_hook<> {
    IoOperation* operation = nullptr;
    TimePoint submit_time;
    uint32_t stall_interval_count = 0;
  };
  // The last use of the disk by the client reads of one volume, or by appends.
  struct ClientUse {
    VolumeId volume = 0;
    TimePoint time = TimePoint::min();
  };

  bool IsIdle(TimePoint now) const;
  void StartOperation(std::unique_ptr<IoOperation> started);
  void FinishOperation(IoOperation& operation, TimePoint now);
  void RecordClientUse(const IoOperation& operation, TimePoint now);
  void Enqueue(IoOperation& operation, TimePoint now);

  void SubmitCommands(TimePoint now);
  // Each of these returns false if it has made no progress.
  bool TrySubmitAny(TimePoint now);
  bool TrySubmitForeground(IoPriority priority, TimePoint now);
  bool TrySubmitBackground(IoPriority priority, TimePoint now);
  bool TrySubmitReclaimShare(TimePoint now);
  bool TrySubmitBurst(IoPriority priority, TimePoint now);
  // Returns the age of the oldest outstanding append, if the outstanding appends are small enough
  // to be exempt from the shares, and no client read has waited long.
  std::optional<Duration> GetSmallAppendAge(TimePoint now) const;
  bool IsWithinShare(const IoContext& own, TimePoint now) const;
  bool IsStarved(IoPriority priority, TimePoint now) const;
  // Drops the operation instead if its result is no longer needed.
  void SubmitCommand(FairQueue& queue, size_t volume_index, uint64_t max_size, TimePoint now);

  void HandleCompletion(DeviceCommand& completed) override;
  void Fire() override { SubmitCommands(); }
  void AbortOperations();
  Task<> DetectStalledCommands();
  Task<> AbortOperationsOnFailure();

  IoSchedulerOptions options_;
  Clock& clock_;  // Model time.
  uint32_t queue_depth_;
  bool has_seeks_;
  bool is_submitting_ = false;
  Duration max_overtaken_time_;

  // Of the outstanding reads and writes.
  uint32_t foreground_count_ = 0;
  uint32_t background_count_ = 0;
  uint64_t background_size_ = 0;
  uint64_t append_size_ = 0;

  // How many more commands the client reads have got than the background work that waited for them.
  uint32_t background_deficit_ = 0;
  TimePoint deficit_start_time_;        // When it was last 0.
  uint64_t background_end_offset_ = 0;  // Of the last background command.
  TimePoint last_append_time_ = TimePoint::min();
  TimePoint last_priority_read_time_ = TimePoint::min();
  std::array<ClientUse, 2> client_uses_;      // Of different volumes, the latest first.
  boost::intrusive::list<Command> commands_;  // In the order of submission.
  boost::intrusive::list<
      IoOperation,
      boost::intrusive::member_hook<IoOperation, decltype(IoOperation::owner_hook),
                                    &IoOperation::owner_hook>,
      boost::intrusive::constant_time_size<false>>
      operations_;
  std::array<FairQueue, 4> queues_;  // Indexed by IoPriority.
  // For each priority: its last submission, or the arrival at its empty queue.
  std::array<TimePoint, 4> wait_start_times_;
  FairQueue discards_;
  IoStatistics statistics_;
  WaitQueue command_submitted_;
  TaskScope monitors_;
};

}  // namespace spindown
