#include "manager/recovery.h"

#include <algorithm>
#include <utility>

#include "manager/stream_recovery.h"

namespace spindown::manager {
namespace {

// The event loop serves heartbeats and other volumes after this many records.
constexpr size_t kRecordsPerTimeSlice = 65536;
constexpr Duration kTimeSliceGap = 100us;

}  // namespace

Task<> Recovery::RecoverVolume() {
  DropStreamsOfInterruptedRecoveries();
  std::vector<Stream*> old_streams;
  for (auto& [stream_id, stream] : volume_.streams) {
    if (stream.epoch < volume_.epoch()) old_streams.push_back(&stream);
  }
  TaskScope recoveries;
  for (Stream* const stream : old_streams) recoveries.Spawn(RecoverStream(*stream));
  co_await recoveries.Join();
  co_await RelogTails();
  co_await RebuildRedirectMaps();

  for (Stream* const stream : old_streams) stream->end_index = stream->committed_end_index;
  committer_.EnableTruncation();
  co_await committer_.Commit();
}

// A manager seals all earlier streams before it serves. The streams of epochs after an open one
// therefore hold only copies of tails that still exist, and would use up the recovery reserve.
void Recovery::DropStreamsOfInterruptedRecoveries() {
  Epoch first_open_epoch = volume_.epoch();
  for (const auto& [stream_id, stream] : volume_.streams) {
    if (!stream.end_index) first_open_epoch = std::min(first_open_epoch, stream.epoch);
  }
  const size_t dropped_count = std::erase_if(volume_.streams, [&](const auto& entry) {
    return first_open_epoch < entry.second.epoch && entry.second.epoch < volume_.epoch();
  });
  if (dropped_count == 0) return;
  volume_.RecordProbe("manager.interrupted_recovery_dropped");
  committer_.RequestCommit();
}

Task<> Recovery::RecoverStream(Stream& stream) {
  StreamRecovery recovery(volume_, stream);
  const RecoveredStream recovered = co_await recovery.Recover();
  std::vector<Redirect>& records = records_[stream.id];
  for (const LogIndexEntry& entry : recovered.committed_entries) {
    if (IsReclaimed(entry.range, entry.version)) continue;
    records.push_back(
        Redirect::Make(entry.range, entry.is_zero, entry.version, {stream.id, entry.index}));
  }
  for (const LogRecord& record : recovered.tail) {
    if (IsReclaimed(record.range, record.version)) continue;
    tail_records_[{record.version, record.range}] = record;
  }
}

Task<> Recovery::RelogTails() {
  for (const auto& [stream_id, records] : records_) {
    for (const Redirect& record : records) tail_records_.erase({record.version, record.range()});
  }
  for (const auto& [key, record] : tail_records_) {
    volume_.RecordProbe("manager.recovery_relogged");
    if (writer_.IsWindowFull()) co_await writer_.AwaitCommits();
    writer_.AppendCopy(record, AppendClass::kRecovery, *this);
  }
  co_await writer_.AwaitCommits();
}

void Recovery::HandleCommit(const LogRecord& record, LogLocation location) {
  records_[location.stream].push_back(
      Redirect::Make(record.range, record.data.empty(), record.version, location));
}

// The record that superseded such a record may have been truncated, so it must be ignored.
bool Recovery::IsReclaimed(ByteRange range, Version version) const {
  return version <= volume_.FindRun(range.offset).min_watermark();
}

Task<> Recovery::RebuildRedirectMaps() {
  // Of the copies of one version the last is kept: that in the newest stream with intact members.
  std::vector<std::vector<Redirect>> run_records(volume_.runs.size());
  for (const bool needs_evacuation : {true, false}) {
    for (auto& [stream_id, records] : records_) {
      if (volume_.streams.at(stream_id).NeedsEvacuation() != needs_evacuation) continue;
      for (const Redirect& record : std::exchange(records, {})) {
        run_records[volume_.FindRunIndex(record.offset)].push_back(record);
      }
    }
  }
  const TimePoint model_time = volume_.model_clock.GetTime();
  size_t applied_count = 0;
  for (std::vector<Redirect>& records : run_records) {
    if (!std::ranges::is_sorted(records, {}, &Redirect::version)) {
      std::ranges::stable_sort(records, {}, &Redirect::version);
    }
    for (const Redirect& record : std::exchange(records, {})) {
      volume_.ApplyRecord(record, model_time);
      if (++applied_count % kRecordsPerTimeSlice == 0)
        co_await volume_.clock.SleepFor(kTimeSliceGap);
    }
  }
}

}  // namespace spindown::manager
