#include "device/posix/scsi_disks.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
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
  std::optional<RegionIdentity> owner;
};

Result<OpenedDrive> OpenDrive(const std::string& path, Duration spin_up_timeout) {
  SPINDOWN_ASSIGN_OR_RETURN(ScsiDrive drive, ScsiDrive::Open(path));
  SPINDOWN_ASSIGN_OR_RETURN(DriveLabel label, LoadDriveLabel(drive, spin_up_timeout));
  std::optional<RegionIdentity> owner;
  if (!label.is_unused()) {
    SPINDOWN_ASSIGN_OR_RETURN(owner, ReadDriveOwner(drive));
  }
  return OpenedDrive{std::make_shared<ScsiDrive>(std::move(drive)), std::move(label),
                     std::move(owner)};
}

Result<> CheckRole(const OpenedDrive& opened, bool is_log_device) {
  constexpr uint64_t kMinLogDeviceCapacity = 2 * kLogDeviceHomeSize;
  constexpr ErrorCode kCode = ErrorCode::kInvalidArgument;
  const auto& [drive, label, owner] = opened;
  const auto index = std::ranges::find(label.wwns, drive->wwn()) - label.wwns.begin();
  if (!label.is_unused() && is_log_device != (label.log_device_index == index)) {
    return MakeError(kCode, "{} was in use with {}", drive->name(),
                     is_log_device ? "--device" : "--log-device");
  }
  if (drive->is_nvme() && !is_log_device) {
    return MakeError(kCode, "{} is an NVMe namespace, which requires --log-device", drive->name());
  }
  if (is_log_device && drive->capacity() < kMinLogDeviceCapacity) {
    return MakeError(kCode, "--log-device {} has under {} bytes", drive->name(),
                     kMinLogDeviceCapacity);
  }
  return {};
}

template <typename T>
Task<Result<T>> AwaitWithTimeout(Clock& clock, Duration timeout, Future<Result<T>> call,
                                 std::string name) {
  if (call.is_ready() || co_await clock.WaitFor(call.completed(), timeout)) co_return co_await call;
  co_return MakeError(ErrorCode::kTimeout, "{} has not responded for {} s", name,
                      ToSeconds(timeout));
}

class ScsiDisks final : public DiskArray {
 public:
  // A usable drive that has an index in the array.
  struct Member {
    ThreadedDrive* drive = nullptr;
    uint32_t index = 0;
    std::string name;
    bool is_unused = false;
    bool was_replaced = false;  // Another drive has had its index since it was last used.
  };

  ScsiDisks(Runtime& runtime, const Config& config, DriveLabel label, Duration timeout)
      : DiskArray(runtime, MakeDiskArrayOptions(config)),
        clock_(runtime.clock),
        label_(std::move(label)),
        timeout_(timeout) {}

  Task<Result<>> ClaimDisks(uint64_t cluster_id, NodeId node) override {
    for (const auto& [name, identity] : owners_by_name) {
      if (identity.cluster_id == cluster_id && identity.disk.node == node) continue;
      co_return MakeError(
          ErrorCode::kPermissionDenied,
          "{} belongs to node {} of cluster {:016x}, not to node {} of cluster "
          "{:016x}; remove it from --device, or format it if its data is not needed",
          name, FormatNodeName(identity.disk.node), identity.cluster_id, FormatNodeName(node),
          cluster_id);
    }
    // The generations of a replaced drive can exceed those of its replacement. Once any label lists
    // the drive again, no later start could tell that it is outdated.
    for (const Member& member : unclaimed_members) {
      if (!member.was_replaced) continue;
      const auto reset_generations =
          [layout = GetDisk(member.index).GetLayout()](const ScsiDrive& drive) {
            return ResetGenerations(drive, layout);
          };
      const Result<> reset = co_await AwaitWithTimeout(
          clock_, timeout_, member.drive->Call(reset_generations), member.name);
      if (!reset) co_return MakeError(ErrorCode::kIoError, "{}", reset.error().message);
    }
    TaskScope tasks;
    for (const Member& member : std::exchange(unclaimed_members, {})) {
      tasks.Spawn(JoinArray(member));
    }
    co_await tasks.Join();
    co_return {};
  }

  std::map<std::string, RegionIdentity> owners_by_name;
  std::vector<Member> unclaimed_members;
  // Destroying the workers of a hung drive would block.
  std::vector<std::unique_ptr<WorkerPool>> abandoned_workers;

 private:
  Task<> JoinArray(Member member) {
    const auto store_label = [is_unused = member.is_unused,
                              layout = GetDisk(member.index).GetLayout(),
                              label = label_](const ScsiDrive& drive) -> Result<> {
      if (is_unused) SPINDOWN_RETURN_IF_ERROR(EraseSuperblocks(drive, layout));
      return StoreDriveLabel(drive, label);
    };
    const Result<> stored =
        co_await AwaitWithTimeout(clock_, timeout_, member.drive->Call(store_label), member.name);
    if (!stored) member.drive->drive = ForwardError(stored);
  }

  Clock& clock_;
  DriveLabel label_;
  Duration timeout_;
};

class ArrayOpener {
 public:
  ArrayOpener(EventLoop& loop, Runtime& runtime, Config& config)
      : loop_(loop),
        runtime_(runtime),
        config_(config),
        timeout_(ResolveDiskProfile(config.disk).spin_up_time + config.disk.failure_timeout),
        spin_up_slots_(config.disk.max_concurrent_spin_ups) {}

