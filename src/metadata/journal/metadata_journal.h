#pragma once

#include <array>
#include <memory>

#include "metadata/journal/metadata_snapshot.h"
#include "runtime/storage.h"

namespace spindown {

// A MetadataSnapshot that is durable in a node's data directory. It is the merge of the frames in
// two append-only files, which take turns so that their size stays bounded.
class MetadataJournal {
 public:
  // Skips torn and damaged frames.
  static Task<Result<MetadataJournal>> Open(Storage& storage);

  const MetadataSnapshot& snapshot() const { return snapshot_; }
  // True after a read error, or if a frame other than the last one of a file was invalid, which a
  // crash cannot cause.
  bool is_damaged() const { return is_damaged_; }

  // Calls must not overlap. Do not call it again after an error.
  Task<Result<>> Append(MetadataSnapshot changes);
  // Erases a journal that belongs to another cluster.
  Task<Result<>> Clear();

 private:
  struct JournalFile {
    std::unique_ptr<File> file;
    uint64_t used_size = 0;
    uint64_t nonzero_size = 0;  // When it was opened, including a torn frame. 0 after an append.
  };

  Task<Result<>> LoadFile(JournalFile& journal_file);
  Task<Result<>> AppendFrame(std::string frame);

  std::array<JournalFile, 2> files_;  // The first one receives appends.
  MetadataSnapshot snapshot_;
  uint64_t compaction_threshold_ = 0;  // Of the active file's size.
  bool is_damaged_ = false;
};

}  // namespace spindown
