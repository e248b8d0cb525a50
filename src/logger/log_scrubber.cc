#include "logger/log_scrubber.h"

#include <algorithm>

#include "base/payload_cursor.h"
#include "logger/log_recovery.h"

namespace spindown {
namespace {

constexpr IoContext kContext{.extends_idle_timeout = false, .is_verification = true};

}  // namespace

LogScrubber::LogScrubber(LogScrubberOptions options)
    : options_(std::move(options)), metadata_time_(GetWallTime()) {
  tasks_.Spawn(RunLoop());
}

std::optional<WallTime> LogScrubber::GetOldestVerificationTime() const {
  const Logger& logger = options_.logger;
  if (!logger.is_loaded()) return std::nullopt;
  const WallTime now = GetWallTime();
  if (logger.GetLiveBytes() == 0) return now;
  if (!verified_time_) return std::nullopt;
  return *verified_time_ > now ? ScrubSchedule::kInvalidTime
                               : std::min(*verified_time_, metadata_time_);
}

void LogScrubber::UpdateVerificationTime() {
  const WallTime now = GetWallTime();
  if (verified_time_ > now) verified_time_ = ScrubSchedule::kInvalidTime;
  if (options_.logger.GetLiveBytes() == 0) verified_time_ = now;
}

const StreamIndex* LogScrubber::FindStream(StreamKey key) const {
  const auto& streams = options_.logger.index().streams();
  const auto entry = streams.find(key);
  return entry == streams.end() ? nullptr : &entry->second.index;
}

std::optional<PieceBlocks> LogScrubber::LocateRecord(RecordId record) const {
  const StreamIndex* const stream = FindStream(record.first);
  if (stream == nullptr) return std::nullopt;
  const std::optional<LogPiece> piece = stream->FindRecord(record.second);
  return piece ? stream->LocatePiece(*piece) : std::nullopt;
}

std::set<LogScrubber::RecordId> LogScrubber::ListLiveRecords(SegmentSequence sequence) const {
  std::set<RecordId> records;
  for (const auto& [key, stream] : options_.logger.index().streams()) {
    const StreamIndex& entries = stream.index;
    const uint64_t end_index = entries.FindEndIndex(sequence).value_or(0);
    for (uint64_t index = entries.FindEndIndex(sequence - 1).value_or(entries.start_index());
         index < end_index; ++index) {
      if (entries.FindRecord(index)) records.emplace_hint(records.end(), key, index);
    }
  }
  return records;
}

bool LogScrubber::IsPassDue(WallTime now) const {
  const ScrubSchedule& schedule = options_.schedule;
  return scanned_mismatch_count_ != options_.logger.mismatch_count() ||
         (schedule.is_enabled() && (!verified_time_ || schedule.IsDue(*verified_time_, now)));
}

Task<> LogScrubber::RunLoop() {
  Logger& logger = options_.logger;
  const ScrubSchedule& schedule = options_.schedule;
  while (true) {
    co_await options_.runtime.model_clock.WaitFor(logger.mismatch_found(),
                                                  ScrubSchedule::kPollInterval);
    if (!logger.is_loaded()) continue;
    UpdateVerificationTime();
    const WallTime now = GetWallTime();
    bool is_complete = false;
    if (IsSpinning(options_.device.GetState())) {
      if (!pass_ && IsPassDue(now)) {
        scanned_mismatch_count_ = logger.mismatch_count();
        pass_ = Pass{.start_time = now, .last_sequence = logger.index().segments().last_sequence()};
      }
      if (pass_) {
        is_complete = co_await ContinuePass();
      } else if (schedule.is_enabled() &&
                 std::chrono::abs(now - metadata_time_) >= schedule.GetUnknownAgeTimeout()) {
        // A log without live records needs no pass, but its next records depend on its metadata.
        co_await RepairMetadata();
      }
    }
    if (co_await ReportDamage() && is_complete) {
      options_.runtime.probes.RecordHit("logger.log_scrubbed");
      verified_time_ = std::exchange(pass_, std::nullopt)->start_time;
    }
  }
}

Task<bool> LogScrubber::RepairMetadata() {
  Logger& logger = options_.logger;
  const uint64_t mismatch_count = logger.mismatch_count();
  if (!IsSpinning(options_.device.GetState()) || !co_await options_.device.VerifySuperblock()) {
    co_return false;
  }
  if (logger.index().segments().open_segment() && !co_await logger.RewriteTable()) co_return false;
  repaired_mismatch_count_ = mismatch_count;
  metadata_time_ = GetWallTime();
  co_return true;
}

Task<bool> LogScrubber::ContinuePass() {
  const Logger& logger = options_.logger;
  if (!co_await RepairMetadata()) co_return false;
  while (logger.is_loaded() && pass_->next_sequence <= pass_->last_sequence) {
    const SegmentAllocator& segments = logger.index().segments();
    auto [sequence, segment] = segments.FindNextSegment(pass_->next_sequence);
    if (sequence == segments.last_sequence()) segment.summary = {logger.head().offset, 0};
    if (!co_await VerifySegment(sequence, segment)) co_return false;
    pass_->next_sequence = sequence + 1;
    co_await ReportDamage();
  }
  co_return logger.is_loaded();
}

Task<bool> LogScrubber::VerifySegment(SegmentSequence sequence, SegmentDescriptor segment) {
  std::set<RecordId> missing_records = ListLiveRecords(sequence);
  if (missing_records.empty()) co_return true;
  std::vector<RecordId> found_records;  // In the order of their offsets.
  {
    const auto groups = co_await ReadSegmentGroups(options_.device, segment, kContext);
    if (!groups) co_return false;
    for (const GroupTrailer& group : *groups) {
      for (const RecordDescriptor& record : group.records) {
        const RecordId id(record.key, record.index);
        if (missing_records.erase(id) > 0) found_records.push_back(id);
      }
    }
  }
  for (const RecordId& record : missing_records) RecordDamage(record);
  for (std::span<const RecordId> remaining = found_records; !remaining.empty();) {
    if (repaired_mismatch_count_ != options_.logger.mismatch_count() &&
        !co_await RepairMetadata()) {
      co_return false;
    }
    if (!co_await VerifyNextRecords(remaining)) co_return false;
  }
  co_return true;
}

Task<bool> LogScrubber::VerifyNextRecords(std::span<const RecordId>& records) {
  std::vector<std::pair<RecordId, LogChecksums>> batch;
  ByteRanges ranges;
  for (uint64_t size = 0; !records.empty() && size < ScrubSchedule::kBusyReadSize;
       records = records.subspan(1)) {
    std::optional<PieceBlocks> blocks = LocateRecord(records.front());
    if (!blocks) continue;
    size += ranges.emplace_back(blocks->log_range).length;
    batch.emplace_back(records.front(), std::move(blocks->checksums));
  }
  if (batch.empty()) co_return true;
  if (!IsSpinning(options_.device.GetState())) co_return false;

  Clock& clock = options_.runtime.model_clock;
  const TimePoint start_time = clock.GetTime();
  const Result<Payload> data = co_await options_.device.Read(ranges, kContext);
  if (!data) co_return false;
  PayloadCursor cursor(*data);
  for (size_t index = 0; const auto& [record, checksums] : batch) {
    if (!MatchesLogChecksums(cursor.Take(ranges[index++].length), checksums)) RecordDamage(record);
  }
  const bool is_urgent =
      verified_time_ && options_.schedule.IsUrgent(*verified_time_, GetWallTime());
  if (!options_.device.IsIdle() && !is_urgent) {
    co_await clock.SleepFor(ScrubSchedule::GetBusyPause(clock.GetTime() - start_time));
  }
  co_return true;
}

// ReportDamage ignores a record that was truncated during its read, whose segment may be reused.
void LogScrubber::RecordDamage(RecordId record) {
  StreamDamage& damage = damaged_streams_[record.first];
  damage = {.last_index = std::max(damage.last_index, record.second)};
}

Task<bool> LogScrubber::ReportDamage() {
  std::erase_if(damaged_streams_, [this](const auto& entry) {
    const StreamIndex* const stream = FindStream(entry.first);
    return stream == nullptr || !stream->FindRecord(entry.second.last_index);
  });
  bool are_all_reported = true;
  for (auto& [key, damage] : damaged_streams_) {
    // A manager keeps the damage only in memory, so its successor needs the report too.
    const ReleaseLogRequest request{.volume = key.volume,
                                    .stream = key.stream,
                                    .end_index = damage.last_index + 1,
                                    .fill_fraction = 1,
                                    .is_damaged = true};
    if (co_await options_.report_damage(request)) damage.is_reported = true;
    are_all_reported &= damage.is_reported;
  }
  co_return are_all_reported;
}

}  // namespace spindown
