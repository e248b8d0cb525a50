#include "device/posix/scsi_drive.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <blkid/blkid.h>
#include <fcntl.h>
#include <scsi/sg_cmds_basic.h>
#include <scsi/sg_lib.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <thread>

#include "base/files.h"
#include "base/result_macros.h"

namespace spindown {
namespace {

constexpr Duration kReadinessPollInterval = 100ms;
constexpr int kMaxRetryCount = 8;
constexpr Duration kRetryDelay = 20ms;
// A drive rejects one command to report each event, such as a reset. SG_IO also leaves the retry
// after a link error or a busy drive to its caller.
constexpr std::array kTransientStatuses = {SG_LIB_CAT_UNIT_ATTENTION, SG_LIB_CAT_ABORTED_COMMAND,
                                           SG_LIB_CAT_BUSY,           SG_LIB_CAT_TS_FULL,
                                           SG_LIB_CAT_TASK_ABORTED,   SG_LIB_CAT_OTHER};
// SPC-4, "ASC and ASCQ assignments".
constexpr uint8_t kLowPowerConditionCode = 0x5E;
constexpr std::array<uint8_t, 5> kStandbyQualifiers = {0x02, 0x04, 0x09, 0x0A, 0x43};

template <typename Send>
int RetryTransientStatuses(Send send) {
  int status = send();
  for (int count = 0; std::ranges::count(kTransientStatuses, status) > 0 && count < kMaxRetryCount;
       ++count) {
    std::this_thread::sleep_for(count * kRetryDelay);
    status = send();
  }
  return status;
}

// An NVMe namespace without an EUI or a UUID is named by its model and serial number.
Result<std::string> ReadWwn(const std::filesystem::path& path,
                            const std::filesystem::path& wwid_path) {
  constexpr size_t kMaxWwnSize = 256;
  std::string wwn = ReadFile(wwid_path).value_or("");
  absl::StripAsciiWhitespace(&wwn);
  for (const std::string_view prefix : {"naa.", "eui.", "uuid.", "nvme."}) {
    if (wwn.starts_with(prefix) && wwn.size() <= kMaxWwnSize) return wwn;
  }
  return MakeError(ErrorCode::kInvalidArgument, "{} reports no WWN", path.string());
}

}  // namespace

Result<ScsiDrive> ScsiDrive::Open(const std::filesystem::path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return MakeFileError("open", path);
  ScsiDrive drive;
  const std::filesystem::path directory =
      fmt::format("/sys/dev/block/{}:{}", major(status.st_rdev), minor(status.st_rdev));
  drive.is_nvme_ = exists(directory / "nsid");
  if (!S_ISBLK(status.st_mode) || !(drive.is_nvme_ || exists(directory / "device/scsi_disk"))) {
    return MakeError(ErrorCode::kInvalidArgument, "{} is not a whole SCSI disk or NVMe namespace",
                     path.string());
  }
  SPINDOWN_ASSIGN_OR_RETURN(drive.wwn_,
                            ReadWwn(path, directory / (drive.is_nvme_ ? "wwid" : "device/wwid")));
  drive.name_ = fmt::format("{} ({})", path.string(), drive.wwn_);
  drive.descriptor_ = FileDescriptor(open(path.c_str(), O_RDWR | O_DIRECT | O_EXCL | O_CLOEXEC));
  if (!drive.descriptor_.is_valid()) {
    if (errno != EBUSY) return MakeFileError("open", path);
    return MakeError(ErrorCode::kConflict, "{} is in use", drive.name_);
  }
  const int64_t size = blkid_get_dev_size(drive.descriptor_.value());
  if (std::cmp_less_equal(size, 2 * kMarginSize)) {
    return MakeError(ErrorCode::kInvalidArgument, "{} has only {} bytes", drive.name_, size);
  }
  drive.capacity_ = AlignDown(size - (2 * kMarginSize), kMaxPhysicalSectorSize);
  return drive;
}

Result<> ScsiDrive::Read(uint64_t offset, std::span<char> buffer) const {
  const ssize_t result = pread(descriptor_.value(), buffer.data(), buffer.size(), offset);
  return CheckTransfer("read", {offset, buffer.size()}, result);
}

Result<> ScsiDrive::WriteDurably(uint64_t offset, std::span<const char> buffer) const {
  const iovec vector{const_cast<char*>(buffer.data()), buffer.size()};
  const ssize_t result = pwritev2(descriptor_.value(), &vector, 1, offset, RWF_DSYNC);
  return CheckTransfer("write", {offset, buffer.size()}, result);
}

Result<> ScsiDrive::CheckTransfer(std::string_view action, ByteRange range, ssize_t result) const {
  if (std::cmp_equal(result, range.length)) return {};
  const int error = result < 0 ? errno : EIO;
  const bool is_medium_error = error == ENODATA;
  return MakeError(is_medium_error ? ErrorCode::kCorrupt : ErrorCode::kIoError,
                   "cannot {} {} bytes at offset {} of {}: {}", action, range.length, range.offset,
                   name_,
                   is_medium_error ? "medium error" : std::generic_category().message(error));
}

Result<> ScsiDrive::CheckCommand(std::string_view command, int status) const {
  if (status == 0) return {};
  std::array<char, 128> description{};
  sg_get_category_sense_str(status, description.size(), description.data(), /*verbose=*/0);
  return MakeError(ErrorCode::kIoError, "{} failed on {}: {}", command, name_, description.data());
}

Result<DevicePowerState> ScsiDrive::GetPowerState() const {
  if (is_nvme_) return DevicePowerState::kSpinning;
  const int status = RetryTransientStatuses([&] {
    return sg_ll_test_unit_ready(descriptor_.value(), /*pack_id=*/0, /*noisy=*/false,
                                 /*verbose=*/0);
  });
  if (status == SG_LIB_CAT_NOT_READY) return DevicePowerState::kStandby;
  SPINDOWN_RETURN_IF_ERROR(CheckCommand("TEST UNIT READY", status));

  // A drive that its own timer has stopped still reports that it is ready.
  std::array<uint8_t, 32> sense{};
  sg_scsi_sense_hdr header{};
  const bool is_in_standby =
      sg_ll_request_sense(descriptor_.value(), /*desc=*/false, sense.data(), sense.size(),
                          /*noisy=*/false, /*verbose=*/0) == 0 &&
      sg_scsi_normalize_sense(sense.data(), sense.size(), &header) &&
      header.asc == kLowPowerConditionCode &&
      std::ranges::count(kStandbyQualifiers, header.ascq) > 0;
  return is_in_standby ? DevicePowerState::kStandby : DevicePowerState::kSpinning;
}

Result<> ScsiDrive::SendStartStopUnit(bool should_start) const {
  if (is_nvme_) return {};
  return CheckCommand("START STOP UNIT", RetryTransientStatuses([&] {
                        return sg_ll_start_stop_unit(
                            descriptor_.value(), /*immed=*/should_start, /*pc_mod__fl_num=*/0,
                            /*power_cond=*/0, /*noflush__fl=*/false, /*loej=*/false, should_start,
                            /*noisy=*/false, /*verbose=*/0);
                      }));
}

Result<> ScsiDrive::SpinUp(Duration timeout) const {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  SPINDOWN_RETURN_IF_ERROR(SendStartStopUnit(/*should_start=*/true));
  for (;; std::this_thread::sleep_for(kReadinessPollInterval)) {
    const bool is_overdue = std::chrono::steady_clock::now() >= deadline;
    SPINDOWN_ASSIGN_OR_RETURN(const DevicePowerState state, GetPowerState());
    if (state == DevicePowerState::kSpinning) return {};
    if (is_overdue) {
      return MakeError(ErrorCode::kTimeout, "{} is not ready {} s after START STOP UNIT", name_,
                       ToSeconds(timeout));
    }
  }
}

Result<> ScsiDrive::SpinDown() const { return SendStartStopUnit(/*should_start=*/false); }

Result<> ScsiDrive::CheckForSignatures() const {
  // libblkid needs a descriptor without O_DIRECT.
  blkid_struct_probe* const probe =
      blkid_new_probe_from_filename(fmt::format("/proc/self/fd/{}", descriptor_.value()).c_str());
  if (probe == nullptr) return MakeFileError("probe", name_);
  const absl::Cleanup free_probe = [probe] { blkid_free_probe(probe); };
  blkid_probe_enable_partitions(probe, 1);
  const int result = blkid_do_fullprobe(probe);
  if (result > 0) return {};
  if (result < 0) return MakeError(ErrorCode::kIoError, "cannot read the signatures of {}", name_);
  const char* type = "unknown";
  blkid_probe_lookup_value(probe, "PTTYPE", &type, nullptr);
  blkid_probe_lookup_value(probe, "TYPE", &type, nullptr);
  return MakeError(ErrorCode::kConflict,
                   "{} has a signature of type {}; if its data is not needed, run wipefs --all",
                   name_, type);
}

}  // namespace spindown
