#include "extent_store/home_disk.h"

#include <algorithm>

#include "base/byte_ranges.h"

namespace spindown {
namespace {

// The pages of format 2 that are converted between two checkpoints.
constexpr size_t kMaxUnsavedPageCount = 32;
constexpr Duration kSpinPollInterval = 5s;

}  // namespace

HomeDisk::HomeDisk(VersionedDevice& device, uint64_t extent_size, Runtime& runtime,
                   std::function<void()> request_garbage_collection)
    : device_(device),
      model_clock_(runtime.model_clock),
      probes_(runtime.probes),
      request_garbage_collection_(std::move(request_garbage_collection)),
      data_({device, runtime, extent_size, [this](ByteRange range) { RecordDeviceDamage(range); }}),
      allocator_(table().geometry().GetDataRange(extent_size)),
      write_charge_(runtime.memory, MemoryUse::kHomeWrites) {}

Task<Result<>> HomeDisk::Mount() {
  const Semaphore::Permit permit = co_await table_lock_.Acquire();
  if (is_mounted_) co_return {};
  if (const Result<> mounted = co_await table().Mount(); !mounted) co_return mounted;

  SpaceAllocator allocator = allocator_;
  for (const auto& [key, entry] : table().homes()) {
    if (!std::ranges::all_of(entry.fragments, [&](ByteRange fragment) {
          return !IsMapped(fragment) || allocator.Reserve(fragment);
        })) {
      co_return MakeError(ErrorCode::kIoError,
                          "home {} of volume {} is outside the data area of disk.extent_size",
                          entry.id, entry.volume);
    }
  }
  allocator_ = std::move(allocator);
  for (const auto& [key, entry] : table().homes()) AddHome(entry, LocalHome::Stage::kStored);
  is_mounted_ = true;
  tasks_.Spawn(LoadChecksums());
  damage_recorded_.NotifyAll();
  if (!homes_.empty()) request_garbage_collection_();
  co_return {};
}

Result<LocalHomePtr> HomeDisk::OpenHome(const ManagerHeader& header,
                                        const HomeReference& reference) {
  const VolumeId volume = header.volume;
  const HomeKey key{volume, header.volume_nonce, reference.id};
  const auto entry = homes_.find(key);
  LocalHomePtr home = entry == homes_.end() ? nullptr : entry->second;
  if (!home && dropped_keys_.contains(key)) {
    return MakeError(ErrorCode::kNotFound, "home {} of volume {} was dropped", reference.id,
                     volume);
  }
  const bool is_usable = home && (reference.is_partial || !home->entry.is_incomplete);
  const Version watermark = is_usable ? home->durable_watermark : Version();
  if (watermark < reference.minimum_watermark) {
    probes_.RecordHit("extent_store.stale_home");
    return MakeError(ErrorCode::kStaleHome,
                     "home {} of volume {} has watermark {}.{}, below minimum_watermark={}.{}",
                     reference.id, volume, watermark.epoch(), watermark.sequence(),
                     reference.minimum_watermark.epoch(), reference.minimum_watermark.sequence());
  }
  if (const Version stamp = home ? home->entry.write_stamp : Version();
      stamp < reference.minimum_write_stamp) {
    probes_.RecordHit("extent_store.stale_write_stamp");
    return MakeError(ErrorCode::kStaleHome,
                     "home {} of volume {} has write stamp {}.{}, below minimum_write_stamp={}.{}",
                     reference.id, volume, stamp.epoch(), stamp.sequence(),
                     reference.minimum_write_stamp.epoch(),
                     reference.minimum_write_stamp.sequence());
  }
  if (!home) return ReserveHome(key, reference);
  if (home->entry.run != reference.run) {
    return MakeError(ErrorCode::kInvalidArgument, "home {} of volume {} has run {}+{}, not {}+{}",
                     reference.id, volume, home->entry.run.offset, home->entry.run.length,
                     reference.run.offset, reference.run.length);
  }
  home->entry.is_preallocated = reference.is_preallocated;  // Format 2 did not store it.
  return home;
}

Task<Result<>> HomeDisk::ZeroHome(LocalHome& home, IoPriority priority) {
  for (const ByteRange fragment : home.entry.fragments) {
    if (!IsMapped(fragment)) continue;
    const Result<> zeroed = co_await data_.Zero(fragment, {{home.entry.volume, priority}});
    if (!zeroed) co_return zeroed;
  }
  home.stage = LocalHome::Stage::kZeroed;
  home.entry.scrub.verified_time = model_clock_.GetWallTime();
  co_return {};
}

Task<Result<std::vector<ByteRange>>> HomeDisk::FindWrittenRanges(const LocalHome& home,
                                                                 ByteRange range,
                                                                 IoContext context) {
  if (home.entry.is_preallocated && !home.entry.is_incomplete) co_return std::vector{range};
  ByteRanges written_ranges;
  for (const ByteRange part : home.MapStoredRange(range)) {
    const Result<ByteRanges> found = co_await table().units().FindWrittenRanges(part, context);
    if (!found) co_return ForwardError(found);
    written_ranges.insert(written_ranges.end(), found->begin(), found->end());
  }
  co_return home.MapToVolume(written_ranges);
}

Task<Result<std::vector<ByteRange>>> HomeDisk::FindDamage(const LocalHome& home, ByteRange range,
                                                          IoContext context) {
  ByteRanges damaged_ranges;
  for (const ByteRange part : home.MapStoredRange(range)) {
    const Result<ByteRanges> found =
        co_await data_.FindDamage(part, {context, home.entry.is_preallocated});
    if (!found) co_return ForwardError(found);
    damaged_ranges.insert(damaged_ranges.end(), found->begin(), found->end());
  }
  if (!damaged_ranges.empty()) {
    // The cause may have damaged the metadata too, and the home counts again after its repair.
    Result<> status = co_await VerifyPages(home, range, context);
    if (status) status = co_await RepairMetadata(context);
    if (!status) co_return ForwardError(status);
  }
  co_return home.MapToVolume(damaged_ranges);
}

Task<Result<>> HomeDisk::VerifyPages(const LocalHome& home, ByteRange range, IoContext context) {
  for (const ByteRange part : home.MapStoredRange(range)) {
    Result<> status = CheckNeedsNoSpinUp(device_, context);
    if (status) status = co_await table().units().VerifyPages(part, context);
    if (!status) co_return status;
  }
  co_return {};
}

Task<Result<>> HomeDisk::RepairMetadata(IoContext context) {
  Result<> status = CheckNeedsNoSpinUp(device_, context);
  if (status) status = co_await device_.VerifySuperblock();
  if (status) status = CheckNeedsNoSpinUp(device_, context);
  if (status) status = co_await table().Checkpoint(context);
  co_return status;
}

Task<Result<>> HomeDisk::StoreHome(LocalHome& home, Version watermark, Version write_stamp,
                                   bool completes_home) {
  if (home.is_dropped) co_return {};
  for (const ByteRange fragment : home.entry.fragments) {
    if (!IsMapped(fragment)) continue;
    for (const ByteRange unit : data_.TakeUnrepairedUnits(fragment)) RecordDeviceDamage(unit);
  }
  if (home.stage != LocalHome::Stage::kStored || watermark > home.entry.watermark ||
      write_stamp > home.entry.write_stamp || completes_home) {
    home.entry.write_stamp = std::max(home.entry.write_stamp, write_stamp);
    if (completes_home) home.entry.is_incomplete = false;
    home.entry.watermark = std::max(home.entry.watermark, watermark);
    table().PutHome(home.entry);
  }
  if (const Result<> committed = co_await table().Commit({}); !committed) co_return committed;
  home.stage = LocalHome::Stage::kStored;
  home.durable_watermark = std::max(home.durable_watermark, watermark);
  co_return {};
}

void HomeDisk::UpdateEntry(const LocalHome& home) {
  if (table().homes().contains(home.entry.GetKey())) table().PutHome(home.entry);
}

void HomeDisk::RecordDamage(LocalHome& home, ByteRange range) {
  ByteRange& recorded = home.entry.scrub.damaged_range;
  if (recorded.length == 0) recorded = range;
  recorded =
      MakeRange(std::min(recorded.offset, range.offset), std::max(recorded.end(), range.end()));
  UpdateEntry(home);
  damage_recorded_.NotifyAll();
}

void HomeDisk::RecordDeviceDamage(ByteRange device_range) {
  for (const auto& [key, home] : homes_) {
    if (home->stage == LocalHome::Stage::kReserved) continue;
    for (const ByteRange range : home->MapToVolume({&device_range, 1})) RecordDamage(*home, range);
  }
}

std::vector<HomeSummary> HomeDisk::ListHomes() const {
  std::vector<HomeSummary> summaries;
  summaries.reserve(homes_.size());
  for (const auto& [key, home] : homes_) {
    summaries.push_back(
        {key, home->entry.run, home->entry.is_incomplete ? Version() : home->durable_watermark});
  }
  return summaries;
}

void HomeDisk::DropHome(HomeKey key) {
  const auto entry = homes_.extract(key);
  if (!entry) return;
  const LocalHomePtr& home = entry.mapped();
  probes_.RecordHit("extent_store.home_dropped");
  home->is_dropped = true;
  table().RemoveHome(key);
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
    LocalHome& home = *(homes_[new_key] = entry.mapped());
    home.entry.volume = new_key.volume;
    home.entry.volume_nonce = new_key.volume_nonce;
    home.entry.id = new_key.id;
    home.entry.store_version = home.entry.write_stamp = {};
    home.entry.watermark = home.durable_watermark = new_watermark;
    dropped_keys_.insert(key);
    table().RemoveHome(key);
    if (home.stage != LocalHome::Stage::kReserved) table().PutHome(home.entry);
  }
  co_return co_await table().Commit({});
}

