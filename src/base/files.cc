#include "base/files.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdlib>
#include <system_error>

#include "base/result_macros.h"

namespace spindown {
namespace {

Result<> SyncParentDirectory(const std::filesystem::path& path) {
  const std::filesystem::path directory = path.has_parent_path() ? path.parent_path() : ".";
  const int descriptor = open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return MakeFileError("open", directory);
  const absl::Cleanup closer = [descriptor] { close(descriptor); };
  if (fsync(descriptor) != 0) return MakeFileError("sync", directory);
  return {};
}

}  // namespace

std::unexpected<Error> MakeFileError(std::string_view action, const std::filesystem::path& path) {
  const int error_number = errno;
  ErrorCode code = ErrorCode::kIoError;
  if (error_number == ENOENT) code = ErrorCode::kNotFound;
  if (error_number == EACCES) code = ErrorCode::kPermissionDenied;
  return MakeError(code, "cannot {} {}: {}", action, path.string(),
                   std::generic_category().message(error_number));
}

Result<std::string> ReadFile(const std::filesystem::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return MakeFileError("open", path);
  const absl::Cleanup closer = [descriptor] { close(descriptor); };
  std::string contents;
  std::array<char, 16384> buffer;
  while (true) {
    const ssize_t size = read(descriptor, buffer.data(), buffer.size());
    if (size < 0) return MakeFileError("read", path);
    if (size == 0) return contents;
    contents.append(buffer.data(), size);
  }
}

Result<> WritePrivateFile(const std::filesystem::path& path, std::string_view contents) {
  std::string temporary_path = path.string() + ".XXXXXX";
  const int descriptor = mkostemp(temporary_path.data(), O_CLOEXEC);
  if (descriptor < 0) return MakeFileError("create", path);
  const absl::Cleanup closer = [descriptor] { close(descriptor); };
  absl::Cleanup remover = [&temporary_path] { unlink(temporary_path.c_str()); };
  // Root must not lock a user out of a file that it replaces in that user's own directory.
  struct stat file{};
  struct stat directory{};
  if (geteuid() == 0 && lstat(path.c_str(), &file) == 0 && file.st_uid != 0 &&
      stat((path.parent_path() / ".").c_str(), &directory) == 0 &&
      directory.st_uid == file.st_uid && fchown(descriptor, file.st_uid, file.st_gid) != 0) {
    return MakeFileError("keep the owner of", path);
  }
  while (!contents.empty()) {
    const ssize_t size = write(descriptor, contents.data(), contents.size());
    if (size < 0) return MakeFileError("write", path);
    contents.remove_prefix(size);
  }
  if (fsync(descriptor) != 0) return MakeFileError("sync", path);
  if (rename(temporary_path.c_str(), path.c_str()) != 0) return MakeFileError("replace", path);
  std::move(remover).Cancel();
  return SyncParentDirectory(path);
}

Result<> CreatePrivateDirectory(const std::filesystem::path& path) {
  std::error_code error;
  if (std::filesystem::is_directory(path, error)) return {};
  if (path.has_parent_path()) SPINDOWN_RETURN_IF_ERROR(CreatePrivateDirectory(path.parent_path()));
  if (mkdir(path.c_str(), S_IRWXU) == 0) return SyncParentDirectory(path);
  const auto failure = MakeFileError("create directory", path);
  // Another process can create the directory concurrently.
  if (std::filesystem::is_directory(path, error)) return {};
  return failure;
}

}  // namespace spindown
