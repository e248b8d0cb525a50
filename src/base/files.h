#pragma once

// Blocking access to small files, such as settings and credentials. Errors name the path, and have
// the code kNotFound, kPermissionDenied or kIoError.

#include <filesystem>
#include <string>
#include <string_view>

#include "base/result.h"

namespace spindown {

Result<std::string> ReadFile(const std::filesystem::path& path);

// Atomically and durably replaces `path` with a file that only its owner can access.
Result<> WritePrivateFile(const std::filesystem::path& path, std::string_view contents);

// Creates `path` and its missing parents with mode 0700. An existing directory is unchanged.
Result<> CreatePrivateDirectory(const std::filesystem::path& path);

// Returns "cannot <action> <path>: <cause>" for the current value of errno.
std::unexpected<Error> MakeFileError(std::string_view action, const std::filesystem::path& path);

}  // namespace spindown
