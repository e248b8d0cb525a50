#include "manager/repair/home_repair.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "manager/state/byte_ranges.h"

namespace spindown::manager {
namespace {

constexpr Duration kRepairTimeSlice = 2s;  // Model time.

// A power cut can tear what is rewritten, and no log covers it, so `batch` has no intact sector.
Task<Result<>> RewriteSectors(VolumeContext& volume, HomeWriter& writer, HomeBatch batch) {
  if (batch.IsEmpty()) co_return {};
  const Result<> written = co_await writer.WriteLastBatch(std::move(batch), {});
  if (written) volume.RecordProbe("manager.home_repaired");
  co_return written;
}

void MarkDamaged(VolumeContext& volume, Home& home) {
  if (!home.HasData() || std::exchange(home.is_damaged, true)) return;
  spdlog::warn("volume {}: home {} on disk {} of {} has damaged sectors and must be scanned",
               volume.id(), home.id, home.disk.index, FormatNodeName(home.disk.node));
  home.scanned_size = 0;
  volume.conditions_changed().Notify();
}

Task<Result<>> RepairReportedRange(VolumeContext& volume, const VolumeState& stored_state,
                                   HomeWriter& writer) {
  const ByteRange range = writer.GetHome().damaged_ranges.front();
  HomeBatch batch(volume.host().GetTuning(*writer.GetHome().status).background_batch);
  const Result<> searched = co_await writer.AddDamagedSectors(range, batch);
  if (!searched) co_return searched;
  batch.AllowZeroFill(RangeSet(stored_state.lost_ranges));
  std::erase_if(writer.GetHome().damaged_ranges,
                [&](ByteRange other) { return range.Contains(other); });
  if (!batch.IsEmpty()) MarkDamaged(volume, writer.GetHome());
  const Result<> written = co_await RewriteSectors(volume, writer, std::move(batch));
  if (!written) writer.GetHome().scanned_size = 0;  // The scan may have passed `range`.
  co_return written;
}

}  // namespace

bool IsRepairDue(const Home& home) {
  return !home.damaged_ranges.empty() &&
         (home.status->IsSpinning() || home.status->AllowsBackgroundIo());
}

Task<Result<>> RepairReportedRanges(VolumeContext& volume, const VolumeState& stored_state,
                                    HomeWriter& writer) {
  const TimePoint deadline = volume.model_clock().GetTime() + kRepairTimeSlice;
  Result<> status;
  while (status && IsRepairDue(writer.GetHome()) && volume.model_clock().GetTime() < deadline) {
    status = co_await RepairReportedRange(volume, stored_state, writer);
  }
  co_return status;
}

Result<> ScheduleScan(VolumeContext& volume, RunTable& runs,
                      const ReportHomeDamageRequest& report) {
  if (report.volume_nonce != volume.record().nonce) return {};
  for (Run& run : runs) {
    Home* const home = run.FindHome(report.home_id);
    if (home == nullptr || !run.range().Contains(report.range)) continue;
    if (!home->HasData()) {
      return MakeError(ErrorCode::kUnavailable, "home {} is incomplete", report.home_id);
    }
    MarkDamaged(volume, *home);
    home->scanned_size = std::min(home->scanned_size, report.range.offset - run.range().offset);
    volume.reclaim_requested().Notify();
  }
  return {};
}

bool IsScanDue(const Run& run, const Home& home) {
  if (!home.is_readable || !home.is_damaged || !home.status->AllowsBackgroundIo()) return false;
  const auto is_source = [&](const Home& other) {
    return other.id != home.id && other.is_readable;
  };
  return std::ranges::none_of(run.homes(), is_source) ||
         std::ranges::any_of(run.homes(), [&](const Home& other) {
           return is_source(other) && other.status->IsAvailable();
         });
}

Task<Result<>> ScanNextRange(VolumeContext& volume, const Run& run, HomeWriter& writer) {
  const BatchLimits limits = volume.host().GetTuning(*writer.GetHome().status).background_batch;
  const uint64_t scanned_size = writer.GetHome().scanned_size;
  const auto offset = co_await writer.SkipUnwrittenSpace(run.range().offset + scanned_size);
  if (!offset) co_return ForwardError(offset);
  const ByteRange range{*offset, std::min(limits.data_size, run.range().end() - *offset)};
  HomeBatch batch(limits);
  Result<> status = co_await writer.AddDamagedSectors(range, batch);
  if (status) status = co_await RewriteSectors(volume, writer, std::move(batch));
  if (!status) co_return status;

  Home& home = writer.GetHome();
  // ScheduleScan may have moved the scan back meanwhile.
  if (home.scanned_size == scanned_size) home.scanned_size = range.end() - run.range().offset;
  if (home.scanned_size < run.range().length) co_return {};
  volume.RecordProbe("manager.home_scanned");
  home.is_damaged = false;
  volume.conditions_changed().Notify();
  co_return {};
}

}  // namespace spindown::manager
