#pragma once

#include <filesystem>
#include <optional>

#include "runtime/posix/file_descriptor.h"
#include "runtime/posix/io_ring.h"
#include "runtime/storage.h"

namespace spindown {

// Sparse files that only their owner can access, in a directory that one process uses at a time.
// It must outlive its files.
class PosixStorage final : public Storage {
 public:
  explicit PosixStorage(EventLoop& loop) : loop_(loop) {}

  // Creates `path` if it is missing, and locks it. Fails with kConflict if it is already locked.
  Result<> OpenDirectory(const std::filesystem::path& path);

  // Fails unless OpenDirectory has succeeded. Extends a file that is shorter than `size`.
  Result<std::unique_ptr<File>> OpenFile(const std::string& name, uint64_t size) override;

 private:
  EventLoop& loop_;
  std::filesystem::path directory_path_;
  FileDescriptor directory_;
  std::optional<IoRing> ring_;
};

}  // namespace spindown
