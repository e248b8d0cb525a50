#include "device/disk_region.h"

#include <algorithm>
#include <utility>

namespace spindown {
namespace {

// The tables through which a log or an extent store finds its data are within this distance of
// either end of its region. Only the home region of a converted disk has others, and it is a file,
// in which a discard leaves zeros.
constexpr uint64_t kTableAreaSize = 8 * kMiB;
// The second checkpoint of a home region moves by this fraction of the region's size.
constexpr uint64_t kTableAreaDivisor = kMiB;

}  // namespace

DiskRegion::DiskRegion(const DiskRegionOptions& options, RegionKind kind)
    : kind_(kind),
      layout_(options.layout.GetRegion(kind, /*has_format2_size=*/false)),
      options_(options),
      superblocks_(options.scheduler, layout_.superblocks) {}

uint64_t DiskRegion::GetSize() const {
  if (kind_ == RegionKind::kLog) return options_.layout.GetNominalSize(kind_);
  return options_.layout.GetRegion(kind_, HasFormat2Size()).GetSize();
}

std::optional<uint64_t> DiskRegion::GetFormat2Size() const {
  if (!HasFormat2Size()) return std::nullopt;
  return options_.layout.GetNominalSize(kind_);
}

bool DiskRegion::HasFormat2Size() const {
  return is_mounted_ ? superblocks_.superblock().has_format2_size : options_.owner.has_format2_size;
}

DiskState DiskRegion::GetState() const {
  if (options_.health.failure()) return DiskState::kFailed;
  const DiskState state = options_.spin.state();
  return state == DiskState::kIdle && options_.scheduler.IsActive() ? DiskState::kActive : state;
}

std::array<ByteRange, 2> DiskRegion::MapRange(ByteRange range) const {
  SPINDOWN_CHECK(range.offset % kSectorSize == 0 && range.length % kSectorSize == 0);
  SPINDOWN_CHECK(ByteRange{0, layout_.GetSize()}.Contains(range));
  const auto& [first, second] = layout_.parts;
  const uint64_t split = std::clamp(first.length, range.offset, range.end());
  return {ByteRange{first.offset + range.offset, split - range.offset},
          ByteRange{second.offset + split - first.length, range.end() - split}};
}

template <typename T, typename Start>
Future<Result<T>> DiskRegion::StartAfterMount(Start start) {
  const Promise<Result<T>> promise;
  tasks_.Spawn(RunAfterMount(std::move(start), promise));
  return promise.GetFuture();
}

template <typename T, typename Start>
Task<> DiskRegion::RunAfterMount(Start start, Promise<Result<T>> promise) {
  if (!is_mounted_) co_await Mount();
  if (const auto& failure = options_.health.failure()) {
    promise.SetValue(std::unexpected(*failure));
  } else {
    promise.SetValue(co_await start());
  }
}

Future<Result<Payload>> DiskRegion::Read(std::span<const ByteRange> ranges, IoContext context) {
  if (!is_mounted_) {
    return StartAfterMount<Payload>([this, copy = ByteRanges(ranges.begin(), ranges.end()),
                                     context] { return Read(copy, context); });
  }
  PrefetchObject(options_.scheduler);
  ByteRanges device_ranges;
  for (const ByteRange range : ranges) {
    for (const ByteRange part : MapRange(range)) {
      if (part.length > 0) device_ranges.push_back(part);
    }
  }
  return options_.scheduler.Read(device_ranges, context);
}

Future<Result<>> DiskRegion::WriteDurably(std::vector<WritePiece> pieces, IoContext context) {
  if (is_mounted_) return WriteParts(std::move(pieces), context);
  return StartAfterMount<void>([this, pieces = std::move(pieces), context]() mutable {
    return WriteParts(std::move(pieces), context);
  });
}

Future<Result<>> DiskRegion::Discard(ByteRange range, IoContext context) {
  return StartAfterMount<void>([this, range, context] { return DiscardParts(range, context); });
}

Future<Result<uint64_t>> DiskRegion::ReadGeneration() {
  return StartAfterMount<uint64_t>(
      [this] { return MakeReadyFuture<Result<uint64_t>>(superblocks_.superblock().generation); });
}

Future<Result<uint64_t>> DiskRegion::AdvanceGeneration(uint64_t lower_bound) {
  const bool was_advanced_at_spin_down = is_mounted_ && !options_.spin.is_ready();
  if (was_advanced_at_spin_down && superblocks_.superblock().generation >= lower_bound) {
    return ReadGeneration();
  }
  return StartAfterMount<uint64_t>(
      [this, lower_bound] { return superblocks_.AdvanceGeneration(lower_bound); });
}

Future<Result<>> DiskRegion::VerifySuperblock() {
  return StartAfterMount<void>([this] { return VerifyMountedSuperblock(); });
}

Task<Result<>> DiskRegion::VerifyMountedSuperblock() {
  const Result<> verified = co_await superblocks_.VerifyCopies();
  if (verified) co_return {};
  FailDisk(verified.error(), kSuperblockRead);
  co_return std::unexpected(*options_.health.failure());
}

void DiskRegion::FailDisk(const Error& error, std::optional<FailedCommand> command) {
  options_.health.Fail(
      fmt::format("{}.{}: {}", GetInfo().identity, GetRegionName(kind_), error.message), command);
}

bool DiskRegion::IsHole(ByteRange range) const {
  return std::ranges::all_of(MapRange(range), [this](ByteRange part) {
    return part.length == 0 || options_.device.IsHole(part);
  });
}

RegionIdentity DiskRegion::GetIdentity() const {
  return {options_.owner.cluster_id,
          {options_.owner.node, options_.disk_index},
          std::string(GetRegionName(kind_)),
          options_.layout.GetNominalSize(kind_)};
}

Task<> DiskRegion::Mount() {
  const Semaphore::Permit permit = co_await mount_lock_.Acquire();
  if (is_mounted_ || options_.health.failure()) co_return;
  const DiskOwner& owner = options_.owner;
  layout_ = options_.layout.GetRegion(kind_, owner.has_format2_size);
  const Result<> mounted = co_await superblocks_.Mount(
      {.identity = GetIdentity(), .has_format2_size = owner.has_format2_size}, EraseContents());
  if (!mounted) co_return FailDisk(mounted.error());
  is_mounted_ = true;
  layout_ = options_.layout.GetRegion(kind_, HasFormat2Size());
}

Task<Result<>> DiskRegion::EraseContents() {
  const IoContext context{.priority = IoPriority::kUrgentReclaim};
  const Result<> discarded = co_await DiscardParts({0, layout_.GetSize()}, context);
  if (!discarded) co_return discarded;
  const uint64_t size = layout_.GetSize();
  const uint64_t prefix_size =
      std::min(size, kTableAreaSize + AlignDown(size / kTableAreaDivisor, kMiB));
  const uint64_t suffix_size = std::min(size - prefix_size, kTableAreaSize);
  co_return co_await WriteParts(
      {{0, Payload::FromZeros(prefix_size)}, {size - suffix_size, Payload::FromZeros(suffix_size)}},
      context);
}

Task<Result<>> DiskRegion::DiscardParts(ByteRange range, IoContext context) {
  for (const ByteRange part : MapRange(range)) {
    const Result<> discarded = co_await options_.scheduler.Discard(part, context);
    if (!discarded) co_return discarded;
  }
  co_return {};
}

Future<Result<>> DiskRegion::WriteParts(std::vector<WritePiece> pieces, IoContext context) {
  PrefetchObject(options_.scheduler);
  std::optional<WritePiece> split_piece;  // Only one of the disjoint pieces can span both parts.
  for (WritePiece& piece : pieces) {
    const auto [first, second] = MapRange({piece.offset, piece.data.size()});
    piece.offset = first.length > 0 ? first.offset : second.offset;
    if (first.length == 0 || second.length == 0) continue;
    split_piece = {second.offset, piece.data.Slice(first.length, second.length)};
    piece.data = piece.data.Slice(0, first.length);
  }
  if (split_piece) pieces.push_back(*std::move(split_piece));
  return options_.scheduler.WriteDurably(std::move(pieces), context);
}

}  // namespace spindown
