#include "deployment/etcd_database_link.h"

#include <unistd.h>

#include "base/files.h"
#include "base/result_macros.h"
#include "deployment/etcd_database.h"

namespace spindown {

namespace fs = std::filesystem;

fs::path GetEtcdDatabaseLinkPath(const fs::path& data_directory) {
  return GetEtcdDatabasePath(data_directory).replace_filename("unverified");
}

Result<> LinkEtcdDatabase(const fs::path& data_directory) {
  const fs::path path = GetEtcdDatabaseLinkPath(data_directory);
  if (link(GetEtcdDatabasePath(data_directory).c_str(), path.c_str()) == 0) return {};
  if (errno == EEXIST) return {};
  if (errno != ENOENT) return MakeFileError("create", path);
  SPINDOWN_RETURN_IF_ERROR(CreatePrivateDirectory(path.parent_path()));
  return WritePrivateFile(path, "");
}

bool IsEtcdDatabaseLinked(const fs::path& data_directory) {
  std::error_code error;
  return fs::equivalent(GetEtcdDatabasePath(data_directory),
                        GetEtcdDatabaseLinkPath(data_directory), error);
}

}  // namespace spindown
