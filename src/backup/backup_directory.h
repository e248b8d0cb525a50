#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/posix/file_descriptor.h"

// The files of `backup create`; see docs/design/formats/snapshots.md.

namespace spindown::backup {

// One qcow2 file of a volume's chain.
struct BackupFile {
  uint32_t number = 0;
  std::string snapshot_name;

  std::string FormatName() const { return fmt::format("{:06}-{}.qcow2", number, snapshot_name); }
  auto operator<=>(const BackupFile&) const = default;
};

// Returns the complete backups in `volume_directory`, oldest first. It need not exist.
Result<std::vector<BackupFile>> ListBackupFiles(const std::filesystem::path& volume_directory);

// Returns the paths of the complete backups of `volume_name`, oldest first, or only those with
// `number`. Fails with kNotFound if there is none.
Result<std::vector<std::filesystem::path>> FindBackupPaths(const std::filesystem::path& directory,
                                                           const std::string& volume_name,
                                                           std::optional<uint32_t> number);

struct LockedDirectory {
  FileDescriptor lock;
  // Starts the names of the snapshots that belong to this directory.
  std::string snapshot_prefix;
};

// Creates `directory` if necessary. Fails with kConflict while another backup uses it.
Result<LockedDirectory> LockDirectory(const std::filesystem::path& directory);

// Renames within one directory, durably.
Result<> RenameFile(const std::filesystem::path& source, const std::filesystem::path& target);

}  // namespace spindown::backup
