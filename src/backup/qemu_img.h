#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace spindown::backup {

// Fails with kNotFound if qemu-img is not installed, and with kIoError if it fails.
Result<> RunQemuImg(const std::vector<std::string>& arguments);

}  // namespace spindown::backup
