#include "device/file_device.h"

#include <algorithm>
#include <utility>

#include "base/byte_ranges.h"
#include "base/result_macros.h"
#include "device/superblock.h"

namespace spindown {
namespace {

// The writes that are outstanding together share one sync.
constexpr uint32_t kQueueDepth = 256;
constexpr uint64_t kRegionOffset = Superblock::kAreaSize;
constexpr uint64_t kMinHoleSize = 64 * kKiB;
// If no sector at this distance is readable either, an error is not that of one sector.
constexpr uint64_t kProbeDistance = 64 * kKiB;

}  // namespace

FileDevice::FileDevice(Storage& storage, const FileDeviceOptions& options)
    : storage_(storage),
      uses_direct_io_(options.uses_direct_io),
      info_{.identity = options.name, .capacity = options.capacity, .queue_depth = kQueueDepth} {
  const DiskLayout layout(options.capacity, options.log_size);
  for (const RegionKind kind : {RegionKind::kLog, RegionKind::kHomes}) {
    const RegionLayout region = layout.GetRegion(kind, /*has_format2_size=*/true);
    files_[std::to_underlying(kind)] = {
        .size = kRegionOffset + layout.GetRegion(kind, /*has_format2_size=*/false).GetSize(),
        .format2_size = kRegionOffset + region.GetSize()};
    mappings_.insert(mappings_.begin(),
                     {{region.parts[0], kRegionOffset, kind},
                      {region.parts[1], kRegionOffset + region.parts[0].length, kind}});
    mappings_.push_back({region.superblocks[0], 0, kind});
    mappings_.push_back({region.superblocks[1], kRegionOffset / 2, kind});
  }
}

template <typename T>
void FileDevice::CompleteCommand(Result<T> result, const Access& access) {
  if constexpr (!std::is_void_v<T>) {
    if (!result) return tasks_.Spawn(ReadEachSector(access));
    access.command.data = *std::move(result);
  } else if (!result) {
    FailCommand(access.command, std::move(result.error()));
  }
  access.observer.HandleCompletion(access.command);
}

template <typename T>
Task<> FileDevice::AwaitCommand(Future<Result<T>> operation, Access access) {
  CompleteCommand(co_await operation, access);
}

Task<> FileDevice::ReadEachSector(Access access) {
  const auto& [command, observer, range, kind] = access;
  const RegionFile& region_file = files_[std::to_underlying(kind)];
  for (uint64_t offset = range.offset; offset < range.end();) {
    const ByteRange sector =
        GetAlignedPrefix(MakeRange(offset, range.end()), kMaxPhysicalSectorSize);
    const Result<Payload> data = co_await region_file.file->Read({&sector, 1});
    if (data) {
      command.data.Append(*data);
      offset = sector.end();
      continue;
    }
    command.data = {};
    // ext4 cannot read the new blocks of a failed sync, which can span several MiB.
    for (const uint64_t other_offset :
         {offset - kProbeDistance, offset + kProbeDistance, uint64_t{0}}) {
      const ByteRange other{other_offset, kSectorSize};
      if (other_offset < region_file.size && co_await region_file.file->Read({&other, 1})) {
        command.unreadable_range = {command.range.offset + offset - range.offset, sector.length};
      }
    }
    if (command.unreadable_range.length == 0) FailCommand(command, data.error());
    break;
  }
  observer.HandleCompletion(command);
}

void FileDevice::FailCommand(DeviceCommand& command, Error error) {
  command.error = std::move(error);
  // A File stays failed after a failed sync, and an operator may replace either file.
  for (RegionFile& region_file : files_) region_file.opened_size = 0;
}

std::pair<RegionKind, ByteRange> FileDevice::MapToFile(ByteRange range) const {
  const auto mapping = std::ranges::find_if(
      mappings_, [&](const Mapping& entry) { return entry.device_range.Contains(range); });
  SPINDOWN_CHECK(mapping != mappings_.end());
  return {mapping->kind,
          {mapping->file_offset + range.offset - mapping->device_range.offset, range.length}};
}

bool FileDevice::IsHole(ByteRange range) const {
  const auto [kind, file_range] = MapToFile(range);
  const RegionFile& region_file = files_[std::to_underlying(kind)];
  return region_file.opened_size > 0 && region_file.file->IsHole(file_range);
}

template <typename Start>
void FileDevice::Execute(DeviceCommand& command, CommandObserver& observer, Start start) {
  const auto [kind, range] = MapToFile(command.range);
  const RegionFile& region_file = files_[std::to_underlying(kind)];
  // A read of a superblock must not extend the file, which may have another owner.
  const uint64_t min_size = std::max(range.end(), command.data.empty() ? 0 : region_file.size);
  if (min_size > region_file.opened_size) {
    if (const Result<> opened = OpenFile(kind, min_size); !opened) {
      FailCommand(command, opened.error());
      return observer.HandleCompletion(command);
    }
  }
  const Access access{command, observer, range, kind};
  auto operation = start(*region_file.file, range, kind);
  if (operation.is_ready()) {
    CompleteCommand(operation.operator co_await().await_resume(), access);
  } else {
    tasks_.Spawn(AwaitCommand(std::move(operation), access));
  }
}

void FileDevice::Read(DeviceCommand& command, CommandObserver& observer) {
  Execute(command, observer, [&](File& file, ByteRange range, RegionKind /*kind*/) {
    if (command.is_verification) file.EvictCache(range);
    return file.Read({&range, 1});
  });
}

void FileDevice::WriteDurably(DeviceCommand& command, CommandObserver& observer) {
  Execute(command, observer, [&](File& file, ByteRange range, RegionKind kind) {
    if (kind == RegionKind::kHomes && range.length >= kMinHoleSize && command.data.IsAllZeros()) {
      return file.Discard(range);
    }
    std::vector<WritePiece> pieces;
    pieces.push_back({range.offset, std::move(command.data)});
    return file.WriteDurably(std::move(pieces));
  });
}

void FileDevice::Discard(DeviceCommand& command, CommandObserver& observer) {
  Execute(command, observer, [](File& file, ByteRange range, RegionKind kind) {
    if (kind == RegionKind::kHomes) return file.Discard(range);
    // A log reuses its space, and syncs faster if it keeps its blocks.
    file.AdviseUnneeded(range);
    return MakeReadyFuture(Result<>());
  });
}

Result<> FileDevice::OpenFile(RegionKind kind, uint64_t min_size) {
  RegionFile& region_file = files_[std::to_underlying(kind)];
  uint64_t size = min_size <= region_file.size ? region_file.size : region_file.format2_size;
  if (min_size <= kRegionOffset) size = kRegionOffset;
  SPINDOWN_ASSIGN_OR_RETURN(
      region_file.file,
      storage_.OpenFile(fmt::format("{}.{}", info_.identity, GetRegionName(kind)), size));
  if (uses_direct_io_) region_file.file->EnableDirectIo();
  region_file.opened_size = size;
  return {};
}

}  // namespace spindown
