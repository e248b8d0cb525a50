#include "node/garbage_collector.h"

#include <algorithm>
#include <limits>

#include "metadata/records.h"
#include "metadata/schema.h"

namespace spindown {
namespace {

constexpr Duration kMinRoundSpacing = 200ms;
constexpr Duration kRetryDelay = 2s;

// A stream that was added after `state` was read keeps all its records.
uint64_t GetStartIndex(const VolumeState& state, StreamId stream) {
  if (stream >= state.next_stream_id) return 0;
  const auto record = std::ranges::find(state.streams, stream, &StreamRecord::id);
  return record == state.streams.end() ? TruncateLogRequest::kRemoveStream : record->start_index;
}

std::vector<HomeSummary> ListHomes(const CollectedStorage& storage, uint32_t disk_index) {
  return storage.extent_store.ListHomes(disk_index).value_or(std::vector<HomeSummary>());
}

void TruncateStreams(const CollectedStorage& storage, const VolumeState& state) {
  for (const std::unique_ptr<Logger>& logger : storage.loggers) {
    for (const StreamKey key : logger->ListStreams()) {
      if (key.volume == state.id) logger->TruncateStream(key, GetStartIndex(state, key.stream));
    }
  }
}

void DropUnlistedHomes(const CollectedStorage& storage, const VolumeState& state) {
  std::set<HomeId> listed_ids;
  for (const RunState& run : state.runs) {
    for (const HomeRecord& home : run.homes) listed_ids.insert(home.id);
  }
  for (uint32_t index = 0; index < storage.loggers.size(); ++index) {
    for (const HomeSummary& home : ListHomes(storage, index)) {
      if (home.key.volume == state.id && home.key.id < state.next_home_id &&
          !listed_ids.contains(home.key.id)) {
        storage.extent_store.DropHome(index, home.key);
      }
    }
  }
}

void DropDeletedVolume(const CollectedStorage& storage, VolumeId volume) {
  // Without the fence, a paused manager would read the dropped homes as zeros.
  storage.log_fence.RaiseEpoch(volume, std::numeric_limits<Epoch>::max());
  storage.home_fence.RaiseEpoch(volume, std::numeric_limits<Epoch>::max());
  TruncateStreams(storage, {.id = volume, .next_stream_id = std::numeric_limits<StreamId>::max()});
  DropUnlistedHomes(storage, {.id = volume, .next_home_id = std::numeric_limits<HomeId>::max()});
}

void AddStoredVolumes(const CollectedStorage& storage, std::set<VolumeId>& volumes) {
  for (uint32_t index = 0; index < storage.loggers.size(); ++index) {
    for (const HomeSummary& home : ListHomes(storage, index)) volumes.insert(home.key.volume);
  }
  for (const std::unique_ptr<Logger>& logger : storage.loggers) {
    for (const StreamKey key : logger->ListStreams()) volumes.insert(key.volume);
  }
}

}  // namespace

Task<> GarbageCollector::CollectGarbage(CollectedStorage storage, Duration interval) {
  Clock& model_clock = runtime_.model_clock;
  TimePoint next_check_time = model_clock.GetTime();
  for (;;) {
    if (std::exchange(should_check_all_, false) || model_clock.GetTime() >= next_check_time) {
      AddStoredVolumes(storage, pending_volumes_);
      next_check_time = model_clock.GetTime() + (interval / 2) +
                        Duration(runtime_.random.DrawBelow(interval.count()));
    }
    for (const VolumeId volume : std::exchange(pending_volumes_, {})) {
      if (co_await CollectVolume(storage, volume)) continue;
      pending_volumes_.insert(volume);
      co_await runtime_.clock.SleepFor(kRetryDelay);
    }
    co_await runtime_.clock.SleepFor(kMinRoundSpacing);
    if (pending_volumes_.empty() && !should_check_all_) {
      co_await model_clock.WaitUntil(requested_, next_check_time);
    }
  }
}

Task<Result<>> GarbageCollector::CollectVolume(const CollectedStorage& storage, VolumeId volume) {
  const auto state = co_await GetRecord<VolumeState>(metadata_, volume);
  if (state) {
    TruncateStreams(storage, state->record);
    DropUnlistedHomes(storage, state->record);
    co_return {};
  }
  if (!HasError(state, ErrorCode::kNotFound)) co_return ForwardError(state);

  // A new volume has no state until its first manager has started. Its EpochRecord exists before
  // any node learns its ID, and IDs are never reused.
  const Result<KeyValue> epoch = co_await metadata_.GetConfirmed(MakeKey<EpochRecord>(volume));
  if (!epoch) co_return ForwardError(epoch);
  if (epoch->revision != 0) co_return {};
  runtime_.probes.RecordHit("node.deleted_volume_collected");
  DropDeletedVolume(storage, volume);
  co_return {};
}

}  // namespace spindown
