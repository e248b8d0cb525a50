#include "extent_store/unit_table.h"

#include <algorithm>

#include "base/byte_ranges.h"
#include "base/checksum.h"

namespace spindown {
namespace {

TablePage MakePage(std::span<const uint32_t> values) {
  std::vector<TablePage::Entry> entries;
  for (size_t index = 0; index < values.size(); ++index) {
    if (values[index] != kUnwrittenValue) entries.emplace_back(index, values[index]);
  }
  return {entries, values.size()};
}

InvalidSectors EncodeInvalidSectors(uint64_t unit_index, SectorMask mask) {
  return {unit_index, static_cast<uint64_t>(mask), static_cast<uint64_t>(mask >> 64U)};
}

}  // namespace

UnitTable::UnitTable(UnitTableOptions options, const HomeCheckpoint& checkpoint)
    : options_(std::move(options)),
      layout_(checkpoint.layout),
      format2_reader_(options_.device, Format2Layout(options_.geometry.covered_size()),
                      checkpoint.format2_roots) {
  const auto add_stored_page = [&](const PageReference& reference) {
    pages_.resize(std::max(pages_.size(), reference.page_index + 1));
    pages_[reference.page_index] = std::make_unique<Page>(Page{.reference = reference});
  };
  std::ranges::for_each(checkpoint.pages, add_stored_page);
  if (checkpoint.generation == 0 && !checkpoint.homes.empty()) {
    for (uint64_t index = 0; GetCoveredRange(index).offset < options_.geometry.covered_size();
         ++index) {
      if (!format2_reader_.MayHaveData(GetCoveredRange(index))) continue;
      add_stored_page({.page_index = index, .is_format2 = true});
    }
  }
  ApplyChanges(checkpoint.units);
}

std::optional<UnitState> UnitTable::FindState(uint64_t unit_index) const {
  const Page* const page = FindPage(unit_index / layout_.page_unit_count);
  if (page == nullptr) return UnitState();
  const uint64_t index = unit_index % layout_.page_unit_count;
  if (page->contents) page->contents->PrefetchValue(index);
  const std::optional<uint32_t> change = page->changes.FindValue(index);
  if (!change && !page->contents) return std::nullopt;
  UnitState state = DecodeTableValue(change ? *change : page->contents->GetValue(index));
  if (const auto entry = invalid_sectors_.find(unit_index); entry != invalid_sectors_.end()) {
    state.invalid_sectors |= entry->second;
  }
  return state;
}

Task<Result<UnitState>> UnitTable::LoadState(uint64_t unit_index, IoContext context) {
  if (const std::optional<UnitState> state = FindState(unit_index)) co_return *state;
  Page& page = *FindPage(unit_index / layout_.page_unit_count);
  if (page.reference.is_format2 && context.priority == IoPriority::kClientRead) {
    // The conversion of a whole page reads several MiB.
    const uint64_t unit_size = layout_.unit_size;
    const auto values = co_await format2_reader_.ComputeTableValues(
        {unit_index * unit_size, unit_size}, unit_size, context);
    if (!values) co_return ForwardError(values);
    co_return FindState(unit_index).value_or(DecodeTableValue(values->front()));
  }
  const Result<> loaded = co_await LoadPage(page, context);
  if (!loaded) co_return ForwardError(loaded);
  co_return *FindState(unit_index);
}

Task<Result<ByteRanges>> UnitTable::FindWrittenRanges(ByteRange range, IoContext context) {
  const uint64_t unit_size = layout_.unit_size;
  const uint64_t page_span = GetCoveredRange(0).length;
  ByteRanges written_ranges;
  for (uint64_t offset = range.offset; offset < range.end();) {
    const ByteRange part = GetAlignedPrefix(MakeRange(offset, range.end()), page_span);
    offset = part.end();
    Page* const page = FindPage(part.offset / page_span);
    if (page == nullptr) continue;
    const Result<> loaded = co_await LoadPage(*page, context);
    if (!loaded) co_return ForwardError(loaded);
    const uint64_t origin = AlignDown(part.offset, page_span);
    for (const auto& [index, value] :
         MergeEntries(*page, (part.offset - origin) / unit_size,
                      DivideRoundingUp(part.end() - origin, unit_size))) {
      AppendMerged(written_ranges,
                   IntersectRanges(part, {origin + (index * unit_size), unit_size}));
    }
  }
  co_return written_ranges;
}

void UnitTable::SetState(uint64_t unit_index, const UnitState& state) {
  const uint32_t value = EncodeTableValue(state);
  SetValue(unit_index, value);
  if (state.is_partly_valid()) invalid_sectors_[unit_index] = state.invalid_sectors;
  pending_changes_.push_back({unit_index, value});
}

UnitChanges UnitTable::TakeChanges() {
  std::vector<PendingChange> pending = std::exchange(pending_changes_, {});
  if (!std::ranges::is_sorted(pending, {}, &PendingChange::unit_index)) {
    std::ranges::stable_sort(pending, {}, [](PendingChange change) { return change.unit_index; });
  }
  UnitChanges changes;
  changes.index_deltas.reserve(pending.size());
  changes.values.reserve(pending.size());
  uint64_t previous_index = 0;
  for (size_t position = 0; position < pending.size(); ++position) {
    const auto [index, value] = pending[position];
    if (position + 1 < pending.size() && pending[position + 1].unit_index == index) continue;
    changes.index_deltas.push_back(index - std::exchange(previous_index, index));
    changes.values.push_back(value);
    if (const auto entry = invalid_sectors_.find(index); entry != invalid_sectors_.end()) {
      changes.invalid_sectors.push_back(EncodeInvalidSectors(index, entry->second));
    }
  }
  return changes;
}

void UnitTable::ApplyChanges(const UnitChanges& changes) {
  uint64_t unit_index = 0;
  for (size_t position = 0; position < changes.values.size(); ++position) {
    unit_index += changes.index_deltas.at(position);
    SetValue(unit_index, changes.values[position]);
  }
  for (const auto& [index, low_bits, high_bits] : changes.invalid_sectors) {
    invalid_sectors_[index] = (SectorMask{high_bits} << 64U) | low_bits;
  }
}

Task<Result<bool>> UnitTable::PrefetchPage(IoContext context) {
  while (prefetch_index_ < pages_.size()) {
    Page* const page = FindPage(prefetch_index_++);
    if (page == nullptr || page->contents) continue;
    if (!page->reference.is_format2 &&
        loaded_size_ + page->reference.size > options_.page_cache_size) {
      continue;
    }
    const Result<> loaded = co_await LoadPage(*page, context);
    if (!loaded) co_return ForwardError(loaded);
    co_return true;
  }
  co_return false;
}

size_t UnitTable::CountUnsavedPages() const {
  return std::ranges::count_if(loaded_pages_, &Page::is_unsaved);
}

Task<Result<>> UnitTable::VerifyPages(ByteRange range, IoContext context) {
  const uint64_t page_span = GetCoveredRange(0).length;
  for (uint64_t index = range.offset / page_span; index * page_span < range.end(); ++index) {
    Page* const page = FindPage(index);
    if (page == nullptr || !page->contents || page->reference.size == 0) continue;
    if (std::exchange(verified_index_, index) == index && index * page_span < range.offset) {
      continue;
    }
    const Result<TablePage> stored = co_await ReadPage(page->reference, context);
    if (stored) continue;
    if (!HasError(stored, ErrorCode::kCorrupt)) co_return ForwardError(stored);
    page->is_unsaved = page->contents.has_value();
  }
  co_return {};
}

Task<Result<>> UnitTable::ChangeLayout(HomeLayout layout, IoContext context) {
  const uint64_t unit_count = DivideRoundingUp(options_.geometry.covered_size(), layout.unit_size);
  std::vector<TablePage> new_pages;
  for (uint64_t first_index = 0; first_index < unit_count; first_index += layout.page_unit_count) {
    std::vector<uint32_t> values(layout.page_unit_count);
    for (uint64_t index = 0; index < std::min(values.size(), unit_count - first_index); ++index) {
      if (!FindState(first_index + index)) {
        const Result<UnitState> loaded = co_await LoadState(first_index + index, context);
        if (!loaded) co_return ForwardError(loaded);
      }
      values[index] = EncodeTableValue(*FindState(first_index + index));
    }
    new_pages.push_back(MakePage(values));
    co_await Yield();
  }
  layout_ = layout;
  loaded_pages_.clear();
  loaded_size_ = 0;
  pages_.clear();
  for (size_t index = 0; index < new_pages.size(); ++index) {
    if (new_pages[index].size() == 0) continue;
    Page& page = GetOrAddPage(index);
    page.is_unsaved = true;
    SetContents(page, std::move(new_pages[index]));
  }
  co_return {};
}

Task<Result<>> UnitTable::FillCheckpoint(HomeCheckpoint& checkpoint, IoContext context) {
  verified_index_ = UINT64_MAX;
  for (auto pages = SelectPagesToWrite(); !pages.empty(); pages = SelectPagesToWrite()) {
    for (Page* const page : pages) {
      if (const Result<> written = co_await WritePage(*page, context); !written) co_return written;
    }
  }
  pending_changes_.clear();
  checkpoint.layout = layout_;
  checkpoint.format2_roots = format2_reader_.roots();
  uint64_t previous_index = 0;
  for (const std::unique_ptr<Page>& page : pages_) {
    if (!page) continue;
    const PageReference& reference = page->reference;
    if (reference.size > 0 || reference.is_format2) checkpoint.pages.push_back(reference);
    for (const auto& [index_in_page, value] : page->changes.entries()) {
      const uint64_t index = (reference.page_index * layout_.page_unit_count) + index_in_page;
      checkpoint.units.index_deltas.push_back(index - std::exchange(previous_index, index));
      checkpoint.units.values.push_back(value);
    }
  }
  for (const auto& [index, mask] : invalid_sectors_) {
    checkpoint.units.invalid_sectors.push_back(EncodeInvalidSectors(index, mask));
  }
  co_return {};
}

Task<Result<>> UnitTable::CompleteCheckpoint(IoContext context) {
  for (uint64_t index = 0; index < pages_.size(); ++index) {
    Page* const page = FindPage(index);
    if (page == nullptr || !std::exchange(page->is_rewritten, false)) continue;
    const Result<> discarded =
        co_await options_.device.Discard(GetSlotRange(index, 1 - page->reference.slot), context);
    if (!discarded) co_return discarded;
  }
  EvictPages(0);
  co_return {};
}

UnitTable::Page* UnitTable::FindPage(uint64_t page_index) const {
  return page_index < pages_.size() ? pages_[page_index].get() : nullptr;
}

UnitTable::Page& UnitTable::GetOrAddPage(uint64_t page_index) {
  if (Page* const page = FindPage(page_index)) return *page;
  pages_.resize(std::max(pages_.size(), page_index + 1));
  pages_[page_index] = std::make_unique<Page>(Page{.reference = {.page_index = page_index}});
  SetContents(*pages_[page_index], {});
  return *pages_[page_index];
}

ByteRange UnitTable::GetCoveredRange(uint64_t page_index) const {
  const uint64_t page_span = layout_.page_unit_count * layout_.unit_size;
  return {page_index * page_span, page_span};
}

ByteRange UnitTable::GetSlotRange(uint64_t page_index, uint32_t slot) const {
  const uint64_t size = layout_.page_unit_count * sizeof(uint32_t);
  return {layout_.slot_offsets.at(slot) + (page_index * size), size};
}

void UnitTable::SetValue(uint64_t unit_index, uint32_t value) {
  Page& page = GetOrAddPage(unit_index / layout_.page_unit_count);
  page.changes.SetValue(unit_index % layout_.page_unit_count, value);
  invalid_sectors_.erase(unit_index);
}

std::vector<TablePage::Entry> UnitTable::MergeEntries(const Page& page, uint64_t begin_index,
                                                      uint64_t end_index) {
  std::vector<TablePage::Entry> stored = page.contents->ListEntries(begin_index, end_index);
  const auto changes = page.changes.FindEntries(begin_index, end_index);
  if (changes.empty()) return stored;
  std::vector<TablePage::Entry> merged;
  merged.reserve(stored.size() + changes.size());
  auto entry = stored.begin();
  for (const auto [index, value] : changes) {
    for (; entry != stored.end() && entry->first <= index; ++entry) {
      if (entry->first < index) merged.push_back(*entry);
    }
    if (value != kUnwrittenValue) merged.emplace_back(index, value);
  }
  merged.insert(merged.end(), entry, stored.end());
  return merged;
}

// Concurrent callers each read the page, so that none waits for a read of a lower priority.
Task<Result<>> UnitTable::LoadPage(Page& page, IoContext context) {
  for (int attempt = 1; !page.contents; ++attempt) {
    const PageReference reference = page.reference;
    Result<TablePage> contents =
        co_await (reference.is_format2 ? ConvertPage(reference.page_index, context)
                                       : ReadPage(reference, context));
    if (page.contents || page.reference != reference) continue;
    const bool is_damaged = HasError(contents, ErrorCode::kCorrupt);
    if (is_damaged) {
      if (attempt == 1) continue;  // The verdict is final, so one bad transfer must not cause it.
      options_.probes.RecordHit("extent_store.damaged_table_page");
      options_.report_damage(GetCoveredRange(reference.page_index));
      contents = MakePage(std::vector(layout_.page_unit_count, kDamagedValue));
    }
    if (!contents) co_return ForwardError(contents);
    SetContents(page, *std::move(contents));
    page.is_unsaved = reference.is_format2 || is_damaged;
  }
  co_return {};
}

Task<Result<TablePage>> UnitTable::ReadPage(PageReference reference, IoContext context) {
  const ByteRange range{GetSlotRange(reference.page_index, reference.slot).offset,
                        AlignUp(reference.size, kMaxPhysicalSectorSize)};
  const Result<Payload> stored = co_await options_.device.Read({&range, 1}, context);
  if (!stored) co_return ForwardError(stored);
  const Payload bytes = stored->Slice(0, reference.size);
  if (ComputeCrcChecksum(bytes) != reference.checksum) {
    co_return MakeError(ErrorCode::kCorrupt, "table page {} is damaged", reference.page_index);
  }
  co_return TablePage(bytes, layout_.page_unit_count);
}

Task<Result<TablePage>> UnitTable::ConvertPage(uint64_t page_index, IoContext context) {
  const auto values = co_await format2_reader_.ComputeTableValues(GetCoveredRange(page_index),
                                                                  layout_.unit_size, context);
  if (!values) co_return ForwardError(values);
  co_return MakePage(*values);
}

Task<Result<>> UnitTable::WritePage(Page& page, IoContext context) {
  if (const Result<> loaded = co_await LoadPage(page, context); !loaded) co_return loaded;
  SetContents(page, {MergeEntries(page, 0, layout_.page_unit_count), layout_.page_unit_count});
  page.changes = {};
  page.is_unsaved = false;
  Payload bytes = page.contents->GetBytes();
  PageReference& reference = page.reference;
  if (!std::exchange(page.is_rewritten, true)) reference.slot = 1 - reference.slot;
  reference.size = bytes.size();
  reference.checksum = ComputeCrcChecksum(bytes);
  reference.is_format2 = false;
  if (bytes.empty()) co_return {};
  bytes.PadWithZeros(kMaxPhysicalSectorSize);
  page.is_being_written = true;
  const Result<> written = co_await options_.device.WriteDurably(
      {{GetSlotRange(reference.page_index, reference.slot).offset, std::move(bytes)}}, context);
  page.is_being_written = !written;  // After an error, only the memory has the page.
  co_return written;
}

void UnitTable::SetContents(Page& page, TablePage contents) {
  if (page.contents) {
    loaded_size_ -= page.contents->size();
  } else {
    EvictPages(contents.size());
    loaded_pages_.push_back(&page);
  }
  loaded_size_ += contents.size();
  page.contents = std::move(contents);
}

void UnitTable::EvictPages(uint64_t needed_size) {
  const uint64_t cache_size = options_.page_cache_size;
  for (size_t count = loaded_pages_.size(); count > 0 && loaded_size_ + needed_size > cache_size;
       --count) {
    Page* const page = loaded_pages_.front();
    loaded_pages_.pop_front();
    if (page->is_unsaved || page->is_being_written || page->reference.size == 0) {
      loaded_pages_.push_back(page);
    } else {
      loaded_size_ -= page->contents->size();
      page->contents.reset();
    }
  }
}

// The pages with the most changes come first, which minimizes the number of writes.
std::vector<UnitTable::Page*> UnitTable::SelectPagesToWrite() const {
  std::vector<Page*> selected;
  std::vector<Page*> changed;
  uint64_t change_count = 0;
  for (const std::unique_ptr<Page>& page : pages_) {
    if (page && page->is_unsaved) {
      selected.push_back(page.get());
    } else if (page && !page->changes.entries().empty()) {
      changed.push_back(page.get());
      change_count += page->changes.entries().size();
    }
  }
  std::ranges::stable_sort(changed, {},
                           [](const Page* page) { return page->changes.entries().size(); });
  for (; change_count > options_.geometry.GetMaxChangeCount(layout_.unit_size);
       changed.pop_back()) {
    change_count -= selected.emplace_back(changed.back())->changes.entries().size();
  }
  std::ranges::sort(selected, {}, [](const Page* page) { return page->reference.page_index; });
  return selected;
}

}  // namespace spindown
