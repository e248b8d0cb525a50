#include "backup/backup.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <deque>
#include <future>
#include <latch>
#include <set>

#include "backup/volume_backup.h"
#include "base/files.h"
#include "base/result_macros.h"
#include "base/text.h"
#include "deployment/api_requests.h"
#include "metadata/snapshot_records.h"

namespace spindown::backup {
namespace {

constexpr Duration kProgressInterval = 5s;

// Each refusal of a cut that is due to one volume names it after the first "volume ". A later
// occurrence can precede a volume ID or any other word. Returns an empty name if there is none.
std::string_view ParseRefusedVolumeName(std::string_view message) {
  constexpr std::string_view kPrefix = "volume ";
  const size_t position = message.find(kPrefix);
  if (position == std::string_view::npos) return {};
  message.remove_prefix(position + kPrefix.size());
  return message.substr(0, message.find_first_of(" :"));
}

class Backup {
 public:
  Backup(ApiClient& api, const BackupOptions& options, std::string snapshot_prefix)
      : api_(api), options_(options), snapshot_prefix_(std::move(snapshot_prefix)) {}

  Result<ApiJson> Run() {
    SPINDOWN_RETURN_IF_ERROR(OmitVolumes("is_restoring", true, "its restore is incomplete"));
    SPINDOWN_ASSIGN_OR_RETURN(const bool is_resumed, FindUnfinishedBackup());
    if (!is_resumed) SPINDOWN_RETURN_IF_ERROR(CreateSnapshots());
    fmt::print(stderr, "{} the copy of snapshot {}\n", is_resumed ? "resuming" : "starting",
               snapshot_name_);
    for (size_t index = 0; index < volumes_.size(); ++index) {
      SPINDOWN_RETURN_IF_ERROR(PlanVolume(index));
    }
    SPINDOWN_RETURN_IF_ERROR(RunJobs());
    ApiJson files = ApiJson::array();
    for (VolumeBackup& volume : volumes_) {
      if (volume_errors_.contains(volume.volume_name())) continue;
      SPINDOWN_ASSIGN_OR_RETURN(files.emplace_back(), volume.Finish());
    }
    SPINDOWN_RETURN_IF_ERROR(WritePrivateFile(unfinished_path_, ""));
    SPINDOWN_RETURN_IF_ERROR(DeleteUnusedSnapshots());
    if (volume_errors_.empty()) return ApiJson{{"backups", std::move(files)}};
    std::string causes;
    for (const auto& [name, message] : volume_errors_) {
      causes += fmt::format("volume {} {}; ", name, message);
    }
    return MakeError(ErrorCode::kIoError, "{}{} other volume(s) got one", causes, files.size());
  }

 private:
  // Omits the volumes that do not exist, and those whose `field` in the API has `value`.
  Result<> OmitVolumes(const std::string& field, const ApiJson& value, std::string_view reason) {
    SPINDOWN_ASSIGN_OR_RETURN(const ApiJson response, api_.Call({.target = "/v1/volumes"}));
    std::set<std::string> missing_names(options_.volume_names.begin(), options_.volume_names.end());
    for (const ApiJson& volume : response.at("volumes")) {
      const std::string name = volume.at("name");
      if (missing_names.erase(name) > 0 && volume.value(field, ApiJson()) == value) {
        volume_errors_.emplace(name, fmt::format("got no backup, because {}", reason));
      }
    }
    for (const std::string& name : missing_names) {
      volume_errors_.emplace(name, "got no backup, because it does not exist");
    }
    SelectVolumes();
    return {};
  }

  void SelectVolumes() {
    volumes_.clear();
    for (const std::string& name : options_.volume_names) {
      if (!volume_errors_.contains(name)) volumes_.emplace_back(directory_, name);
    }
  }

  Result<ApiJson> GetList(const std::string& volume_name, const std::string& name) {
    SPINDOWN_ASSIGN_OR_RETURN(const ApiJson response,
                              api_.Call({.target = GetVolumeTarget(volume_name) + "/" + name}));
    return response.at(name);
  }

  Result<bool> HasUsableSnapshot(const std::string& volume_name) {
    SPINDOWN_ASSIGN_OR_RETURN(const ApiJson snapshots, GetList(volume_name, "snapshots"));
    return std::ranges::any_of(snapshots, [&](const ApiJson& snapshot) {
      return snapshot.at("name") == snapshot_name_ && snapshot.at("is_lost") == false;
    });
  }

  std::string FormatUnfinishedBackup() const {
    return fmt::format("{} {}", snapshot_name_, fmt::join(options_.volume_names, " "));
  }

