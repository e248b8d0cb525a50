#include "backup/volume_backup.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <sstream>

#include "backup/backup_chain.h"
#include "backup/qemu_img.h"
#include "base/files.h"
#include "base/result_macros.h"

namespace spindown::backup {

Result<> VolumeBackup::Begin(const ApiJson& snapshots, const std::string& snapshot_name,
                             bool is_full) {
  SPINDOWN_RETURN_IF_ERROR(CreatePrivateDirectory(directory_));
  SPINDOWN_ASSIGN_OR_RETURN(const std::vector<BackupFile> files, ListBackupFiles(directory_));
  const BackupFile last = files.empty() ? BackupFile() : files.back();
  is_complete_ =
      last.snapshot_name == snapshot_name && HasIntactChain(last, is_full ? 1 : kMaxChainLength);
  file_ = is_complete_ ? last : BackupFile{last.number + 1, snapshot_name};
  for (const ApiJson& snapshot : snapshots) {
    if (snapshot.at("name") == snapshot_name) {
      size_ = snapshot.at("size_bytes");
      if (snapshot.at("nbd_uri").is_string()) uri_ = snapshot.at("nbd_uri");
      break;
    }
    if (snapshot.at("name") == last.snapshot_name && snapshot.at("is_lost") == false && !is_full &&
        HasIntactChain(last, kMaxChainLength - 1)) {
      base_ = last;
    }
  }
  if (uri_.empty()) {
    return MakeError(ErrorCode::kUnavailable, "no gateway exports {}@{}", volume_name_,
                     snapshot_name);
  }
  if (is_complete_ || LoadProgress()) return {};
  SPINDOWN_RETURN_IF_ERROR(WritePrivateFile(GetProgressPath(), ""));
  // qemu-img keeps the mode of this file, on which no earlier qemu-nbd holds a lock.
  SPINDOWN_RETURN_IF_ERROR(WritePrivateFile(GetPartialPath(), ""));
  std::vector<std::string> arguments = {"create", "-q", "-f", "qcow2"};
  if (base_.number != 0) {
    arguments.insert(arguments.end(), {"-F", "qcow2", "-b", base_.FormatName()});
  }
  arguments.insert(arguments.end(), {GetPartialPath(), std::to_string(size_)});
  SPINDOWN_RETURN_IF_ERROR(RunQemuImg(arguments));
  return SaveProgress();
}

bool VolumeBackup::HasIntactChain(const BackupFile& file, size_t max_length) const {
  const auto check_chain = [&]() -> Result<bool> {
    SPINDOWN_ASSIGN_OR_RETURN(const auto chain, ListChain(directory_ / file.FormatName()));
    if (chain.size() > max_length) return false;
    for (const Qcow2File& member : chain) {
      SPINDOWN_RETURN_IF_ERROR(VerifyFileIfDue(member.path));
    }
    return true;
  };
  const Result<bool> is_intact = check_chain();
  if (!is_intact) {
    fmt::print(stderr, "starting a new chain for volume {}: {}\n", volume_name_,
               is_intact.error().message);
  }
  return is_intact.value_or(false);
}

bool VolumeBackup::LoadProgress() {
  std::istringstream progress(ReadFile(GetProgressPath()).value_or(""));
  std::string file_name;
  uint32_t base_number = 0;
  if (!(progress >> file_name >> base_number) || file_name != file_.FormatName() ||
      base_number != base_.number || !CheckQcow2Bounds(GetPartialPath()) ||
      !NbdImage::OpenQcow2File(GetPartialPath())) {
    return false;
  }
  for (ByteRange chunk; progress >> chunk.offset >> chunk.length;) copied_chunks_.insert(chunk);
  return true;
}

Result<> VolumeBackup::SaveProgress() const {
  std::string text = fmt::format("{} {}\n", file_.FormatName(), base_.number);
  for (const ByteRange chunk : copied_chunks_) {
    text += fmt::format("{} {}\n", chunk.offset, chunk.length);
  }
  return WritePrivateFile(GetProgressPath(), text);
}

Result<> VolumeBackup::AcquireTarget() {
  const std::scoped_lock lock(mutex_);
  if (!target_) {
    SPINDOWN_ASSIGN_OR_RETURN(target_, NbdImage::OpenQcow2File(GetPartialPath()));
  }
  ++target_user_count_;
  return {};
}

void VolumeBackup::ReleaseTarget() {
  const std::scoped_lock lock(mutex_);
  if (--target_user_count_ == 0) target_.reset();
}

Result<> VolumeBackup::CopyChunks(std::span<const ByteRange> chunks,
                                  const std::string& certificate_directory,
                                  std::atomic<uint64_t>& scanned_size) {
  SPINDOWN_ASSIGN_OR_RETURN(const NbdImage source,
                            NbdImage::OpenExport(uri_, certificate_directory, base_.snapshot_name));
  has_opened_export_ = true;
  SPINDOWN_RETURN_IF_ERROR(AcquireTarget());
  const absl::Cleanup releaser = [this] { ReleaseTarget(); };
  for (const ByteRange chunk : chunks) {
    SPINDOWN_ASSIGN_OR_RETURN(const std::vector<ByteRange> ranges, source.FindRanges(chunk));
    SPINDOWN_RETURN_IF_ERROR(source.CopyRangesTo(target_.value(), ranges));
    for (const ByteRange range : ranges) copied_size_ += range.length;
    scanned_size += chunk.length;
    if (ranges.empty()) continue;
    SPINDOWN_RETURN_IF_ERROR(target_.value().Flush());
    const std::scoped_lock lock(mutex_);
    copied_chunks_.insert(chunk);
    SPINDOWN_RETURN_IF_ERROR(SaveProgress());
  }
  return {};
}

Result<ApiJson> VolumeBackup::Finish() {
  const std::filesystem::path path = directory_ / file_.FormatName();
  if (!is_complete_) {
    SPINDOWN_RETURN_IF_ERROR(SaveChecksum(GetPartialPath(), path));
    SPINDOWN_RETURN_IF_ERROR(RenameFile(GetPartialPath(), path));
  }
  std::error_code ignored;
  std::filesystem::remove(GetProgressPath(), ignored);
  return ApiJson{{"volume", volume_name_},
                 {"file", path.string()},
                 {"is_incremental", is_complete_ ? ApiJson() : ApiJson(base_.number != 0)},
                 {"copied_bytes", copied_size()}};
}

}  // namespace spindown::backup
