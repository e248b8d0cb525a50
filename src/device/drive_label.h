#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/payload.h"
#include "base/result.h"

namespace spindown {

inline constexpr size_t kMaxDriveCount = 64;

// Marks a drive as formatted, and lists the drives of its node; see docs/design/formats/disk.md.
struct DriveLabel {
  uint64_t array_id = 0;          // Random, and shared by the drives of a node. 0 on an unused one.
  uint64_t sequence = 0;          // The label with the highest one describes the array.
  uint64_t capacity = 0;          // The bytes that the node uses of each drive.
  std::vector<std::string> wwns;  // By disk index.
  // The index of the log device, and the bytes that the node uses of it instead of `capacity`.
  std::optional<uint32_t> log_device_index;
  uint64_t log_device_capacity = 0;

  bool is_unused() const { return array_id == 0; }
  bool operator==(const DriveLabel&) const = default;
};

// The result is one physical sector.
Payload EncodeDriveLabel(const DriveLabel& label);
// Fails like EnvelopeFormat::Unwrap.
Result<DriveLabel> DecodeDriveLabel(const Payload& stored);

struct LabelledDrive {
  std::string wwn;
  uint64_t capacity = 0;
  DriveLabel label;
  bool is_log_device = false;  // Counts only for an unused drive.
};

// Returns the label for the array of `drives`, which must not be empty. A drive keeps its index. An
// unused one takes the lowest index whose drive is absent, or a new index; it is left out if it is
// too small. A replaced drive that returns regains its index if its replacement is absent, and is
// left out otherwise. The index of the log device is only for an unused drive with `is_log_device`,
// and such a drive takes no other. The first of `drives` must not be one.
//
// If all drives are unused, the array gets `new_array_id`, and `new_capacity` or, if that is 0, the
// capacity of the smallest drive other than the log device.
Result<DriveLabel> AssembleArray(std::span<const LabelledDrive> drives, uint64_t new_array_id,
                                 uint64_t new_capacity);

}  // namespace spindown