  Result<bool> FindUnfinishedBackup() {
    const std::string text = ReadFile(unfinished_path_).value_or("");
    snapshot_name_ = text.substr(0, text.find(' '));
    if (text != FormatUnfinishedBackup()) return false;
    for (const VolumeBackup& volume : volumes_) {
      SPINDOWN_ASSIGN_OR_RETURN(const bool exists, HasUsableSnapshot(volume.volume_name()));
      if (!exists) return false;
    }
    return true;
  }

  Result<> CreateSnapshots() {
    SPINDOWN_RETURN_IF_ERROR(DeleteUnusedSnapshots());
    const auto now = std::chrono::system_clock::now();
    snapshot_name_ = fmt::format("{}{:%Y%m%d-%H%M%S}-{:03}", snapshot_prefix_,
                                 fmt::gmtime(std::chrono::system_clock::to_time_t(now)),
                                 now.time_since_epoch() % 1s / 1ms);
    std::vector<std::string> names;
    // An omitted volume keeps its position, so that the others stay in their cuts.
    for (size_t count = 0; const std::string& name : options_.volume_names) {
      names.push_back(name);
      ++count;
      const bool is_cut_end =
          count % kMaxCutVolumeCount == 0 || count == options_.volume_names.size();
      if (is_cut_end) SPINDOWN_RETURN_IF_ERROR(CutVolumes(std::exchange(names, {})));
    }
    return WritePrivateFile(unfinished_path_, FormatUnfinishedBackup());
  }

  // Repeats a refused cut without the volume that has caused the refusal.
  Result<> CutVolumes(std::vector<std::string> volume_names) {
    for (bool is_retry = false;; is_retry = true) {
      std::erase_if(volume_names, [&](const auto& name) { return volume_errors_.contains(name); });
      if (volume_names.empty()) return {};
      if (is_retry) {
        // The cut exists if only the confirmation of a manager was missing.
        SPINDOWN_ASSIGN_OR_RETURN(const bool exists, HasUsableSnapshot(volume_names.front()));
        if (exists) return {};
      }
      std::vector<std::string> names = volume_names;
      for (std::string& name : names) name = SnapshotName{name, snapshot_name_}.Format();
      const Result<ApiJson> created = api_.Call(MakeSnapshotCreationRequest(names));
      if (created) return {};
      const std::string& message = created.error().message;
      const auto refused = std::ranges::find(volume_names, ParseRefusedVolumeName(message));
      if (refused == volume_names.end()) return ForwardError(created);
      volume_errors_[*refused] = fmt::format("got no backup ({})", message);
      SelectVolumes();
      // The controller has waited for a manager, and would wait again for each other such volume.
      if (message.contains("no serving manager")) {
        SPINDOWN_RETURN_IF_ERROR(OmitVolumes("state", "recovering", "it has no serving manager"));
      }
    }
  }

  Result<> PlanVolume(size_t index) {
    VolumeBackup& volume = volumes_[index];
    SPINDOWN_ASSIGN_OR_RETURN(const ApiJson snapshots, GetList(volume.volume_name(), "snapshots"));
    SPINDOWN_RETURN_IF_ERROR(volume.Begin(snapshots, snapshot_name_, options_.is_full));
    SPINDOWN_ASSIGN_OR_RETURN(const ApiJson runs, GetList(volume.volume_name(), "runs"));
    for (const ApiJson& run : runs) {
      const ByteRange range{run.at("offset_bytes"), run.at("size_bytes")};
      if (range.offset >= volume.size()) break;
      const ApiJson& disk = run.at("disks").at(0);
      SPINDOWN_ASSIGN_OR_RETURN(const NodeId node,
                                ParseNodeName(disk.at("node").get<std::string>()));
      AddRunToPlan(plan_, index, IntersectRanges(range, {0, volume.size()}),
                   {node, disk.at("index")});
    }
    return {};
  }

  Result<> RunJobs() {
    uint64_t total_size = 0;
    for (auto& [disk, chunks] : plan_) {
      std::erase_if(
          chunks, [&](Chunk chunk) { return volumes_[chunk.volume_index].HasChunk(chunk.range); });
      for (const Chunk chunk : chunks) total_size += chunk.range.length;
    }
    const auto job_count = std::min<ptrdiff_t>(options_.job_count, std::ssize(plan_));
    // The jobs share qemu-nbd processes, each of which ends with the thread that started it.
    std::latch finished(job_count);
    std::vector<std::future<Result<>>> jobs(job_count);
    for (auto& job : jobs) {
      job = std::async(std::launch::async, [&] {
        Result<> result = CopyDisks();
        finished.arrive_and_wait();
        return result;
      });
    }
    Result<> status;
    for (auto& job : jobs) {
      while (job.wait_for(kProgressInterval) == std::future_status::timeout) {
        PrintProgress(total_size);
      }
      if (Result<> result = job.get(); status) status = std::move(result);
    }
    PrintProgress(total_size);
    return status;
  }

