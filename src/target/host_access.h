#pragma once

// Blocking access to the host's programs, configfs and sysfs. Each change is idempotent, so that an
// interrupted command can be repeated.

#include <filesystem>
#include <initializer_list>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/result.h"

namespace spindown::target {

using Path = std::filesystem::path;

// Fails with kIoError and the program's output unless its exit code is 0.
Result<> RunProgram(std::vector<std::string> arguments);
bool IsSystemdRunning();
// Loads the missing modules, and mounts configfs.
Result<> LoadTargetModules(std::initializer_list<std::string_view> names);

bool PathExists(const Path& path);
// Sorted. Empty for a missing directory.
std::vector<Path> ListDirectory(const Path& path);
// Also creates the missing parents.
Result<> MakeDirectory(const Path& path);
Result<> MakeLink(const Path& target, const Path& link);
// Removes a file, a link or a directory that has no children other than those of the kernel.
Result<> RemovePath(const Path& path);
Result<> RemovePaths(std::initializer_list<Path> paths);

// Without surrounding white space. Empty if the attribute is missing or unreadable.
std::string ReadAttribute(const Path& path);
// Writes, in order, those that differ: the kernel refuses many writes while a target is in use. An
// error omits the value, which can be a secret.
Result<> SetAttributes(const Path& directory,
                       std::initializer_list<std::pair<std::string_view, std::string>> attributes);

}  // namespace spindown::target
