#include "backup/restore.h"

#include <absl/strings/str_replace.h>

#include <algorithm>

#include "backup/backup_directory.h"
#include "backup/qemu_img.h"
#include "base/result_macros.h"
#include "deployment/api_requests.h"
#include "runtime/posix/address.h"

namespace spindown::backup {
namespace {

Result<std::filesystem::path> FindBackupPath(const RestoreOptions& options) {
  const auto directory =
      std::filesystem::absolute(std::filesystem::path(options.directory) / options.volume_name);
  SPINDOWN_ASSIGN_OR_RETURN(std::vector<BackupFile> files, ListBackupFiles(directory));
  std::erase_if(files, [&](const BackupFile& file) {
    return file.number != options.number.value_or(file.number);
  });
  if (!files.empty()) return directory / files.back().FormatName();
  return MakeError(ErrorCode::kNotFound, "{} has no complete backup{}", directory.string(),
                   options.number ? fmt::format(" with --number {}", *options.number) : "");
}

Result<> FillVolume(ApiClient& api, const RestoreOptions& options,
                    const std::filesystem::path& path, const ApiJson& volume) {
  const std::string name = volume.at("name");
  if (volume.at("nbd_uri").is_null()) {
    return MakeError(ErrorCode::kUnavailable, "no gateway exports {}", name);
  }
  const std::string uri = volume.at("nbd_uri");
  const size_t address_index = uri.find("//") + 2;
  SPINDOWN_ASSIGN_OR_RETURN(
      const auto address, ParseHostPort(uri.substr(address_index, uri.rfind('/') - address_index)));
  std::string target =
      fmt::format("driver=nbd,host={},port={},export={}", address.host, address.port, name);
  std::vector<std::string> arguments = {"convert", "-p", "-n",    "--target-is-zero",
                                        "-W",      "-f", "qcow2", "--target-image-opts"};
  if (uri.starts_with("nbds:")) {
    if (options.certificate_directory.empty() || options.client_name.empty()) {
      return MakeError(ErrorCode::kInvalidArgument, "{} requires --tls-certificates and --grant",
                       uri);
    }
    SPINDOWN_RETURN_IF_ERROR(api.Call(MakeGrantRequest(name, options.client_name)));
    const std::string directory = absl::StrReplaceAll(options.certificate_directory, {{",", ",,"}});
    arguments.insert(arguments.end(),
                     {"--object", "tls-creds-x509,id=tls,endpoint=client,dir=" + directory});
    target += ",tls-creds=tls";
  }
  arguments.insert(arguments.end(), {path, target});
  SPINDOWN_RETURN_IF_ERROR(RunQemuImg(arguments, /*shows_progress=*/true));
  return {};
}

}  // namespace

Result<ApiJson> RestoreBackup(ApiClient& api, const RestoreOptions& options) {
  SPINDOWN_ASSIGN_OR_RETURN(const std::filesystem::path path, FindBackupPath(options));
  SPINDOWN_ASSIGN_OR_RETURN(
      const std::string output,
      RunQemuImg({"info", "--backing-chain", "--output=json", "-f", "qcow2", path}));
  const ApiJson chain = ApiJson::parse(output, nullptr, /*allow_exceptions=*/false);
  if (!chain.is_array() || chain.empty()) {
    return MakeError(ErrorCode::kCorrupt, "qemu-img did not describe {}", path.string());
  }
  const std::string name = options.new_name.value_or(options.volume_name);
  SPINDOWN_ASSIGN_OR_RETURN(
      ApiJson volume,
      api.Call(MakeVolumeCreationRequest(name, chain[0].value("virtual-size", uint64_t{0}), {})));
  const Result<> filled = FillVolume(api, options, path, volume);
  if (filled) return volume;
  const bool is_deleted = api.Call(MakeVolumeDeletionRequest(name, /*is_forced=*/true)).has_value();
  return MakeError(filled.error().code, "{}; the incomplete volume {} {}", filled.error().message,
                   name, is_deleted ? "was deleted" : "must be deleted");
}

}  // namespace spindown::backup
