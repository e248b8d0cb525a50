#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace spindown::backup {

// Runs qemu-img and returns its standard output, or passes that on to standard error with
// `shows_progress`. Fails with kNotFound if it is not installed, and with kIoError if it fails.
Result<std::string> RunQemuImg(const std::vector<std::string>& arguments,
                               bool shows_progress = false);

}  // namespace spindown::backup
