#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "backup/backup_directory.h"
#include "backup/nbd_image.h"
#include "deployment/api_client.h"

namespace spindown::backup {

// The copy of one snapshot into the next file of its volume's chain.
class VolumeBackup {
 public:
  VolumeBackup(const std::filesystem::path& directory, std::string volume_name)
      : volume_name_(std::move(volume_name)), directory_(directory / volume_name_) {}

  const std::string& volume_name() const { return volume_name_; }
  uint64_t size() const { return size_; }
  uint64_t copied_size() const { return copied_size_; }
  bool has_opened_export() const { return has_opened_export_; }

  // Creates the partial file, or resumes it. `snapshots` is the API's list for the volume. The
  // backup is incremental if that has the snapshot of the last file, and that file's chain is
  // intact and shorter than kMaxChainLength, unless `is_full`.
  Result<> Begin(const ApiJson& snapshots, const std::string& snapshot_name, bool is_full);
  bool HasChunk(ByteRange chunk) const { return is_complete_ || copied_chunks_.contains(chunk); }
  // Copies one chunk after the other, and adds each length to `scanned_size`. Thread-safe.
  // Fails with kNotFound if the gateway refuses the export, and with kCorrupt for unreadable data.
  Result<> CopyChunks(std::span<const ByteRange> chunks, const std::string& certificate_directory,
                      std::atomic<uint64_t>& scanned_size);
  // Makes the file a part of the chain, and describes it.
  Result<ApiJson> Finish();

 private:
  std::filesystem::path GetPartialPath() const { return directory_ / "partial.qcow2"; }
  std::filesystem::path GetProgressPath() const { return directory_ / "partial.progress"; }
  // True if `file` and its backing files are intact, and at most `max_length` files.
  bool HasIntactChain(const BackupFile& file, size_t max_length) const;
  // Returns false unless the partial file belongs to this backup and is usable.
  bool LoadProgress();
  Result<> SaveProgress() const;
  // Only one qemu-nbd can write a file, so the threads share it for as long as one needs it.
  Result<> AcquireTarget();
  void ReleaseTarget();

  std::string volume_name_;
  std::filesystem::path directory_;
  BackupFile file_;
  BackupFile base_;  // Number 0 for a full backup.
  std::string uri_;
  uint64_t size_ = 0;
  bool is_complete_ = false;
  std::atomic<uint64_t> copied_size_ = 0;
  std::atomic<bool> has_opened_export_ = false;

  std::mutex mutex_;  // Guards the rest.
  std::set<ByteRange> copied_chunks_;
  std::optional<NbdImage> target_;
  uint32_t target_user_count_ = 0;
};

}  // namespace spindown::backup