Task<Result<>> HomeDisk::FreeDroppedHomes() {
  const Semaphore::Permit permit = co_await table_lock_.Acquire();
  std::vector<LocalHomePtr> unused_homes;
  std::ranges::copy_if(dropped_homes_, std::back_inserter(unused_homes),
                       [](const LocalHomePtr& home) { return home->use_count() == 1; });
  if (unused_homes.empty()) co_return {};
  if (const Result<> stored = co_await table().Commit({}); !stored) co_return stored;
  for (const LocalHomePtr& home : unused_homes) {
    const Result<> zeroed = co_await ZeroHome(*home, IoPriority::kBackground);
    if (!zeroed) co_return zeroed;
    FreeFragments(home->entry.fragments);
    std::erase(dropped_homes_, home);
  }
  co_return {};
}

Task<> HomeDisk::LoadChecksums() {
  UnitTable& units = table().units();
  co_await Yield();  // The request that caused the mount comes first.
  for (bool has_more_pages = true; has_more_pages;) {
    while (!IsSpinning(device_.GetState())) co_await model_clock_.SleepFor(kSpinPollInterval);
    has_more_pages = (co_await units.PrefetchPage({})).value_or(false);
    if (units.CountUnsavedPages() >= (has_more_pages ? kMaxUnsavedPageCount : 1)) {
      if (!co_await table().Checkpoint({})) co_return;
      probes_.RecordHit("extent_store.converted_pages_stored");
    }
  }
}

