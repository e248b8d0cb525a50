#pragma once

#include <list>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/contents/sparse_contents.h"
#include "base/random.h"
#include "runtime/storage.h"
#include "runtime/task.h"
#include "runtime/virtual/virtual_world.h"

namespace spindown {

struct VirtualStorageOptions {
  bool holds_tags = false;
  // Each operation takes a random time up to this. With 0 it completes within the call.
  Duration max_latency = 100us;
};

struct FileFaults {
  bool should_fail_reads = false;  // With kIoError.
  bool should_fail_syncs = false;  // With kIoError. The write is torn.
};

// A data directory in memory. It outlives the processes that use it, one at a time. Writes that are
// in flight when a process dies still reach the file, unless the power is cut.
class VirtualStorage final : public Storage {
 public:
  // Contents by file name.
  using Snapshot = std::map<std::string, SparseContents>;

  explicit VirtualStorage(VirtualWorld& world, VirtualStorageOptions options = {});

  Result<std::unique_ptr<File>> OpenFile(const std::string& name, uint64_t size) override;

  // Drops, tears or applies each write in flight. No operation in flight completes.
  void CutPower();
  // While the file system is full, creating a file and writing fail with kNoSpace. A failed write
  // is torn.
  void SetFull(bool is_full) { is_full_ = is_full; }
  // Restoring affects only the files in `snapshot`: erase the other entries to roll one disk back.
  Snapshot TakeSnapshot() const;
  void RestoreSnapshot(const Snapshot& snapshot);
  // Makes every file read as zeros.
  void EraseAllFiles();
  std::vector<std::string> ListFiles() const;
  // Applies SparseContents::SharePages to every file.
  void SharePages(std::span<const SparseContents> references);

  // The methods below require that the file `name` exists.

  void EraseFile(const std::string& name) { files_.at(name).contents = {}; }
  void SetFaults(const std::string& name, FileFaults faults) { files_.at(name).faults = faults; }
  // Flips one bit of the byte at `offset`. A tag has no bits, so its byte becomes a nonzero byte.
  void FlipBit(const std::string& name, uint64_t offset);
  // Flips one bit of the stored data, if there is any.
  void FlipRandomBit(const std::string& name);
  SparseContents& GetContents(const std::string& name) { return files_.at(name).contents; }
  const SparseContents& GetContents(const std::string& name) const {
    return files_.at(name).contents;
  }

  // For VirtualProcess. Operations complete on the clock of the attached process.
  void AttachProcess(Clock& clock) { clock_ = &clock; }
  void DetachProcess();

 private:
  class Handle;

  struct StoredFile {
    uint64_t size = 0;
    SparseContents contents;
    FileFaults faults;
  };
  struct PendingWrite {
    StoredFile* file = nullptr;
    std::vector<WritePiece> pieces;
  };

  static Result<Payload> ReadNow(const StoredFile& file, std::span<const ByteRange> ranges);
  Result<> WriteNow(const PendingWrite& write);
  Task<> ReadAfterLatency(const StoredFile* file, std::vector<ByteRange> ranges,
                          Promise<Result<Payload>> promise);
  Task<> WriteAfterLatency(PendingWrite write, Promise<Result<>> promise);
  Duration DrawLatency();
  void TearWrite(const PendingWrite& write);
  void FlipStoredBit(SparseContents& contents, uint64_t offset);

  VirtualWorld& world_;
  VirtualStorageOptions options_;
  Random random_;
  Clock* clock_;
  bool is_full_ = false;
  std::map<std::string, StoredFile> files_;
  std::list<PendingWrite> pending_writes_;
  TaskScope operations_;
};

}  // namespace spindown
