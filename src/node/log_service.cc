#include "node/log_service.h"

#include <spdlog/spdlog.h>

#include "device/read_batch.h"
#include "metadata/records.h"
#include "metadata/schema.h"
#include "node/damage_report.h"

namespace spindown {
namespace {

constexpr Duration kReleaseInterval = 1s;
constexpr Duration kManagerCacheLifetime = 15s;

uint64_t SelectMaxGroupSize(const LoggerConfig& config, const DeviceInfo& device) {
  // A long write delays reads only if it occupies a head.
  return device.access.GetPositioningTime() > 0s ? config.max_group_commit_size : kMaxGroupSize;
}

// A log device takes nearly all appends of its node, so it gets the share of all other disks.
uint64_t GetMaxIndexSize(const NodeOptions& node, uint32_t disk_index) {
  const uint32_t disk_count = node.disks.GetDiskCount();
  const auto get_share_count = [&](uint32_t index) {
    return node.disks.GetDisk(index).GetInfo().is_log_device() ? disk_count - 1 : 1;
  };
  uint32_t share_count = 0;
  for (uint32_t index = 0; index < disk_count; ++index) share_count += get_share_count(index);
  return node.runtime.memory.GetLimit(MemoryUse::kLogIndexes) / share_count *
         get_share_count(disk_index);
}

template <typename T>
Task<Result<T>> MakeFailedTask(Error error) {
  co_return std::unexpected(std::move(error));
}

}  // namespace

LogService::LogService(LogServiceOptions options) : options_(std::move(options)) {
  const NodeOptions& node = options_.node;
  for (uint32_t disk_index = 0; disk_index < node.disks.GetDiskCount(); ++disk_index) {
    loggers_.push_back(std::make_unique<Logger>(LoggerOptions{
        .runtime = node.runtime,
        .config = node.config.logger,
        .device = node.disks.GetDisk(disk_index).GetLogRegion(),
        .fence = options_.fence,
        .log_filled = log_filled_,
        .handle_state_change = [this, disk_index] { HandleStateChange(disk_index); },
        .max_group_size =
            SelectMaxGroupSize(node.config.logger, node.disks.GetDisk(disk_index).GetInfo()),
        .max_index_size = GetMaxIndexSize(node, disk_index)}));
    scrubbers_.push_back(std::make_unique<LogScrubber>(LogScrubberOptions{
        .runtime = node.runtime,
        .logger = *loggers_.back(),
        .device = node.disks.GetDisk(disk_index).GetLogRegion(),
        .schedule = ScrubSchedule(node.config.node.scrub_period, node.config.time_scale),
        .report_damage = std::bind_front(&LogService::ReportDamage, this)}));
  }
  options_.server.RegisterCallback<AppendLogRequest>(
      [this](AppendLogRequest&& request, Reply<AppendLogResponse> reply) {
        const Result<Logger*> logger = FindLogger(request.disk_index);
        if (!logger) return reply.Send(ForwardError(logger));
        (*logger)->AppendRecords(std::move(request), std::move(reply));
      });
  RegisterMethod(&Logger::FetchIndex);
  options_.server.RegisterCallback<ReadLogRequest>(std::bind_front(&LogService::StartRead, this));
  RegisterMethod(&Logger::TruncateRecords);
  tasks_.Spawn(RelieveFullLogs());
}

template <typename Request>
void LogService::RegisterMethod(
    Task<Result<typename Request::Response>> (Logger::*method)(Request)) {
  options_.server.RegisterTask<Request>(tasks_, [this, method](Request request) {
    const Result<Logger*> logger = FindLogger(request.disk_index);
    if (!logger) return MakeFailedTask<typename Request::Response>(logger.error());
    return ((*logger)->*method)(std::move(request));
  });
}

void LogService::StartRead(ReadLogRequest&& request, Reply<DataResponse> reply) {
  const Result<Logger*> logger = FindLogger(request.disk_index);
  if (!logger) return reply.Send(ForwardError(logger));
  uint64_t data_size = 0;
  for (const LogPiece& piece : request.pieces) data_size += piece.range.length;
  const ReadAdmission::QueueKey key(request.header.volume, request.disk_index, request.priority);
  const uint64_t memory_size =
      EstimateReadMemorySize(std::min(data_size, kMaxMessageSize), request.pieces.size());
  tasks_.Spawn(read_admission_.ServeRead(
      key, memory_size, (*logger)->ReadRecords(std::move(request)), std::move(reply)));
}

Result<Logger*> LogService::FindLogger(uint32_t disk_index) const {
  if (disk_index < loggers_.size()) return loggers_[disk_index].get();
  return MakeError(ErrorCode::kInvalidArgument, "disk_index={} is not below disk_count={}",
                   disk_index, loggers_.size());
}

void LogService::HandleStateChange(uint32_t disk_index) {
  const Logger& logger = *loggers_[disk_index];
  scrubbers_[disk_index]->UpdateVerificationTime();
  if (logger.failure()) {
    spdlog::error("the log of disk {} failed: {}", disk_index, logger.failure()->message);
    options_.request_report();
  }
  for (const StreamKey key : logger.ListStreams()) options_.request_garbage_collection(key.volume);
}

Task<> LogService::RelieveFullLogs() {
  Clock& clock = options_.node.runtime.clock;
  TimePoint cache_expiry_time;
  for (;;) {
    std::map<VolumeId, std::vector<ReleaseLogRequest>> requests_by_volume;
    for (const std::unique_ptr<Logger>& logger : loggers_) {
      for (const ReleaseLogRequest& request : logger->ListReleaseRequests()) {
        requests_by_volume[request.volume].push_back(request);
      }
    }
    if (clock.GetTime() >= cache_expiry_time) {
      managers_.clear();
      cache_expiry_time = clock.GetTime() + kManagerCacheLifetime;
    }
    TaskScope calls;
    for (auto& [volume, requests] : requests_by_volume) {
      calls.Spawn(SendReleaseRequests(std::move(requests)));
    }
    co_await clock.SleepFor(kReleaseInterval);
    co_await calls.Join();
    if (std::ranges::none_of(loggers_, &Logger::IsShortOfSpace)) co_await log_filled_.Wait();
  }
}

// `requests` are of one volume.
Task<> LogService::SendReleaseRequests(std::vector<ReleaseLogRequest> requests) {
  Runtime& runtime = options_.node.runtime;
  const VolumeId volume = requests.front().volume;
  if (!managers_.contains(volume)) {
    // The records may be pinned only because a TruncateLogRequest was lost.
    options_.request_garbage_collection(volume);
    const auto stored = co_await GetRecord<EpochRecord>(options_.node.metadata, volume);
    if (!stored) co_return;
    managers_[volume] = runtime.network.ResolvePeer(stored->record.manager_address);
  }
  runtime.probes.RecordHit("logger.release_requested");
  std::vector<PendingCall<EmptyResponse>> calls;
  calls.reserve(requests.size());
  for (const ReleaseLogRequest& request : requests) {
    calls.push_back(CallPeer(runtime.network, managers_[volume], request, kReleaseInterval));
  }
  for (const PendingCall<EmptyResponse>& call : calls) {
    if (!co_await call) managers_.erase(volume);
  }
}

Task<Result<>> LogService::ReportDamage(ReleaseLogRequest request) {
  // The records may be live only because a TruncateLogRequest was lost.
  options_.request_garbage_collection(request.volume);
  return SendLogDamageReport(options_.node.metadata, options_.node.runtime.network, request);
}

}  // namespace spindown
