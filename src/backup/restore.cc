#include "backup/restore.h"

#include <algorithm>
#include <boost/icl/interval_set.hpp>
#include <thread>

#include "backup/backup_chain.h"
#include "backup/backup_directory.h"
#include "backup/copy_plan.h"
#include "backup/nbd_image.h"
#include "base/result_macros.h"
#include "base/text.h"
#include "deployment/api_requests.h"
#include "deployment/volume_connections.h"

namespace spindown::backup {
namespace {

class Restore {
 public:
  Restore(ApiClient& api, const RestoreOptions& options, const ApiJson& volume)
      : api_(api), options_(options), name_(volume.at("name")), id_(volume.at("id")) {}

  Result<> FillVolume(std::span<const Qcow2File> chain) {
    SPINDOWN_ASSIGN_OR_RETURN(const NbdImage target, OpenVolume());
    uint64_t size = chain.front().virtual_size;
    for (const Qcow2File& file : chain) {
      size = std::min(size, file.virtual_size);
      SPINDOWN_RETURN_IF_ERROR(CopyLayer(file.path, size, target));
    }
    return target.Flush();
  }

  // Outlasts an outage of the controllers, because only this process knows that the copy has ended.
  Result<ApiJson> MarkComplete() {
    for (;; std::this_thread::sleep_for(5s)) {
      Result<ApiJson> volume = GetVolume();
      if (volume) volume = api_.Call({"PATCH", GetVolumeTarget(name_), {{"is_restoring", false}}});
      if (!IsTransportError(volume) && !HasError(volume, ErrorCode::kNotLeader)) return volume;
      fmt::print(stderr, "all data is copied; waiting to mark volume {} as complete: {}\n", name_,
                 volume.error().message);
    }
  }

  Result<> DeleteVolume() {
    SPINDOWN_ASSIGN_OR_RETURN(const ApiJson volume, GetVolume());
    // A gateway that has died still lists the connection of this restore.
    const ApiJson& connections = volume.at("connections");
    const bool is_forced = volume.at("snapshot_count") == 0 && connections.size() == 1 &&
                           connections.front().at("client_address") == client_address_;
    ApiRequest request = MakeVolumeDeletionRequest(name_, is_forced);
    request.target += fmt::format("{}id={}", is_forced ? '&' : '?', id_);
    SPINDOWN_RETURN_IF_ERROR(api_.Call(request));
    return {};
  }

 private:
  using OffsetSet = boost::icl::interval_set<uint64_t>;

  Result<ApiJson> GetVolume() {
    SPINDOWN_ASSIGN_OR_RETURN(ApiJson volume, GetVolumeWithConnections(api_, name_));
    if (volume.at("id") == id_) return volume;
    return MakeError(ErrorCode::kNotFound, "volume {} was deleted during the restore", name_);
  }

  Result<NbdImage> OpenVolume() {
    SPINDOWN_ASSIGN_OR_RETURN(const ApiJson volume, GetVolume());
    if (volume.at("unique_nbd_uri").is_null()) {
      return MakeError(ErrorCode::kUnavailable, "no gateway exports {}", name_);
    }
    const std::string uri = volume.at("unique_nbd_uri");
    if (uri.starts_with("nbds:")) {
      if (options_.certificate_directory.empty() || options_.client_name.empty()) {
        return MakeError(ErrorCode::kInvalidArgument, "{} requires --tls-certificates and --grant",
                         uri);
      }
      SPINDOWN_RETURN_IF_ERROR(api_.Call(MakeGrantRequest(name_, options_.client_name)));
    }
    SPINDOWN_ASSIGN_OR_RETURN(NbdImage image,
                              NbdImage::OpenExport(uri, options_.certificate_directory));
    SPINDOWN_ASSIGN_OR_RETURN(const ApiJson connection, FindNewConnection(api_, volume, uri));
    client_address_ = connection.at("client_address");
    return image;
  }

