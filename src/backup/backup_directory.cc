#include "backup/backup_directory.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <random>

#include "base/files.h"
#include "base/result_macros.h"

namespace spindown::backup {

Result<std::vector<BackupFile>> ListBackupFiles(const std::filesystem::path& volume_directory) {
  std::vector<BackupFile> files;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(volume_directory, error)) {
    const std::string stem = entry.path().stem();
    const size_t dash_index = stem.find('-');
    BackupFile file{.snapshot_name = stem.substr(dash_index + 1)};
    if (absl::SimpleAtoi(stem.substr(0, dash_index), &file.number) &&
        file.FormatName() == entry.path().filename()) {
      files.push_back(std::move(file));
    }
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return MakeError(ErrorCode::kIoError, "cannot list {}: {}", volume_directory.string(),
                     error.message());
  }
  std::ranges::sort(files);
  return files;
}

Result<std::vector<std::filesystem::path>> FindBackupPaths(const std::filesystem::path& directory,
                                                           const std::string& volume_name,
                                                           std::optional<uint32_t> number) {
  const auto volume_directory = std::filesystem::absolute(directory / volume_name);
  SPINDOWN_ASSIGN_OR_RETURN(const std::vector<BackupFile> files, ListBackupFiles(volume_directory));
  std::vector<std::filesystem::path> paths;
  for (const BackupFile& file : files) {
    if (file.number == number.value_or(file.number)) {
      paths.push_back(volume_directory / file.FormatName());
    }
  }
  if (!paths.empty()) return paths;
  return MakeError(ErrorCode::kNotFound, "{} has no complete backup{}", volume_directory.string(),
                   number ? fmt::format(" with --number {}", *number) : "");
}

Result<LockedDirectory> LockDirectory(const std::filesystem::path& directory) {
  SPINDOWN_RETURN_IF_ERROR(CreatePrivateDirectory(directory));
  FileDescriptor lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (flock(lock.value(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return MakeFileError("lock", directory);
    return MakeError(ErrorCode::kConflict, "another backup is writing to {}", directory.string());
  }
  const std::filesystem::path path = directory / ".snapshot-prefix";
  if (HasError(ReadFile(path), ErrorCode::kNotFound)) {
    SPINDOWN_RETURN_IF_ERROR(
        WritePrivateFile(path, fmt::format("backup-{:08x}-", std::random_device()())));
  }
  SPINDOWN_ASSIGN_OR_RETURN(std::string prefix, ReadFile(path));
  // The backup deletes old snapshots by this prefix.
  if (!prefix.starts_with("backup-") ||
      prefix.size() != std::string_view("backup-01234567-").size()) {
    return MakeError(ErrorCode::kCorrupt, "{} is damaged; delete it", path.string());
  }
  return LockedDirectory{std::move(lock), std::move(prefix)};
}

Result<> RenameFile(const std::filesystem::path& source, const std::filesystem::path& target) {
  const FileDescriptor directory(
      open(target.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (rename(source.c_str(), target.c_str()) == 0 && fsync(directory.value()) == 0) return {};
  return MakeFileError("rename", source);
}

}  // namespace spindown::backup
