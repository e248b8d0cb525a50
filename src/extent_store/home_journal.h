#pragma once

#include <optional>
#include <vector>

#include "device/block_device.h"
#include "device/envelope.h"
#include "extent_store/home_geometry.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace spindown {

// Stores the checkpoint of a home region and the records that follow it; see
// docs/design/formats/homes.md. No write touches a physical sector that the durable state needs.
// Calls must not overlap, and none may follow a failed write.
class HomeJournal {
 public:
  static constexpr EnvelopeFormat kCheckpointFormat{.magic = "SPINHOME", .version = 3};
  static constexpr EnvelopeFormat kRecordFormat{.magic = "SPINHJNL", .version = 3};

  struct Entry {
    HomeJournalRecord record;
    std::vector<WritePiece> saved_sectors;  // One physical sector each.
  };

  HomeJournal(BlockDevice& device, HomeGeometry geometry, Random& random)
      : device_(device), geometry_(geometry), random_(random) {}

  // Returns the newest intact checkpoint, if there is one.
  Task<Result<std::optional<HomeCheckpoint>>> LoadCheckpoint(IoContext context);
  // Returns the entries after the loaded checkpoint, up to the first torn or damaged one.
  Task<Result<std::vector<Entry>>> LoadEntries(IoContext context);

  // True unless both copies of the checkpoint are intact and equal.
  bool needs_checkpoint() const { return needs_checkpoint_; }
  // Sets the generation and the ID of `checkpoint`, and empties the journal.
  Task<Result<>> StoreCheckpoint(HomeCheckpoint checkpoint, IoContext context);
  // Sets the IDs and the fields for `saved_sectors`. Returns false, without I/O, if that does not
  // fit.
  Task<Result<bool>> Append(HomeJournalRecord record, std::span<const WritePiece> saved_sectors,
                            IoContext context);

 private:
  // Fails with kNotFound if the copy is blank, and with kCorrupt if it is damaged.
  Task<Result<HomeCheckpoint>> LoadCopy(size_t copy_index, IoContext context);
  // `journal` is the contents of `free_range_`, which shrinks by the entries that are added.
  void ParseEntries(const Payload& journal, std::vector<Entry>& entries);
  void StartJournal(const HomeCheckpoint& checkpoint);

  BlockDevice& device_;
  HomeGeometry geometry_;
  Random& random_;
  uint64_t generation_ = 0;
  size_t newest_copy_index_ = 1;
  bool needs_checkpoint_ = true;
  uint64_t last_id_ = 0;
  ByteRange free_range_;
};

}  // namespace spindown