  // Copies the ranges below `size` that the file defines, and no newer file does.
  Result<> CopyLayer(const std::filesystem::path& path, uint64_t size, const NbdImage& target) {
    SPINDOWN_ASSIGN_OR_RETURN(const NbdImage source, NbdImage::OpenQcow2Layer(path));
    const uint64_t chunk_size = std::min(AlignUp(DivideRoundingUp(size, 100), kMaxReadSize), kGiB);
    for (uint64_t offset = 0; offset < size; offset += chunk_size) {
      const ByteRange chunk{offset, std::min(chunk_size, size - offset)};
      SPINDOWN_ASSIGN_OR_RETURN(const auto ranges, source.FindRanges(chunk));
      if (ranges.empty()) continue;
      SPINDOWN_RETURN_IF_ERROR(
          source.CopyRangesTo(target, ClaimRanges(ranges), /*is_target_zero=*/true));
      if (100 * chunk.end() / size == 100 * offset / size) continue;
      fmt::print(stderr, "{}: {}%\r", path.filename().string(), 100 * chunk.end() / size);
    }
    fmt::print(stderr, "{}: 100%\n", path.filename().string());
    return {};
  }

  // Adds `ranges` to restored_offsets_, and returns the parts that it lacked.
  std::vector<ByteRange> ClaimRanges(std::span<const ByteRange> ranges) {
    std::vector<ByteRange> parts;
    for (const ByteRange range : ranges) {
      const auto interval = OffsetSet::interval_type::right_open(range.offset, range.end());
      const OffsetSet missing = OffsetSet(interval) - (restored_offsets_ & interval);
      for (const auto& part : missing) parts.push_back(MakeRange(part.lower(), part.upper()));
      restored_offsets_ += interval;
    }
    return parts;
  }

  ApiClient& api_;
  const RestoreOptions& options_;
  std::string name_;
  VolumeId id_;
  std::string client_address_;  // Of the connection to the volume.
  OffsetSet restored_offsets_;
};

}  // namespace

Result<ApiJson> RestoreBackup(ApiClient& api, const RestoreOptions& options) {
  SPINDOWN_ASSIGN_OR_RETURN(
      const auto paths, FindBackupPaths(options.directory, options.volume_name, options.number));
  const std::filesystem::path& path = paths.back();
  SPINDOWN_ASSIGN_OR_RETURN(const std::vector<Qcow2File> chain, ListChain(path));
  const std::string name = options.new_name.value_or(options.volume_name);
  // The verification can take hours.
  const Result<ApiJson> existing = api.Call({.target = GetVolumeTarget(name)});
  if (existing) return MakeError(ErrorCode::kAlreadyExists, "volume {} already exists", name);
  if (!HasError(existing, ErrorCode::kNotFound)) return ForwardError(existing);
  fmt::print(stderr, "verifying {} and {} backing file(s)\n", path.string(), chain.size() - 1);
  for (const Qcow2File& file : chain) SPINDOWN_RETURN_IF_ERROR(VerifyFile(file.path));

  ApiRequest creation = MakeVolumeCreationRequest(name, chain.front().virtual_size, {});
  creation.body["is_restoring"] = true;
  SPINDOWN_ASSIGN_OR_RETURN(const ApiJson volume, api.Call(creation));
  Restore restore(api, options, volume);
  const Result<> filled = restore.FillVolume(chain);
  if (filled) return restore.MarkComplete();
  const Result<> deleted = restore.DeleteVolume();
  std::string outcome = "was deleted";
  if (HasError(deleted, ErrorCode::kNotFound)) {
    outcome = "no longer exists";
  } else if (!deleted) {
    outcome = "must be deleted: " + deleted.error().message;
  }
  return MakeError(filled.error().code, "{}; the incomplete volume {} {}", filled.error().message,
                   name, outcome);
}

}  // namespace spindown::backup
