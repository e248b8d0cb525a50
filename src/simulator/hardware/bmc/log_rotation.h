#pragma once

#include <cstdint>
#include <filesystem>

#include "base/result.h"

namespace spindown {

// If `path` is larger than `max_size`, copies it over "<path>.1" and truncates it. Its writers need
// no notification, provided that they use O_APPEND. Output that arrives during the copy can be
// lost. A missing file is not an error. After a failure the file keeps its contents.
Result<> RotateLogFile(const std::filesystem::path& path, uint64_t max_size);

}  // namespace spindown