  Result<> CopyDisks() {
    for (std::unique_lock lock(plan_mutex_); !plan_.empty(); lock.lock()) {
      const auto disk = plan_.extract(plan_.begin());
      lock.unlock();
      std::map<size_t, std::vector<ByteRange>> chunks_by_volume;
      for (const Chunk chunk : disk.mapped()) {
        chunks_by_volume[chunk.volume_index].push_back(chunk.range);
      }
      for (const auto& [index, chunks] : chunks_by_volume) {
        VolumeBackup& volume = volumes_[index];
        Result<> copied = volume.CopyChunks(chunks, options_.certificate_directory, scanned_size_);
        if (copied) continue;
        // A gateway without etcd refuses exports too, so a copy that has begun stays resumable.
        const bool is_refused =
            HasError(copied, ErrorCode::kNotFound) && !volume.has_opened_export();
        if (!is_refused && !HasError(copied, ErrorCode::kCorrupt)) return copied;
        const std::scoped_lock error_lock(plan_mutex_);
        volume_errors_.emplace(
            volume.volume_name(),
            fmt::format("{} and got no backup ({})",
                        is_refused ? "was refused by the gateway" : "has unreadable data",
                        copied.error().message));
      }
    }
    return {};
  }

  void PrintProgress(uint64_t total_size) const {
    uint64_t copied_size = 0;
    for (const VolumeBackup& volume : volumes_) copied_size += volume.copied_size();
    fmt::print(stderr, "scanned {} of {}, copied {}\n", FormatSize(scanned_size_),
               FormatSize(total_size), FormatSize(copied_size));
  }

  Result<> DeleteUnusedSnapshots() {
    for (const VolumeBackup& volume : volumes_) {
      SPINDOWN_RETURN_IF_ERROR(DeleteOldSnapshots(volume));
    }
    return {};
  }

  // Keeps the snapshot of the volume's last file, which the next backup needs.
  Result<> DeleteOldSnapshots(const VolumeBackup& volume) {
    SPINDOWN_ASSIGN_OR_RETURN(const auto files, ListBackupFiles(directory_ / volume.volume_name()));
    const std::string kept_name = files.empty() ? "" : files.back().snapshot_name;
    SPINDOWN_ASSIGN_OR_RETURN(const ApiJson snapshots, GetList(volume.volume_name(), "snapshots"));
    for (const ApiJson& snapshot : snapshots) {
      const std::string name = snapshot.at("name");
      if (!name.starts_with(snapshot_prefix_) || name == kept_name) continue;
      const auto deleted = api_.Call(MakeSnapshotDeletionRequest({volume.volume_name(), name}));
      // The next backup repeats the deletion.
      if (!deleted) {
        fmt::print(stderr, "cannot delete an old snapshot: {}\n", deleted.error().message);
      }
    }
    return {};
  }

  ApiClient& api_;
  const BackupOptions& options_;
  std::string snapshot_prefix_;
  std::filesystem::path directory_ = std::filesystem::absolute(options_.directory);
  std::filesystem::path unfinished_path_ = directory_ / ".unfinished";
  std::string snapshot_name_;
  std::deque<VolumeBackup> volumes_;
  std::mutex plan_mutex_;  // Guards the next two fields while the jobs run.
  CopyPlan plan_;
  std::map<std::string, std::string> volume_errors_;  // By volume name.
  std::atomic<uint64_t> scanned_size_ = 0;
};

}  // namespace

Result<ApiJson> CreateBackup(ApiClient& api, const BackupOptions& options) {
  std::set<std::string> names;
  for (const std::string& name : options.volume_names) {
    SPINDOWN_RETURN_IF_ERROR(CheckName("volume", name));
    if (names.insert(name).second) continue;
    return MakeError(ErrorCode::kInvalidArgument, "volume {} is named twice", name);
  }
  SPINDOWN_ASSIGN_OR_RETURN(const LockedDirectory directory, LockDirectory(options.directory));
  return Backup(api, options, directory.snapshot_prefix).Run();
}

}  // namespace spindown::backup