Result<LocalHomePtr> HomeDisk::ReserveHome(HomeKey key, const HomeReference& reference) {
  const ByteRange run = reference.run;
  HomeEntry entry{.volume = key.volume,
                  .id = key.id,
                  .run = run,
                  .fragments = reference.chunk_size == 0
                                   ? allocator_.Allocate(run.length)
                                   : std::vector<ByteRange>{{kUnmappedOffset, run.length}},
                  .volume_nonce = key.volume_nonce,
                  .is_preallocated = reference.is_preallocated,
                  .is_incomplete = reference.is_partial,
                  .chunk_size = reference.chunk_size};
  if (!entry.fragments.empty() &&
      table_size_ + entry.GetMaxEncodedSize() <= table().geometry().GetHomeListCapacity()) {
    return AddHome(std::move(entry), LocalHome::Stage::kReserved);
  }
  FreeFragments(entry.fragments);
  probes_.RecordHit("extent_store.no_space");
  request_garbage_collection_();
  return MakeError(ErrorCode::kNoSpace, "no space for the {} bytes of home {} of volume {}",
                   run.length, entry.id, entry.volume);
}

void HomeDisk::FreeFragments(std::span<const ByteRange> fragments) {
  for (const ByteRange fragment : fragments) {
    if (IsMapped(fragment)) allocator_.Free(fragment);
  }
}

LocalHomePtr HomeDisk::AddHome(HomeEntry entry, LocalHome::Stage stage) {
  LocalHomePtr home(new LocalHome);
  table_size_ += entry.GetMaxEncodedSize();
  homes_[entry.GetKey()] = home;
  home->durable_watermark = entry.watermark;
  home->entry = std::move(entry);
  home->stage = stage;
  return home;
}

}  // namespace spindown
