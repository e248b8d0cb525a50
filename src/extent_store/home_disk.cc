#include "extent_store/home_disk.h"

namespace spindown {

HomeDisk::HomeDisk(BlockDevice& device, uint64_t extent_size, Runtime& runtime,
                   std::function<void()> request_garbage_collection)
    : raw_device_(device),
      checksummed_device_(runtime.storage.HoldsTags()
                              ? nullptr
                              : std::make_unique<ChecksummedDevice>(device, runtime.probes)),
      probes_(runtime.probes),
      request_garbage_collection_(std::move(request_garbage_collection)),
      table_(device),
      allocator_(HomeTable::GetDataRange(device.GetSize(), extent_size)) {}

Task<Result<>> HomeDisk::Mount() {
  const Semaphore::Permit permit = co_await table_lock_.Acquire();
  if (is_mounted_) co_return {};
  Result<std::vector<HomeEntry>> entries = co_await LoadEntries();
  if (!entries) co_return ForwardError(entries);

  SpaceAllocator allocator = allocator_;
  for (const HomeEntry& entry : *entries) {
    if (!std::ranges::all_of(entry.fragments,
                             [&](ByteRange fragment) { return allocator.Reserve(fragment); })) {
      co_return MakeError(ErrorCode::kIoError,
                          "home {} of volume {} is outside the data area of disk.extent_size",
                          entry.id, entry.volume);
    }
  }
  allocator_ = std::move(allocator);
  for (HomeEntry& entry : *entries) AddHome(std::move(entry), Home::Stage::kStored);
  is_mounted_ = true;
  if (!homes_.empty()) request_garbage_collection_();
  co_return {};
}

Result<HomePtr> HomeDisk::OpenHome(const ManagerHeader& header, const HomeReference& reference) {
  const VolumeId volume = header.volume;
  const HomeKey key{volume, header.volume_nonce, reference.id};
  const auto entry = homes_.find(key);
  HomePtr home = entry == homes_.end() ? nullptr : entry->second;
  if (!home && dropped_keys_.contains(key)) {
    return MakeError(ErrorCode::kNotFound, "home {} of volume {} was dropped", reference.id,
                     volume);
  }
  const Version watermark = home ? home->durable_watermark : Version();
  if (watermark < reference.minimum_watermark) {
    probes_.RecordHit("extent_store.stale_home");
    return MakeError(ErrorCode::kStaleHome,
                     "home {} of volume {} has watermark {}.{}, below minimum_watermark={}.{}",
                     reference.id, volume, watermark.epoch(), watermark.sequence(),
                     reference.minimum_watermark.epoch(), reference.minimum_watermark.sequence());
  }
  if (!home) return ReserveHome(key, reference.run);
  if (home->entry.run != reference.run) {
    return MakeError(ErrorCode::kInvalidArgument, "home {} of volume {} has run {}+{}, not {}+{}",
                     reference.id, volume, home->entry.run.offset, home->entry.run.length,
                     reference.run.offset, reference.run.length);
  }
  return home;
}

Task<Result<>> HomeDisk::ZeroHome(Home& home, IoPriority priority) {
  for (const ByteRange fragment : home.entry.fragments) {
    const Result<> discarded = co_await device().Discard(fragment, {.priority = priority});
    if (!discarded) co_return discarded;
  }
  home.stage = Home::Stage::kZeroed;
  co_return {};
}

Task<Result<std::vector<ByteRange>>> HomeDisk::FindDamage(const Home& home, ByteRange range,
                                                          IoPriority priority) {
  std::vector<ByteRange> damaged_ranges;
  if (!checksummed_device_ || home.stage == Home::Stage::kReserved) co_return damaged_ranges;
  ByteRanges parts;
  home.MapRange(range, [&](ByteRange part) { parts.push_back(part); });
  uint64_t volume_offset = range.offset;
  for (const ByteRange part : parts) {
    const Result<ByteRanges> found = co_await checksummed_device_->FindDamage(part, priority);
    if (!found) co_return ForwardError(found);
    for (const auto [offset, length] : *found) {
      damaged_ranges.push_back({volume_offset + (offset - part.offset), length});
    }
    volume_offset += part.length;
  }
  co_return damaged_ranges;
}

Task<Result<>> HomeDisk::StoreHome(Home& home, Version watermark) {
  if (home.stage == Home::Stage::kStored && watermark <= home.durable_watermark &&
      !checksummed_device_) {
    co_return {};
  }
  home.entry.watermark = std::max(home.entry.watermark, watermark);
  const uint64_t change_count = ++change_count_;
  const Semaphore::Permit permit = co_await table_lock_.Acquire();
  if (stored_change_count_ < change_count) {
    if (const Result<> stored = co_await StoreTable(); !stored) co_return stored;
  }
  home.stage = Home::Stage::kStored;
  home.durable_watermark = std::max(home.durable_watermark, watermark);
  co_return {};
}

std::vector<HomeSummary> HomeDisk::ListHomes() const {
  std::vector<HomeSummary> summaries;
  summaries.reserve(homes_.size());
  for (const auto& [key, home] : homes_) {
    summaries.push_back({key, home->entry.run, home->durable_watermark});
  }
  return summaries;
}

void HomeDisk::DropHome(HomeKey key) {
  const auto entry = homes_.extract(key);
  if (!entry) return;
  const HomePtr& home = entry.mapped();
  probes_.RecordHit("extent_store.home_dropped");
  home->is_dropped = true;
  table_size_ -= home->entry.GetMaxEncodedSize();
  dropped_homes_.push_back(home);
  dropped_keys_.insert(key);
}

Task<Result<>> HomeDisk::RelabelHome(HomeKey key, HomeKey new_key, Version new_watermark) {
  if (const Result<> mounted = co_await Mount(); !mounted) co_return mounted;
  const Semaphore::Permit permit = co_await table_lock_.Acquire();
  if (!homes_.contains(new_key)) {
    const auto entry = homes_.extract(key);
    if (!entry) {
      co_return MakeError(ErrorCode::kNotFound, "the disk has no home {} of volume {}", key.id,
                          key.volume);
    }
    Home& home = *(homes_[new_key] = entry.mapped());
    home.entry.volume = new_key.volume;
    home.entry.volume_nonce = new_key.volume_nonce;
    home.entry.id = new_key.id;
    home.entry.watermark = home.durable_watermark = new_watermark;
    dropped_keys_.insert(key);
  }
  co_return co_await StoreTable();
}

Task<Result<>> HomeDisk::FreeDroppedHomes() {
  const Semaphore::Permit permit = co_await table_lock_.Acquire();
  std::vector<HomePtr> unused_homes;
  std::ranges::copy_if(dropped_homes_, std::back_inserter(unused_homes),
                       [](const HomePtr& home) { return home->use_count() == 1; });
  if (unused_homes.empty()) co_return {};
  if (const Result<> stored = co_await StoreTable(); !stored) co_return stored;
  for (const HomePtr& home : unused_homes) {
    const Result<> zeroed = co_await ZeroHome(*home, IoPriority::kBackground);
    if (!zeroed) co_return zeroed;
    for (const ByteRange fragment : home->entry.fragments) allocator_.Free(fragment);
    std::erase(dropped_homes_, home);
  }
  co_return {};
}

Task<Result<std::vector<HomeEntry>>> HomeDisk::LoadEntries() {
  Result<HomeTable::Contents> table = co_await table_.Load();
  if (!table) co_return ForwardError(table);
  if (!checksummed_device_) co_return std::move(table->entries);
  const Result<std::vector<ByteRange>> damaged_ranges =
      co_await checksummed_device_->tree().Load(std::move(table->checksum_roots));
  if (!damaged_ranges) co_return ForwardError(damaged_ranges);
  std::erase_if(table->entries, [&](const HomeEntry& entry) {
    return std::ranges::find_first_of(entry.fragments, *damaged_ranges, &ByteRange::Overlaps) !=
           entry.fragments.end();
  });
  co_return std::move(table->entries);
}

Result<HomePtr> HomeDisk::ReserveHome(HomeKey key, ByteRange run) {
  HomeEntry entry{.volume = key.volume,
                  .id = key.id,
                  .run = run,
                  .fragments = allocator_.Allocate(run.length),
                  .volume_nonce = key.volume_nonce};
  if (!entry.fragments.empty() && table_size_ + entry.GetMaxEncodedSize() <= table_.GetCapacity()) {
    return AddHome(std::move(entry), Home::Stage::kReserved);
  }
  for (const ByteRange fragment : entry.fragments) allocator_.Free(fragment);
  probes_.RecordHit("extent_store.no_space");
  request_garbage_collection_();
  return MakeError(ErrorCode::kNoSpace, "no space for the {} bytes of home {} of volume {}",
                   run.length, entry.id, entry.volume);
}

HomePtr HomeDisk::AddHome(HomeEntry entry, Home::Stage stage) {
  HomePtr home(new Home);
  table_size_ += entry.GetMaxEncodedSize();
  homes_[entry.GetKey()] = home;
  home->durable_watermark = entry.watermark;
  home->entry = std::move(entry);
  home->stage = stage;
  return home;
}

Task<Result<>> HomeDisk::StoreTable() {
  const uint64_t change_count = change_count_;
  HomeTable::Contents table;
  table.entries.reserve(homes_.size());
  for (const auto& [key, home] : homes_) {
    if (home->stage != Home::Stage::kReserved) table.entries.push_back(home->entry);
  }
  if (checksummed_device_) {
    // No suspension precedes this, so the roots cover every write below the watermarks above.
    Result<ChecksumTree::Roots> roots = co_await checksummed_device_->tree().Flush();
    if (!roots) co_return ForwardError(roots);
    table.checksum_roots = *std::move(roots);
  }
  const Result<> stored = co_await table_.Store(std::move(table));
  if (stored) stored_change_count_ = change_count;
  co_return stored;
}

}  // namespace spindown
