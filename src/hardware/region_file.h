#pragma once

#include <memory>
#include <string>
#include <vector>

#include "hardware/sector_format.h"
#include "hardware/superblock.h"
#include "runtime/task.h"

namespace spindown {

enum class RegionKind : uint8_t { kLog, kHomes };

// The host file of one disk region, without timing; see docs/formats/disk.md. The operations are
// those of BlockDevice, except that they return the errors of the host.
//
// A sector whose stored bytes were zeroed looks like a hole. In a log every hole that is read is
// damage. A home region has a write map, with one byte for each sector, to tell the two apart.
class RegionFile {
 public:
  RegionFile(Storage& storage, RegionKind kind, uint64_t size);

  // Opens the file and calls MountRegionFile. The other methods require its success.
  Task<Result<>> Mount(uint64_t cluster_id, DiskId disk);

  Future<Result<Payload>> Read(std::span<const ByteRange> ranges, bool should_salvage);
  Future<Result<>> WriteDurably(std::vector<WritePiece> pieces);
  Future<Result<>> Discard(ByteRange range);
  // Overwrites `ranges` with sectors that fail their checksum.
  Future<Result<>> DamageSectors(std::span<const ByteRange> ranges);

 private:
  using HostOperations = std::vector<Future<Result<>>>;

  // A file range counts 512 bytes for each sector, from the start of the superblock area.
  ByteRange ToFileRange(ByteRange range) const {
    return {data_offset_ + range.offset, range.length};
  }
  ByteRange GetStoredMapRange(ByteRange file_range) const;
  Task<> ReadAndVerify(ByteRanges file_ranges, bool should_salvage,
                       Promise<Result<Payload>> promise);
  // Returns how many sectors of `holes` should hold data.
  Task<Result<uint64_t>> CountErasedSectors(ByteRanges holes);
  void StartDiscard(ByteRange file_range, HostOperations& operations);
  Future<Result<>> JoinOperations(HostOperations operations);

  Storage& storage_;
  RegionKind kind_;
  uint64_t size_;
  bool has_checksums_;
  bool has_write_map_;
  SectorFormat format_;
  uint64_t data_offset_;
  std::string name_;
  std::unique_ptr<File> file_;
  TaskScope tasks_;
};

}  // namespace spindown
