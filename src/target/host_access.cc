#include "target/host_access.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <fmt/ranges.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/wait.h>

#include <algorithm>

#include "base/files.h"
#include "base/result_macros.h"
#include "runtime/posix/detached_process.h"

namespace spindown::target {

Result<> RunProgram(std::vector<std::string> arguments) {
  const FileDescriptor output(memfd_create("output", MFD_CLOEXEC));
  if (!output.is_valid()) return MakeFileError("capture the output of", arguments.front());
  posix_spawn_file_actions_t actions{};
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, output.value(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output.value(), STDERR_FILENO);
  const std::vector<char*> pointers = MakeArgumentPointers(arguments);
  pid_t child = 0;
  const int error = posix_spawnp(&child, pointers[0], &actions, nullptr, pointers.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    errno = error;
    return MakeFileError("execute", arguments.front());
  }
  int status = 0;
  if (TEMP_FAILURE_RETRY(waitpid(child, &status, 0)) == child && status == 0) return {};
  return MakeError(ErrorCode::kIoError, "`{}` failed: {}", fmt::join(arguments, " "),
                   ReadAttribute(fmt::format("/proc/self/fd/{}", output.value())));
}

bool IsSystemdRunning() { return PathExists("/run/systemd/system"); }

Result<> LoadTargetModules(std::initializer_list<std::string_view> names) {
  for (const std::string_view name : names) {
    if (PathExists(Path("/sys/module") / name)) continue;
    SPINDOWN_RETURN_IF_ERROR(RunProgram({"modprobe", std::string(name)}));
  }
  // The module of a target has a directory there.
  constexpr const char* kMountPoint = "/sys/kernel/config";
  if (!ListDirectory(kMountPoint).empty()) return {};
  if (mount("configfs", kMountPoint, "configfs", 0, nullptr) == 0) return {};
  return MakeFileError("mount", kMountPoint);
}

bool PathExists(const Path& path) { return access(path.c_str(), F_OK) == 0; }

std::vector<Path> ListDirectory(const Path& path) {
  std::error_code error;
  std::vector<Path> paths;
  for (const auto& entry : std::filesystem::directory_iterator(path, error)) {
    paths.push_back(entry.path());
  }
  std::ranges::sort(paths);
  return paths;
}

Result<> MakeDirectory(const Path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (!error) return {};
  errno = error.value();
  return MakeFileError("create", path);
}

Result<> MakeLink(const Path& target, const Path& link) {
  if (PathExists(link) || symlink(target.c_str(), link.c_str()) == 0) return {};
  return MakeFileError("create", link);
}

Result<> RemovePath(const Path& path) {
  if (std::remove(path.c_str()) == 0 || errno == ENOENT) return {};
  return MakeFileError("remove", path);
}

Result<> RemovePaths(std::initializer_list<Path> paths) {
  for (const Path& path : paths) SPINDOWN_RETURN_IF_ERROR(RemovePath(path));
  return {};
}

std::string ReadAttribute(const Path& path) {
  return std::string(absl::StripAsciiWhitespace(ReadFile(path).value_or("")));
}

Result<> SetAttributes(const Path& directory,
                       std::initializer_list<std::pair<std::string_view, std::string>> attributes) {
  for (const auto& [name, value] : attributes) {
    const Path path = directory / name;
    if (ReadAttribute(path) == value) continue;
    const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
    if (!file.is_valid() || write(file.value(), value.data(), value.size()) < 0) {
      return MakeFileError("write", path);
    }
  }
  return {};
}

}  // namespace spindown::target
