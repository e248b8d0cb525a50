#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "extent_store/format2_reader.h"
#include "extent_store/home_geometry.h"
#include "extent_store/page_changes.h"
#include "extent_store/table_page.h"
#include "runtime/runtime.h"

namespace spindown {

// The referenced objects must outlive the UnitTable.
struct UnitTableOptions {
  BlockDevice& device;
  Probes& probes;
  HomeGeometry geometry;
  // Called with the device range of a page that fails its checksum.
  std::function<void(ByteRange)> report_damage;
  uint64_t page_cache_size = 0;  // Bounds the memory of the loaded pages.
};

// The UnitState of every unit of a home region: stored pages, and the changes that they lack; see
// docs/design/formats/homes.md. All units of a damaged page are damaged. The methods fail only if
// an operation of the device fails.
class UnitTable {
 public:
  // Performs no I/O. A `checkpoint` of generation 0 takes all its pages from format 2.
  UnitTable(UnitTableOptions options, const HomeCheckpoint& checkpoint);

  const HomeLayout& layout() const { return layout_; }
  Format2Reader& format2_reader() { return format2_reader_; }
  size_t partly_valid_unit_count() const { return invalid_sectors_.size(); }
  // An upper bound of the number of units in the result of TakeChanges.
  size_t pending_change_count() const { return pending_changes_.size(); }

  // Returns nothing if that needs I/O.
  std::optional<UnitState> FindState(uint64_t unit_index) const;
  Task<Result<UnitState>> LoadState(uint64_t unit_index, IoContext context);
  // Returns the parts of `range` that are in written units, in offset order.
  Task<Result<ByteRanges>> FindWrittenRanges(ByteRange range, IoContext context);
  void SetState(uint64_t unit_index, const UnitState& state);

  // Returns the effect of the calls of SetState since the last TakeChanges or FillCheckpoint.
  UnitChanges TakeChanges();
  // Replays stored `changes`.
  void ApplyChanges(const UnitChanges& changes);

  // Loads the next page that fits in memory or has to be converted. Returns false if none is left.
  Task<Result<bool>> PrefetchPage(IoContext context);
  // The number of pages that the next checkpoint writes even without changes.
  size_t CountUnsavedPages() const;
  // Reads the stored pages of `range` that are also in memory. A damaged one becomes unsaved. It
  // skips the page that the previous call ended with, unless `range` contains its start or a
  // checkpoint has followed.
  Task<Result<>> VerifyPages(ByteRange range, IoContext context);

  // Loads all pages, and makes the next checkpoint store them in `layout`, which has the same unit
  // size. That checkpoint can overwrite pages of the previous one, so a crash can damage them.
  Task<Result<>> ChangeLayout(HomeLayout layout, IoContext context);

  // Writes pages until the remaining changes fit in `checkpoint`, and sets its fields that describe
  // units. The pages of the previous checkpoint stay intact. No two checkpoints may overlap.
  Task<Result<>> FillCheckpoint(HomeCheckpoint& checkpoint, IoContext context);
  // Releases the pages of the previous checkpoint. Requires that the new one is durable.
  Task<Result<>> CompleteCheckpoint(IoContext context);

 private:
  struct Page {
    PageChanges changes;
    std::optional<TablePage> contents;
    PageReference reference;
    bool is_unsaved = false;
    bool is_being_written = false;
    bool is_rewritten = false;  // No durable checkpoint has `reference`.
  };

  struct PendingChange {
    uint64_t unit_index = 0;
    uint32_t value = 0;
  };

  Page* FindPage(uint64_t page_index) const;
  Page& GetOrAddPage(uint64_t page_index);
  ByteRange GetCoveredRange(uint64_t page_index) const;
  ByteRange GetSlotRange(uint64_t page_index, uint32_t slot) const;
  void SetValue(uint64_t unit_index, uint32_t value);
  // Returns the written units of a loaded `page`, with its changes.
  static std::vector<TablePage::Entry> MergeEntries(const Page& page, uint64_t begin_index,
                                                    uint64_t end_index);

  Task<Result<>> LoadPage(Page& page, IoContext context);
  // Fails with kCorrupt if the page does not match `reference`.
  Task<Result<TablePage>> ReadPage(PageReference reference, IoContext context);
  Task<Result<TablePage>> ConvertPage(uint64_t page_index, IoContext context);
  Task<Result<>> WritePage(Page& page, IoContext context);
  void SetContents(Page& page, TablePage contents);
  void EvictPages(uint64_t needed_size);
  std::vector<Page*> SelectPagesToWrite() const;

  UnitTableOptions options_;
  HomeLayout layout_;
  Format2Reader format2_reader_;
  std::vector<std::unique_ptr<Page>> pages_;  // By index. A null page has no written unit.
  absl::btree_map<uint64_t, SectorMask> invalid_sectors_;  // Of the partly valid units.
  std::vector<PendingChange> pending_changes_;  // One for each call of SetState, in order.
  std::deque<Page*> loaded_pages_;              // In the order of eviction.
  uint64_t loaded_size_ = 0;
  uint64_t prefetch_index_ = 0;
  uint64_t verified_index_ = UINT64_MAX;
};

}  // namespace spindown
