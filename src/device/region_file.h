#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "device/superblock.h"
#include "runtime/task.h"

namespace spindown {

enum class RegionKind : uint8_t { kLog, kHomes };

// The host file of one disk region, without timing; see docs/formats/disk.md. The operations are
// those of BlockDevice, except that they return the errors of the host.
class RegionFile {
 public:
  RegionFile(Storage& storage, RegionKind kind, uint64_t size);

  // The end of the region, or of its checksum area.
  uint64_t end_offset() const { return end_offset_; }

  // Opens the file and mounts its superblock. The methods below require its success.
  Task<Result<>> Mount(uint64_t cluster_id, DiskId disk);

  SuperblockArea& superblock() { return *superblock_; }
  void EnableDirectIo() { file_->EnableDirectIo(); }
  Future<Result<Payload>> Read(std::span<const ByteRange> ranges);
  Future<Result<>> WriteDurably(std::vector<WritePiece> pieces);
  Future<Result<>> Discard(ByteRange range);
  // Overwrites `ranges` with garbage.
  Future<Result<>> DamageSectors(std::span<const ByteRange> ranges);

 private:
  // True if `piece` is stored as a hole, so that a copy of a sparse home is sparse.
  bool IsHole(const WritePiece& piece) const;
  Task<> WriteWithHoles(std::vector<WritePiece> file_pieces, Promise<Result<>> promise);

  Storage& storage_;
  RegionKind kind_;
  uint64_t size_;
  uint64_t end_offset_;
  std::unique_ptr<File> file_;
  std::optional<SuperblockArea> superblock_;
  TaskScope tasks_;
};

}  // namespace spindown
