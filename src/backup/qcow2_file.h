#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"

namespace spindown::backup {

struct Qcow2File {
  std::filesystem::path path;
  uint64_t virtual_size = 0;
  std::string backing_file_name;  // Empty for a full backup.
};

// Reads the header. Fails with kCorrupt if `path` is no qcow2 file.
Result<Qcow2File> DescribeQcow2File(const std::filesystem::path& path);

// Fails with kCorrupt if a table or a data cluster extends beyond the end of the file. QEMU reads
// such bytes as zeros, and `qemu-img check` tolerates the loss of less than one cluster.
Result<> CheckQcow2Bounds(const std::filesystem::path& path);

}  // namespace spindown::backup
