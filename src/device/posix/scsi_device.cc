#include "device/posix/scsi_device.h"

#include <algorithm>
#include <functional>

#include "base/byte_ranges.h"
#include "runtime/posix/direct_io.h"

namespace spindown {
namespace {

// Returns the first unreadable sector of `range`, or an empty range once `buffer` has all data.
// The kernel does not pass on the address of a medium error, so that takes single sectors.
Result<ByteRange> ReadSectors(const ScsiDrive& drive, ByteRange range, std::span<char> buffer) {
  const auto read = [&](ByteRange part) {
    return drive.Read(ScsiDrive::kMarginSize + part.offset,
                      buffer.subspan(part.offset - range.offset, part.length));
  };
  Result<> result = read(range);
  if (HasError(result, ErrorCode::kCorrupt)) {
    for (ByteRange sector{range.offset, kMaxPhysicalSectorSize}; range.Contains(sector);
         sector.offset = sector.end()) {
      result = read(sector);
      if (HasError(result, ErrorCode::kCorrupt)) return sector;
      if (!result) break;
    }
  }
  if (!result) return ForwardError(result);
  return ByteRange{};
}

}  // namespace

Task<> ScsiDevice::ExecuteCommand(Task<Result<>> transfer, DeviceCommand& command,
                                  CommandObserver& observer) {
  const TimePoint submission_time = clock_.GetTime();
  const Result<> result = co_await transfer;
  if (!result) command.error = result.error();
  // A drive serves one command at a time.
  const TimePoint start_time = std::max(submission_time, last_completion_time_);
  last_completion_time_ = clock_.GetTime();
  command.service_time = last_completion_time_ - start_time;
  observer.HandleCompletion(command);
}

Task<Result<>> ScsiDevice::ReadRange(DeviceCommand& command) const {
  // A drive with logical blocks of 4 KiB transfers nothing smaller.
  const ByteRange range = command.range;
  const ByteRange sectors = AlignOutward(range, kMaxPhysicalSectorSize);
  const BufferPtr buffer = AllocateAlignedBuffer(sectors.length);
  const Result<ByteRange> unreadable =
      co_await drive_.Call([buffer, sectors](const ScsiDrive& drive) {
        return ReadSectors(drive, sectors, buffer->bytes());
      });
  if (!unreadable) co_return ForwardError(unreadable);
  if (unreadable->length > 0) {
    command.unreadable_range = IntersectRanges(*unreadable, range);
  } else {
    command.data = Payload::FromBuffer(buffer, range.offset - sectors.offset, range.length);
  }
  co_return {};
}

Task<Result<>> ScsiDevice::WriteRange(DeviceCommand& command) const {
  const ByteRange range = command.range;
  const BufferPtr buffer = AllocateAlignedBuffer(range.length);
  std::exchange(command.data, {}).CopyTo(buffer->bytes().first(range.length));
  co_return co_await drive_.Call([buffer, range](const ScsiDrive& drive) {
    return drive.WriteDurably(ScsiDrive::kMarginSize + range.offset,
                              buffer->bytes().first(range.length));
  });
}

Future<Result<DevicePowerState>> ScsiDevice::GetPowerState() {
  return drive_.Call(std::mem_fn(&ScsiDrive::GetPowerState));
}

Future<Result<>> ScsiDevice::SpinUp() {
  return drive_.Call(
      [timeout = spin_up_timeout_](const ScsiDrive& drive) { return drive.SpinUp(timeout); });
}

Future<Result<>> ScsiDevice::SpinDown() { return drive_.Call(std::mem_fn(&ScsiDrive::SpinDown)); }

}  // namespace spindown
