#pragma once

#include <functional>
#include <optional>

#include "base/scrub_schedule.h"
#include "extent_store/home_disk.h"

namespace spindown {

// The referenced objects must outlive the Scrubber.
struct ScrubberOptions {
  Runtime& runtime;
  HomeDisk& disk;
  ScrubSchedule schedule;
  // See ExtentStoreOptions.
  std::function<Task<Result<>>(HomeKey, ByteRange)> report_damage;
};

// Verifies the homes of one disk, and reports their damage; see "Scrub" in docs/design/protocol.md.
// It never spins the disk up or postpones its spin-down, and has at most one read in progress.
class Scrubber {
 public:
  static constexpr uint64_t kMaxReadSize = 4 * kMiB;

  explicit Scrubber(ScrubberOptions options);

  // Returns the current time for a disk without data, and nothing until the disk is mounted.
  std::optional<WallTime> GetOldestVerificationTime() const;

 private:
  WallTime GetWallTime() const { return options_.runtime.model_clock.GetWallTime(); }
  // A verification time in the future was set by a wrong clock, and says nothing about the age.
  void InvalidateFutureTimes();
  bool IsUrgent(const LocalHome& home) const;
  bool CanScrub(const LocalHome& home) const;
  // Returns null if no home is due.
  LocalHomePtr SelectHome() const;

  Task<> RunLoop();
  // Returns false if it has to stop before the end of the home.
  Task<bool> ScrubHome(LocalHome& home);
  Task<Result<>> ScrubNextRange(LocalHome& home);
  Task<Result<>> StoreProgress();
  Task<> ReportDamage();

  ScrubberOptions options_;
  uint64_t uncounted_size_ = 0;
  TaskScope tasks_;
};

}  // namespace spindown
