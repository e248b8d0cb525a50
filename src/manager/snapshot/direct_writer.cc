#include "manager/snapshot/direct_writer.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/byte_ranges.h"
#include "manager/reclaim/home_writer.h"

namespace spindown::manager {
namespace {

constexpr Duration kWriterPollInterval = 20ms;
constexpr Duration kWriterTimeout = 2s;

bool HasAvailableHomes(const Run* run) {
  return std::ranges::all_of(run->homes(), [](const Home& home) {
    return home.is_readable && !home.IsOutdated() && home.status->IsAvailable();
  });
}

bool IsReclaimed(const Run* run) { return run->last_version() <= run->min_watermark(); }

bool IsWritable(const Run* run) { return HasAvailableHomes(run) && IsReclaimed(run); }

bool HasBusyHome(const Run* run) {
  return std::ranges::any_of(run->homes(),
                             [](const Home& home) { return home.has_writer || home.is_reserved; });
}

ByteRange GetRange(const WritePiece& piece) { return {piece.offset, piece.data.size()}; }

std::vector<WritePiece> ClipPieces(const std::vector<WritePiece>& pieces, const Run& run) {
  std::vector<WritePiece> parts;
  for (const WritePiece& piece : pieces) {
    if (!GetRange(piece).Overlaps(run.range())) continue;
    const ByteRange part = IntersectRanges(GetRange(piece), run.range());
    parts.push_back({part.offset, piece.data.Slice(part.offset - piece.offset, part.length)});
  }
  return parts;
}

std::unexpected<Error> MakeUnwritableError() {
  return MakeError(ErrorCode::kUnavailable,
                   "a home of the snapshot store is unavailable, is busy or has pending data");
}

}  // namespace

std::vector<Run*> DirectWriter::ListStoreRuns() const {
  std::vector<Run*> store_runs;
  for (Run& run : runs_) {
    if (run.is_internal() && run.range().offset < kCloneBitmapOffset) store_runs.push_back(&run);
  }
  return store_runs;
}

bool DirectWriter::AreHomesAvailable() const {
  return std::ranges::all_of(ListStoreRuns(), HasAvailableHomes);
}

bool DirectWriter::IsStoreReclaimed() const {
  return std::ranges::all_of(ListStoreRuns(), IsReclaimed);
}

std::vector<ScopedCount> DirectWriter::RequestHomes() {
  std::vector<ScopedCount> waits;
  for (Run* const run : ListStoreRuns()) {
    if (std::exchange(run->forced_version, run->last_version()) != run->last_version()) {
      volume_.reclaim_requested().Notify();
    }
    for (const Home& home : run->homes()) {
      if (home.status->power_state != NodePowerState::kOff) continue;
      waits.push_back(volume_.waits().BeginWait(WaitReason::kStoreHome, home.disk));
    }
  }
  return waits;
}

Task<Result<>> DirectWriter::WritePieces(std::vector<WritePiece> pieces) {
  std::vector<Run*> runs = ListStoreRuns();
  std::erase_if(runs, [&](const Run* run) { return ClipPieces(pieces, *run).empty(); });
  return WriteRuns(std::move(runs), std::move(pieces));
}

Task<Result<>> DirectWriter::WriteRuns(std::vector<Run*> runs, std::vector<WritePiece> pieces) {
  const TimePoint deadline = volume_.clock().GetTime() + kWriterTimeout;
  while (std::ranges::any_of(runs, HasBusyHome)) {
    if (volume_.clock().GetTime() >= deadline) co_return MakeUnwritableError();
    co_await volume_.clock().SleepFor(kWriterPollInterval);
  }
  if (!std::ranges::all_of(runs, IsWritable)) co_return MakeUnwritableError();
  // Without all writers, a repair could copy old contents from a home that is not written yet.
  std::map<HomeId, HomeWriter> writers;
  std::map<HomeId, HomeBatch> batches;
  for (Run* const run : runs) {
    for (Home& home : run->homes()) {
      writers.try_emplace(home.id, copies_, *run, home, IoPriority::kUrgentReclaim);
      batches[home.id].SetPieces(ClipPieces(pieces, *run));
    }
  }
  const Version version = write_path_.ReserveVersion();
  // One home at a time, because no log record can restore a sector that a power cut tears in all.
  for (auto& [home_id, batch] : batches) {
    const Result<> written = co_await writers.at(home_id).WriteLastBatch(std::move(batch), version);
    if (!written) co_return written;
  }
  const auto is_written = [&](const Home& home) { return writers.contains(home.id); };
  for (const Run* const run : runs) {
    if (!IsWritable(run) || !std::ranges::all_of(run->homes(), is_written)) {
      co_return MakeUnwritableError();
    }
  }
  for (Run* const run : runs) {
    for (Home& home : run->homes()) {
      run->BeginPass(home, version, volume_.model_clock().GetTime());
      run->CompletePass(home);
    }
  }
  for (const WritePiece& piece : pieces) {
    runs_.MarkWritten(Redirect::Make(GetRange(piece), /*is_zero=*/false, version, {}));
  }
  co_return {};
}

}  // namespace spindown::manager
