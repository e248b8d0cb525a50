#include "device/posix/scsi_disks.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <vector>

#include "base/result_macros.h"
#include "device/disk_profile.h"
#include "device/posix/drive_format.h"
#include "device/posix/scsi_device.h"
#include "runtime/semaphore.h"

namespace spindown {
namespace {

struct OpenedDrive {
  std::shared_ptr<const ScsiDrive> drive;
  DriveLabel label;
};

Result<OpenedDrive> OpenDrive(const std::string& path, Duration spin_up_timeout) {
  SPINDOWN_ASSIGN_OR_RETURN(ScsiDrive drive, ScsiDrive::Open(path));
  SPINDOWN_ASSIGN_OR_RETURN(DriveLabel label, LoadDriveLabel(drive, spin_up_timeout));
  return OpenedDrive{std::make_shared<ScsiDrive>(std::move(drive)), std::move(label)};
}

class ScsiDisks final : public DiskArray {
 public:
  using DiskArray::DiskArray;

  // Destroying the workers of a hung drive would block.
  std::vector<std::unique_ptr<WorkerPool>> abandoned_workers;
};

class ArrayOpener {
 public:
  ArrayOpener(EventLoop& loop, Runtime& runtime, Config& config)
      : loop_(loop),
        runtime_(runtime),
        config_(config),
        timeout_(ResolveDiskProfile(config.disk).spin_up_time + config.disk.failure_timeout),
        spin_up_slots_(config.disk.max_concurrent_spin_ups) {}

  Task<Result<std::unique_ptr<DiskArray>>> OpenArray(std::span<const std::string> paths) {
    candidates_.resize(paths.size());
    for (size_t index = 0; index < paths.size(); ++index) {
      tasks_.Spawn(OpenCandidate(candidates_[index], paths[index]));
    }
    co_await tasks_.Join();
    const Result<DriveLabel> label = BuildLabel();
    if (!label) co_return ForwardError(label);
    for (Candidate& candidate : candidates_) tasks_.Spawn(JoinArray(candidate, *label));
    co_await tasks_.Join();
    co_return BuildDisks(*label);
  }

 private:
  struct Candidate : ThreadedDrive, LabelledDrive {};

  template <typename T>
  Task<Result<T>> AwaitWithTimeout(Future<Result<T>> call, std::string name) {
    if (call.is_ready() || co_await runtime_.clock.WaitFor(call.completed(), timeout_)) {
      co_return co_await call;
    }
    co_return MakeError(ErrorCode::kTimeout, "{} has not responded for {} s", name,
                        ToSeconds(timeout_));
  }

  Task<> OpenCandidate(Candidate& candidate, std::string path) {
    candidate.workers = std::make_unique<WorkerPool>(loop_, DeviceInfo().queue_depth + 1);
    const Semaphore::Permit permit = co_await spin_up_slots_.Acquire();
    const Result<OpenedDrive> opened = co_await AwaitWithTimeout(
        candidate.workers->Call(std::bind_front(OpenDrive, path, timeout_)), path);
    if (!opened) {
      candidate.drive = ForwardError(opened);
    } else if (std::ranges::count(candidates_, opened->drive->wwn(), &Candidate::wwn) > 0) {
      candidate.drive = MakeError(ErrorCode::kInvalidArgument, "another --device has the WWN of {}",
                                  opened->drive->name());
    } else {
      candidate.drive = opened->drive;
      candidate.wwn = opened->drive->wwn();
      candidate.capacity = opened->drive->capacity();
      candidate.label = opened->label;
    }
  }

  Result<DriveLabel> BuildLabel() {
    const bool is_first_start =
        std::ranges::all_of(candidates_, &DriveLabel::is_unused, &Candidate::label);
    std::vector<LabelledDrive> drives;
    for (const Candidate& candidate : candidates_) {
      if (is_first_start) SPINDOWN_RETURN_IF_ERROR(candidate.drive);
      if (candidate.drive) drives.push_back(candidate);
    }
    SPINDOWN_ASSIGN_OR_RETURN(DriveLabel label,
                              AssembleArray(drives, runtime_.random() | 1U, config_.disk.capacity));
    config_.disk.capacity = label.capacity;
    SPINDOWN_RETURN_IF_ERROR(ValidateDiskConfig(config_.disk));
    return label;
  }

  Task<> JoinArray(Candidate& candidate, DriveLabel label) {
    if (!candidate.drive) co_return;
    const std::string name = (*candidate.drive)->name();
    const bool is_unused = candidate.label.is_unused();
    if (std::ranges::count(label.wwns, candidate.wwn) == 0) {
      candidate.drive =
          MakeError(ErrorCode::kConflict, "{} is not used, because it {}", name,
                    is_unused ? fmt::format("has under {} bytes", label.capacity) : "was replaced");
      co_return;
    }
    const DiskProfile profile = ResolveDiskProfile(config_.disk);
    const DiskLayout layout(profile.capacity, profile.log_capacity);
    const auto store_label = [is_unused, layout, label](const ScsiDrive& drive) -> Result<> {
      if (is_unused) SPINDOWN_RETURN_IF_ERROR(EraseSuperblocks(drive, layout));
      return StoreDriveLabel(drive, label);
    };
    const Result<> stored = co_await AwaitWithTimeout(candidate.Call(store_label), name);
    if (!stored) candidate.drive = ForwardError(stored);
  }

  std::unique_ptr<DiskArray> BuildDisks(const DriveLabel& label) {
    auto disks = std::make_unique<ScsiDisks>(runtime_, MakeDiskArrayOptions(config_));
    for (Candidate& candidate : candidates_) {
      if (candidate.drive) continue;
      spdlog::error("{}", candidate.drive.error().message);
      disks->abandoned_workers.push_back(std::move(candidate.workers));
    }
    DeviceInfo info = ResolveDiskProfile(config_.disk).DescribeDevice();
    info.queue_depth = DeviceInfo().queue_depth;
    info.power.slot.reset();  // No enclosure is controlled.
    for (const std::string& wwn : label.wwns) {
      info.identity = wwn;
      ThreadedDrive drive{MakeError(ErrorCode::kNotFound, "drive {} is absent or unusable", wwn)};
      const auto candidate = std::ranges::find(candidates_, wwn, &Candidate::wwn);
      if (candidate != candidates_.end()) drive = {candidate->drive, std::move(candidate->workers)};
      disks->AddDisk(
          std::make_unique<ScsiDevice>(runtime_.clock, std::move(drive), info, timeout_));
    }
    return disks;
  }

  EventLoop& loop_;
  Runtime& runtime_;
  Config& config_;
  Duration timeout_;
  Semaphore spin_up_slots_;
  std::vector<Candidate> candidates_;
  TaskScope tasks_;
};

}  // namespace

Task<Result<std::unique_ptr<DiskArray>>> OpenScsiDisks(EventLoop& loop, Runtime& runtime,
                                                       Config& config,
                                                       std::span<const std::string> paths) {
  if (paths.size() > kMaxDriveCount) {
    co_return MakeError(ErrorCode::kInvalidArgument, "{} devices exceed the limit of {}",
                        paths.size(), kMaxDriveCount);
  }
  ArrayOpener opener(loop, runtime, config);
  co_return co_await opener.OpenArray(paths);
}

}  // namespace spindown
