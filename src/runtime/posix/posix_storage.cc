#include "runtime/posix/posix_storage.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/files.h"
#include "base/result_macros.h"
#include "runtime/posix/posix_file.h"

namespace spindown {

Result<> PosixStorage::OpenDirectory(const std::filesystem::path& path) {
  directory_path_ = path;
  SPINDOWN_RETURN_IF_ERROR(CreatePrivateDirectory(path));
  directory_ = FileDescriptor(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory_.is_valid()) return MakeFileError("open", path);
  if (flock(directory_.value(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return MakeFileError("lock", path);
    return MakeError(ErrorCode::kConflict, "another process uses the data directory {}",
                     path.native());
  }
  ring_.emplace(loop_);
  return {};
}

Result<std::unique_ptr<File>> PosixStorage::OpenFile(const std::string& name, uint64_t size) {
  if (!ring_) {
    return MakeError(ErrorCode::kInvalidArgument, "cannot open {}: no data directory", name);
  }
  std::string path = directory_path_ / name;
  FileDescriptor file(
      openat(directory_.value(), name.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  struct stat status{};
  if (!file.is_valid() || fstat(file.value(), &status) != 0) return MakeFileError("open", path);
  if (std::cmp_less(status.st_size, size) && ftruncate(file.value(), size) != 0) {
    return MakeFileError("extend", path);
  }
  // An existing file needs the sync too: a killed process leaves its unsynced writes in the page
  // cache, and recovery would take them for durable.
  if (fsync(file.value()) != 0 || fsync(directory_.value()) != 0) {
    return MakeFileError("sync", path);
  }
  // Linux marks the pages of a failed writeback as clean, so no later sync stores them.
  posix_fadvise(file.value(), 0, 0, POSIX_FADV_DONTNEED);
  // Kernel read-ahead would fill the page cache with the zeros of holes.
  posix_fadvise(file.value(), 0, 0, POSIX_FADV_RANDOM);
  return CreatePosixFile(*ring_, std::move(file), std::move(path));
}

}  // namespace spindown
