#pragma once

#include <fmt/core.h>

#include <compare>
#include <cstdint>
#include <string>

namespace spindown {

using NodeId = uint32_t;    // Starts at 1 and is never reused. 0 means no node.
using VolumeId = uint32_t;  // Starts at 1 and is never reused.
using Epoch = uint32_t;     // Incremented each time a manager takes over a volume.
using BootId = uint64_t;    // Incremented in the metadata store each time a node starts.

// Drawn at random for each new volume, and stored with its homes and streams. It distinguishes two
// volumes even if a restore of old metadata issues their VolumeId twice. 0 before release 0.2.
using VolumeNonce = uint32_t;

inline std::string FormatNodeName(NodeId node) { return fmt::format("n{:02}", node); }

struct DiskId {
  NodeId node = 0;
  uint32_t index = 0;
  auto operator<=>(const DiskId&) const = default;
};

// Orders the writes of one volume: the epoch in the high 24 bits, a sequence in the low 40 bits.
// The default value precedes every write.
struct Version {
  static constexpr unsigned kSequenceBits = 40;
  static constexpr uint64_t kMaxSequence = (uint64_t{1} << kSequenceBits) - 1;
  static constexpr Epoch kMaxEpoch = (Epoch{1} << (64 - kSequenceBits)) - 1;

  uint64_t value = 0;

  static constexpr Version Make(Epoch epoch, uint64_t sequence) {
    return {(uint64_t{epoch} << kSequenceBits) | sequence};
  }
  constexpr Epoch epoch() const { return static_cast<Epoch>(value >> kSequenceBits); }
  constexpr uint64_t sequence() const { return value & kMaxSequence; }
  auto operator<=>(const Version&) const = default;
};

inline constexpr Version kLatestVersion{UINT64_MAX};  // Follows every write.

// Both are unique within a volume, ascending, start at 1 and are never reused.
using StreamId = uint32_t;
using HomeId = uint32_t;

// Identifies a home on its disk.
struct HomeKey {
  VolumeId volume = 0;
  VolumeNonce volume_nonce = 0;
  HomeId id = 0;
  auto operator<=>(const HomeKey&) const = default;
};

struct StreamProgress {
  StreamId stream = 0;
  uint64_t committed_end_index = 0;
};

// The enumerations below are part of the wire and metadata formats: append values at the end.

enum class VolumeClass : uint8_t { kStandard, kLatency, kArchive, kSpinning };

enum class NodePowerState : uint8_t { kOn, kDraining, kOff, kBooting, kFailed };

enum class DiskState : uint8_t {
  kActive,
  kIdle,
  kSpinningUp,
  kSpinningDown,
  kStandby,
  kOff,
  kFailed,
};

constexpr bool IsSpinning(DiskState state) {
  return state == DiskState::kActive || state == DiskState::kIdle;
}

// Disk scheduling classes, most urgent first.
enum class IoPriority : uint8_t { kClientRead, kLogAppend, kUrgentReclaim, kBackground };

}  // namespace spindown
