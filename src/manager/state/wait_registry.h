#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <utility>

#include "rpc/control_messages.h"

namespace spindown::manager {

struct CountDecrementer {
  void operator()(uint32_t* count) const { --*count; }
};
// One unit of a counter, subtracted on destruction.
using ScopedCount = std::unique_ptr<uint32_t, CountDecrementer>;

inline ScopedCount IncrementScoped(uint32_t& count) { return ScopedCount(&++count); }

enum class WaitReason : uint8_t {
  kSpinUp,       // A read waits for a disk.
  kReadSource,   // A read waits for the node of a disk.
  kLogIndex,     // The recovery waits for the log on a disk.
  kLogNode,      // The recovery waits for the node of a disk.
  kLogDisk,      // The recovery waits for a disk that has failed.
  kLastLog,      // Like the last two, but the other member of the stream has lost records.
  kLostRecords,  // Neither member of a stream has some of its committed records.
  kLogPair,
  kLogSpace,
  kReclaim,
  kQuiesce,
  kMetadata,
  kMemory,
  kCut,
  kSnapshotSpace,
  kPreservation,
  kSnapshotLogSpace,
  kStoreHome,  // A direct preservation waits for the node of a disk.
  kCloneOrigin,
  kLostRevertSnapshot,
  kReservation,
};

// Counts what the requests and the recovery of one volume wait for, for its report.
class WaitRegistry {
 public:
  explicit WaitRegistry(const std::function<void()>& request_report)
      : request_report_(request_report) {}

  // The wait lasts until the result is destroyed. The first wait of its kind requests a report.
  ScopedCount BeginWait(WaitReason reason, DiskId disk = {});
  bool HasWait(WaitReason reason) const;
  void set_last_wake_reason(std::string reason) { last_wake_reason_ = std::move(reason); }
  // Fills the reasons, `needed_nodes` and the waiting counts of the existing `home_disks`.
  void AddToReport(VolumeReport& report) const;

 private:
  const std::function<void()>& request_report_;
  std::map<std::pair<WaitReason, DiskId>, uint32_t> wait_counts_;
  std::string last_wake_reason_;
};

}  // namespace spindown::manager
