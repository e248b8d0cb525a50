#include "backup/verification.h"

#include <map>

#include "backup/backup_chain.h"
#include "backup/backup_directory.h"
#include "base/result_macros.h"

namespace spindown::backup {
namespace {

class ChainVerifier {
 public:
  // Returns whether every file of the chain has a checksum.
  Result<bool> VerifyChain(const std::filesystem::path& path) {
    SPINDOWN_ASSIGN_OR_RETURN(const std::vector<Qcow2File> chain, ListChain(path));
    bool has_checksums = true;
    for (const Qcow2File& file : chain) {
      const auto [entry, is_new] = outcomes_.try_emplace(file.path);
      if (is_new) {
        fmt::print(stderr, "verifying {}\n", file.path.string());
        entry->second = {VerifyFile(file.path), HasChecksum(file.path)};
      }
      SPINDOWN_RETURN_IF_ERROR(entry->second.result);
      has_checksums &= entry->second.has_checksum;
    }
    return has_checksums;
  }

 private:
  struct FileOutcome {
    Result<> result;
    bool has_checksum = false;
  };

  std::map<std::filesystem::path, FileOutcome> outcomes_;
};

}  // namespace

Result<ApiJson> VerifyBackups(const VerificationOptions& options) {
  SPINDOWN_ASSIGN_OR_RETURN(
      const auto paths, FindBackupPaths(options.directory, options.volume_name, options.number));
  ChainVerifier verifier;
  ApiJson backups = ApiJson::array();
  for (const std::filesystem::path& path : paths) {
    const Result<bool> has_checksums = verifier.VerifyChain(path);
    ApiJson backup = {{"file", path.string()}, {"state", "intact"}, {"cause", ""}};
    if (!has_checksums) {
      backup.update({{"state", "damaged"}, {"cause", has_checksums.error().message}});
    } else if (!*has_checksums) {
      backup.update({{"state", "unverified"}, {"cause", "a file of its chain has no checksum"}});
    }
    backups.push_back(std::move(backup));
  }
  return ApiJson{{"backups", std::move(backups)}};
}

}  // namespace spindown::backup
