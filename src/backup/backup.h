#pragma once

#include <string>
#include <vector>

#include "backup/copy_plan.h"
#include "deployment/api_client.h"

namespace spindown::backup {

struct BackupOptions {
  std::vector<std::string> volume_names;
  std::string directory;
  std::string certificate_directory;
  uint32_t job_count = kDefaultJobCount;
  bool is_full = false;
};

// Snapshots the volumes, adds a file to the chain of each, and deletes the earlier snapshots of
// this directory. After a failure, a call for the same volumes resumes, unless a volume is
// missing, its snapshot or export was refused, or its data is unreadable: the other volumes then
// get their files. Prints its progress to standard error, and returns the new files as "backups".
Result<ApiJson> CreateBackup(ApiClient& api, const BackupOptions& options);

}  // namespace spindown::backup
