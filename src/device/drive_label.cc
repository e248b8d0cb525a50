#include "device/drive_label.h"

#include <algorithm>

#include "base/device_info.h"
#include "base/protobuf.h"
#include "base/result_macros.h"
#include "device/envelope.h"

namespace spindown {
namespace {

constexpr EnvelopeFormat kFormat{.magic = "SPINLABL", .version = 1};

bool IsAbsent(const std::string& wwn, std::span<const LabelledDrive> drives) {
  return std::ranges::count(drives, wwn, &LabelledDrive::wwn) == 0;
}

void AddUnusedDrive(const LabelledDrive& drive, std::span<const LabelledDrive> drives,
                    DriveLabel& label) {
  if (drive.is_log_device && !label.log_device_index) {
    label.log_device_index = label.wwns.size();
    label.log_device_capacity = drive.capacity;
    label.wwns.push_back(drive.wwn);
    return;
  }
  if (drive.capacity < (drive.is_log_device ? label.log_device_capacity : label.capacity)) return;
  for (uint32_t index = 0; index < label.wwns.size(); ++index) {
    const bool has_same_role = drive.is_log_device == (index == label.log_device_index);
    if (!has_same_role || !IsAbsent(label.wwns[index], drives)) continue;
    label.wwns[index] = drive.wwn;
    return;
  }
  if (!drive.is_log_device) label.wwns.push_back(drive.wwn);
}

}  // namespace

Payload EncodeDriveLabel(const DriveLabel& label) {
  Payload stored = kFormat.Wrap(EncodeProtobuf(label));
  stored.PadWithZeros(kMaxPhysicalSectorSize);
  return stored;
}

Result<DriveLabel> DecodeDriveLabel(const Payload& stored) {
  SPINDOWN_ASSIGN_OR_RETURN(const std::string body, kFormat.Unwrap(stored));
  return DecodeProtobuf<DriveLabel>(body);
}

Result<DriveLabel> AssembleArray(std::span<const LabelledDrive> drives, uint64_t new_array_id,
                                 uint64_t new_capacity) {
  const LabelledDrive& newest = *std::ranges::max_element(
      drives, {}, [](const LabelledDrive& drive) { return drive.label.sequence; });
  DriveLabel label = newest.label;
  if (label.is_unused()) {
    const LabelledDrive& smallest = *std::ranges::min_element(
        drives, {},
        [](const LabelledDrive& drive) { return std::pair(drive.is_log_device, drive.capacity); });
    if (new_capacity > smallest.capacity) {
      return MakeError(ErrorCode::kInvalidArgument, "disk.capacity={} exceeds the {} bytes of {}",
                       new_capacity, smallest.capacity, smallest.wwn);
    }
    label = {.array_id = new_array_id,
             .capacity = new_capacity != 0 ? new_capacity : smallest.capacity};
  }

  for (const LabelledDrive& drive : drives) {
    if (!drive.label.is_unused() && drive.label.array_id != label.array_id) {
      return MakeError(ErrorCode::kInvalidArgument, "drives {} and {} belong to different nodes",
                       newest.wwn, drive.wwn);
    }
    const size_t index = std::ranges::find(drive.label.wwns, drive.wwn) - drive.label.wwns.begin();
    if (index < std::min(drive.label.wwns.size(), label.wwns.size()) &&
        IsAbsent(label.wwns[index], drives) && std::ranges::count(label.wwns, drive.wwn) == 0) {
      label.wwns[index] = drive.wwn;
    }
  }
  for (const LabelledDrive& drive : drives) {
    if (drive.label.is_unused() && std::ranges::count(label.wwns, drive.wwn) == 0) {
      AddUnusedDrive(drive, drives, label);
    }
  }
  if (label != newest.label) ++label.sequence;
  return label;
}

}  // namespace spindown
