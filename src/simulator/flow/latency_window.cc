#include "simulator/flow/latency_window.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "logger/group_pacer.h"
#include "runtime/virtual/virtual_process.h"
#include "simulator/flow/flow_parameters.h"
#include "simulator/hardware/simulated_disks.h"

namespace spindown::flow {
namespace {

constexpr Duration kWarmUpTime = 200ms;
constexpr Duration kWindowDuration = 10s;
// At this rate a read rarely meets another one, so it stands for all lower rates.
constexpr double kMinReadRate = 2;
constexpr uint64_t kAlignment = 4 * kKiB;
constexpr size_t kPiecesPerBatch = 64;
constexpr uint64_t kPieceSize = 32 * kKiB;

Config SelectOneDisk(Config config) {
  config.node.disk_count = 1;
  return config;
}

class WindowRun {
 public:
  WindowRun(const Config& config, const LatencyWindow& window, uint64_t seed)
      : window_(window),
        world_(seed),
        storage_(world_, {.holds_tags = true, .max_latency = 0s}),
        process_(world_, "window:1", &storage_),
        disks_(process_.runtime(), SelectOneDisk(config)),
        disk_(disks_.GetDisk(0)),
        pacer_(disk_.GetInfo().access) {
    disks_.SetOwner(/*cluster_id=*/1, /*node=*/1);
  }

  std::vector<Duration> Run() && {
    SPINDOWN_CHECK(world_.RunToCompletion(disk_.GetHomeRegion().ReadGeneration()).has_value());
    SPINDOWN_CHECK(world_.RunToCompletion(disk_.GetLogRegion().ReadGeneration()).has_value());
    if (window_.append_rate > 0) {
      load_.Spawn(GenerateAppends());
      load_.Spawn(CommitGroups());
    }
    if (window_.background_share > 0) load_.Spawn(RunBackgroundWork());
    world_.RunToCompletion(IssueReads());
    return std::move(latencies_);
  }

 private:
  Clock& clock() { return process_.clock(); }
  Duration DrawGap(double rate) {
    return FromSeconds(-std::log1p(-world_.random().DrawFraction()) / rate);
  }
  uint64_t DrawOffset(uint64_t length) {
    const uint64_t size =
        std::clamp<uint64_t>(window_.stored_size, kGiB, disk_.GetHomeRegion().GetSize());
    return AlignDown(world_.random().DrawBelow(size - length), kAlignment);
  }

  Task<> IssueReads() {
    co_await clock().SleepFor(kWarmUpTime);
    const TimePoint end_time = clock().GetTime() + kWindowDuration;
    TaskScope reads;
    do {
      reads.Spawn(Read());
      co_await clock().SleepFor(DrawGap(std::max(window_.read_rate, kMinReadRate)));
    } while (clock().GetTime() < end_time);
    co_await reads.Join();
  }

  Task<> Read() {
    const TimePoint start_time = clock().GetTime();
    const auto length = static_cast<uint64_t>(kMissSize);
    const ByteRange range{DrawOffset(length), length};
    const auto data = co_await disk_.GetHomeRegion().Read(
        {&range, 1}, {.volume = 1, .priority = IoPriority::kClientRead});
    SPINDOWN_CHECK(data.has_value());
    latencies_.push_back(clock().GetTime() - start_time);
  }

  // Appends that exceed half of the transfer rate would be throttled.
  Task<> GenerateAppends() {
    const double transfer_rate = disk_.GetInfo().access.transfer_bytes_per_second;
    const double mean_size =
        std::min(window_.append_byte_rate, transfer_rate > 0 ? transfer_rate / 2 : INFINITY) /
        window_.append_rate;
    for (;;) {
      co_await clock().SleepFor(DrawGap(window_.append_rate));
      if (queued_size_ == 0) {
        queue_time_ = clock().GetTime();
        log_changed_.NotifyAll();
      }
      queued_size_ += static_cast<uint64_t>(std::ceil(mean_size));
    }
  }

  Task<> CommitGroups() {
    for (;;) {
      const TimePoint seal_time =
          queued_size_ == 0 ? TimePoint::max() : pacer_.GetSealTime(queue_time_);
      if (clock().GetTime() < seal_time) {
        co_await clock().WaitUntil(log_changed_, seal_time);
        continue;
      }
      const uint64_t size = AlignUp(std::exchange(queued_size_, 0), kAlignment);
      load_.Spawn(WriteGroup(std::min(size, disk_.GetLogRegion().GetSize() / 4)));
    }
  }

  Task<> WriteGroup(uint64_t size) {
    if (log_offset_ + size > disk_.GetLogRegion().GetSize()) log_offset_ = 0;
    std::vector<WritePiece> pieces;
    pieces.push_back({std::exchange(log_offset_, log_offset_ + size), Payload::FromZeros(size)});
    pacer_.RecordSubmission(size, clock().GetTime());
    const Result<> written = co_await disk_.GetLogRegion().WriteDurably(
        std::move(pieces), {.priority = IoPriority::kLogAppend});
    SPINDOWN_CHECK(written.has_value());
    pacer_.RecordCompletion(clock().GetTime());
    log_changed_.NotifyAll();
  }

  // Writes batches like a reclaim, and pauses so that they take their share of the disk's time.
  Task<> RunBackgroundWork() {
    const auto get_busy_time = [&] {
      return disk_.GetStatistics().busy_times[std::to_underlying(IoPriority::kBackground)];
    };
    const double share = std::max(window_.background_share, 1e-4);
    const Duration batch_time = kPiecesPerBatch * disk_.GetInfo().access.GetPositioningTime() / 2;
    co_await clock().SleepFor(
        FromSeconds(world_.random().DrawFraction() * ToSeconds(batch_time) * (1 - share) / share));
    for (;;) {
      const TimePoint start_time = clock().GetTime();
      const Duration start_busy_time = get_busy_time();
      std::vector<WritePiece> pieces(kPiecesPerBatch);
      for (WritePiece& piece : pieces) {
        piece = {DrawOffset(kPieceSize), Payload::FromZeros(kPieceSize)};
      }
      std::ranges::sort(pieces, {}, &WritePiece::offset);
      const Result<> written =
          co_await disk_.GetHomeRegion().WriteDurably(std::move(pieces), {.volume = 2});
      SPINDOWN_CHECK(written.has_value());
      const Duration busy_time = std::max<Duration>(get_busy_time() - start_busy_time, 1ms);
      co_await clock().SleepUntil(start_time + FromSeconds(ToSeconds(busy_time) / share));
    }
  }

  LatencyWindow window_;
  VirtualWorld world_;
  VirtualStorage storage_;
  VirtualProcess process_;
  SimulatedDisks disks_;
  Disk& disk_;
  GroupPacer pacer_;
  uint64_t queued_size_ = 0;
  TimePoint queue_time_;
  uint64_t log_offset_ = 0;
  WaitQueue log_changed_;
  std::vector<Duration> latencies_;
  TaskScope load_;
};

}  // namespace

std::vector<Duration> RunLatencyWindow(const Config& config, const LatencyWindow& window,
                                       uint64_t seed) {
  return WindowRun(config, window, seed).Run();
}

}  // namespace spindown::flow
