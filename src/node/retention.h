#pragma once

#include <set>

#include "logger/log_format.h"
#include "metadata/schema.h"

namespace spindown {

enum class Retention : uint8_t {
  kListed,   // The volume uses the data, or created it after its state was read.
  kDropped,  // A transaction of the volume's manager has removed it.
  kVolumeDeleted,
  kUnlisted,  // The metadata store has no record of it.
};

// What the metadata of one volume ID says about stored homes and streams. It is safe to use after
// the metadata has changed.
class VolumeRetention {
 public:
  // For an ID without a VolumeRecord.
  VolumeRetention(VolumeId id, bool is_deleted);
  VolumeRetention(VolumeRecord record, VolumeState state);

  VolumeId id() const { return record_.id; }
  bool is_deleted() const { return volume_retention_ == Retention::kVolumeDeleted; }

  Retention ClassifyHome(HomeKey key) const;
  Retention ClassifyStream(StreamKey key) const;
  // Requires a stream that is kListed.
  uint64_t GetStartIndex(StreamId stream) const;

 private:
  Retention Classify(VolumeNonce nonce, bool is_listed, bool is_skipped) const;

  Retention volume_retention_ = Retention::kListed;
  VolumeRecord record_;
  VolumeState state_;
  std::set<HomeId> home_ids_;
};

}  // namespace spindown
