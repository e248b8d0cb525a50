#include "node/retention.h"

#include <algorithm>

namespace spindown {

VolumeRetention::VolumeRetention(VolumeId id, bool is_deleted)
    : volume_retention_(is_deleted ? Retention::kVolumeDeleted : Retention::kUnlisted),
      record_{.id = id} {}

VolumeRetention::VolumeRetention(VolumeRecord record, VolumeState state)
    : record_(std::move(record)), state_(std::move(state)) {
  for (const RunState& run : state_.runs) {
    for (const HomeRecord& home : run.homes) home_ids_.insert(home.id);
  }
}

Retention VolumeRetention::ClassifyHome(HomeKey key) const {
  return Classify(key.volume_nonce, key.id >= state_.next_home_id || home_ids_.contains(key.id),
                  record_.skipped_home_ids.Contains(key.id));
}

Retention VolumeRetention::ClassifyStream(StreamKey key) const {
  const bool is_listed = key.stream >= state_.next_stream_id ||
                         std::ranges::count(state_.streams, key.stream, &StreamRecord::id) > 0;
  return Classify(key.volume_nonce, is_listed, record_.skipped_stream_ids.Contains(key.stream));
}

uint64_t VolumeRetention::GetStartIndex(StreamId stream) const {
  const auto record = std::ranges::find(state_.streams, stream, &StreamRecord::id);
  return record == state_.streams.end() ? 0 : record->start_index;
}

Retention VolumeRetention::Classify(VolumeNonce nonce, bool is_listed, bool is_skipped) const {
  if (volume_retention_ != Retention::kListed) return volume_retention_;
  if (nonce != record_.nonce) return Retention::kUnlisted;
  if (is_listed) return Retention::kListed;
  return is_skipped ? Retention::kUnlisted : Retention::kDropped;
}

}  // namespace spindown