  Task<Result<std::unique_ptr<DiskArray>>> OpenArray(std::span<const std::string> paths,
                                                     const std::string& log_device_path) {
    candidates_.resize(paths.size() + (log_device_path.empty() ? 0 : 1));
    if (!log_device_path.empty()) {
      candidates_.back().is_log_device = true;
      tasks_.Spawn(OpenCandidate(candidates_.back(), log_device_path));
    }
    for (size_t index = 0; index < paths.size(); ++index) {
      tasks_.Spawn(OpenCandidate(candidates_[index], paths[index]));
    }
    co_await tasks_.Join();
    const Result<DriveLabel> label = BuildLabel();
    if (!label) co_return ForwardError(label);
    co_return BuildDisks(*label);
  }

 private:
  struct Candidate : ThreadedDrive, LabelledDrive {
    std::optional<RegionIdentity> owner;
  };

  Task<> OpenCandidate(Candidate& candidate, std::string path) {
    candidate.workers = std::make_unique<WorkerPool>(loop_, DeviceInfo().queue_depth + 1);
    const Semaphore::Permit permit = co_await spin_up_slots_.Acquire();
    const Result<OpenedDrive> opened = co_await AwaitWithTimeout(
        runtime_.clock, timeout_,
        candidate.workers->Call(std::bind_front(OpenDrive, path, timeout_)), path);
    if (!opened) {
      candidate.drive = ForwardError(opened);
    } else if (std::ranges::count(candidates_, opened->drive->wwn(), &Candidate::wwn) > 0) {
      candidate.drive = MakeError(ErrorCode::kInvalidArgument, "another --device has the WWN of {}",
                                  opened->drive->name());
    } else if (const Result<> suitable = CheckRole(*opened, candidate.is_log_device); !suitable) {
      candidate.drive = ForwardError(suitable);
    } else {
      candidate.drive = opened->drive;
      candidate.wwn = opened->drive->wwn();
      candidate.capacity = opened->drive->capacity();
      candidate.label = opened->label;
      candidate.owner = opened->owner;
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

  // Fails the drive of `candidate` unless `label` lists it.
  static void ExcludeUnlistedDrive(Candidate& candidate, const DriveLabel& label) {
    if (!candidate.drive || std::ranges::count(label.wwns, candidate.wwn) > 0) return;
    candidate.drive = MakeError(
        ErrorCode::kConflict, "{} is not used, because it {}", (*candidate.drive)->name(),
        candidate.label.is_unused()
            ? fmt::format("has under {} bytes",
                          candidate.is_log_device ? label.log_device_capacity : label.capacity)
            : "was replaced; to use its data, remove its replacement from --device");
  }

  bool WasReplaced(const Candidate& candidate) const {
    return !candidate.label.is_unused() &&
           std::ranges::any_of(candidates_, [&](const Candidate& other) {
             return other.label.sequence > candidate.label.sequence &&
                    std::ranges::count(other.label.wwns, candidate.wwn) == 0;
           });
  }

  std::unique_ptr<DiskArray> BuildDisks(const DriveLabel& label) {
    auto disks = std::make_unique<ScsiDisks>(runtime_, config_, label, timeout_);
    for (Candidate& candidate : candidates_) {
      if (candidate.owner) disks->owners_by_name[(*candidate.drive)->name()] = *candidate.owner;
      ExcludeUnlistedDrive(candidate, label);
      if (candidate.drive) continue;
      spdlog::error("{}", candidate.drive.error().message);
      disks->abandoned_workers.push_back(std::move(candidate.workers));
    }
    for (uint32_t index = 0; index < label.wwns.size(); ++index) {
      const std::string& wwn = label.wwns[index];
      DeviceInfo info =
          (index == label.log_device_index ? MakeLogDeviceProfile(label.log_device_capacity)
                                           : ResolveDiskProfile(config_.disk))
              .DescribeDevice();
      info.queue_depth = DeviceInfo().queue_depth;
      info.power.slot.reset();  // No enclosure is controlled.
      info.identity = wwn;
      ThreadedDrive drive{MakeError(ErrorCode::kNotFound, "drive {} is absent or unusable", wwn)};
      const auto candidate = std::ranges::find(candidates_, wwn, &Candidate::wwn);
      if (candidate != candidates_.end()) drive = {candidate->drive, std::move(candidate->workers)};
      auto device = std::make_unique<ScsiDevice>(runtime_.clock, std::move(drive), info, timeout_);
      if (const auto& opened = device->drive().drive) {
        disks->unclaimed_members.push_back({&device->drive(), index, (*opened)->name(),
                                            candidate->label.is_unused(), WasReplaced(*candidate)});
      }
      disks->AddDisk(std::move(device));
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
                                                       std::span<const std::string> paths,
                                                       const std::string& log_device_path) {
  if (paths.size() > kMaxDriveCount) {
    co_return MakeError(ErrorCode::kInvalidArgument, "{} devices exceed the limit of {}",
                        paths.size(), kMaxDriveCount);
  }
  ArrayOpener opener(loop, runtime, config);
  co_return co_await opener.OpenArray(paths, log_device_path);
}

}  // namespace spindown
