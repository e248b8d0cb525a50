#pragma once

#include <optional>
#include <string>

#include "deployment/api_client.h"

namespace spindown::backup {

struct VerificationOptions {
  std::string volume_name;
  std::string directory;
  std::optional<uint32_t> number;  // Of the BackupFile. Unset: all.
};

// Applies the checks of a restore to each selected backup, and reads each file once. Returns the
// outcomes as "backups"; a damaged backup is no error. Prints its progress to standard error.
Result<ApiJson> VerifyBackups(const VerificationOptions& options);

}  // namespace spindown::backup
