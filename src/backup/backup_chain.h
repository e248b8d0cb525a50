#pragma once

#include <filesystem>
#include <vector>

#include "backup/qcow2_file.h"

// The integrity of a backup file and its backing files; see docs/design/formats/snapshots.md.

namespace spindown::backup {

// QEMU opens every file of a chain, and its recursion crashes from about 1,100 files.
inline constexpr size_t kMaxChainLength = 500;

// Returns `path` and its backing files, newest first.
Result<std::vector<Qcow2File>> ListChain(const std::filesystem::path& path);

// Saves the checksum of the file at `partial_path`, which will be renamed to `path`.
Result<> SaveChecksum(const std::filesystem::path& partial_path, const std::filesystem::path& path);

bool HasChecksum(const std::filesystem::path& path);

// Fails with kCorrupt if the file differs from its checksum, or has none and is truncated. Records
// the outcome for VerifyFileIfDue, if this user owns the checksum and may write it.
Result<> VerifyFile(const std::filesystem::path& path);

// Like VerifyFile, but reads no data if a verification of the last 30 days has passed, and the size
// and the modification time are unchanged since.
Result<> VerifyFileIfDue(const std::filesystem::path& path);

}  // namespace spindown::backup
