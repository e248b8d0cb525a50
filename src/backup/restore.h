#pragma once

#include <optional>
#include <string>

#include "deployment/api_client.h"

namespace spindown::backup {

struct RestoreOptions {
  std::string volume_name;
  std::string directory;
  std::optional<std::string> new_name;
  std::optional<uint32_t> number;  // Of the BackupFile. Unset: the newest.
  std::string certificate_directory;
  std::string client_name;
};

// Creates a volume with the contents of a backup, and returns its description. It never writes to
// an existing volume, and deletes the new one if the copy fails and nobody else uses it.
Result<ApiJson> RestoreBackup(ApiClient& api, const RestoreOptions& options);

}  // namespace spindown::backup
