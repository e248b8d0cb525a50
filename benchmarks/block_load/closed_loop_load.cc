#include "block_load/closed_loop_load.h"

#include <algorithm>
#include <numeric>

namespace spindown {
namespace {

constexpr uint64_t kBlockSize = 4 * kKiB;
constexpr uint64_t kRangeSize = kMiB;

}  // namespace

ClosedLoopLoad::Volume::Volume(std::unique_ptr<BlockTarget> block_target)
    : target(std::move(block_target)),
      block_values(target->GetSize() / kBlockSize, kZeroValue),
      ranges_by_rank(target->GetSize() / kRangeSize),
      ranks(ranges_by_rank.size()) {
  std::iota(ranges_by_rank.begin(), ranges_by_rank.end(), 0);
  std::ranges::shuffle(ranges_by_rank, Random(1));
}

ClosedLoopLoad::ClosedLoopLoad(Clock& clock, std::vector<std::unique_ptr<BlockTarget>> targets)
    : clock_(clock) {
  for (auto& target : targets) volumes_.emplace_back(std::move(target));
}

Task<Result<PhaseResult>> ClosedLoopLoad::RunPhase(LoadPhase phase) {
  const auto is_too_small = [&](const Volume& volume) {
    return volume.target->GetSize() < phase.queue_depth * phase.request_size;
  };
  if (phase.request_size < kBlockSize || kRangeSize % phase.request_size != 0 ||
      std::ranges::any_of(volumes_, is_too_small)) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "unsupported request_size {} at queue_depth {}", phase.request_size,
                        phase.queue_depth);
  }
  phase_ = phase;
  start_time_ = clock_.GetTime();
  TaskScope workers;
  for (Volume& volume : volumes_) {
    volume.position = volume.phase_start_position = AlignUp(volume.position, kRangeSize);
    for (uint32_t index = 0; index < phase.queue_depth; ++index) workers.Spawn(RunWorker(volume));
  }
  co_await workers.Join();
  if (!status_) co_return ForwardError(status_);
  co_return PhaseResult{std::exchange(latencies_, {}), clock_.GetTime() - start_time_};
}

bool ClosedLoopLoad::IsFinished(const Volume& volume) const {
  if (phase_.seconds == 0) {
    return volume.position - volume.phase_start_position >= volume.target->GetSize();
  }
  return clock_.GetTime() >= start_time_ + FromSeconds(phase_.seconds);
}

ClosedLoopLoad::Request ClosedLoopLoad::DrawRequest(Volume& volume) {
  Request request{{.length = phase_.request_size}, random_.DrawBernoulli(phase_.write_share)};
  const auto is_conflicting = [&](const Request& other) {
    return (request.is_write || other.is_write) && request.range.Overlaps(other.range);
  };
  do {
    request.range.offset =
        phase_.is_sequential
            ? volume.position % volume.target->GetSize()
            : (volume.ranges_by_rank[volume.ranks.DrawRank(random_)] * kRangeSize) +
                  AlignDown(random_.DrawBelow(kRangeSize), phase_.request_size);
    volume.position += phase_.request_size;
  } while (std::ranges::any_of(volume.requests_in_flight, is_conflicting));
  return request;
}

Task<> ClosedLoopLoad::RunWorker(Volume& volume) {
  std::list<Request>& requests = volume.requests_in_flight;
  while (status_ && !IsFinished(volume)) {
    const auto request = requests.insert(requests.end(), DrawRequest(volume));
    if (const Result<> executed = co_await ExecuteRequest(volume, *request); !executed) {
      status_ = executed;
    }
    requests.erase(request);
  }
}

Task<Result<>> ClosedLoopLoad::ExecuteRequest(Volume& volume, Request request) {
  const auto [offset, length] = request.range;
  Payload data;
  if (request.is_write) {
    data = MakeSectorBytes(++last_value_, request.range);
    std::fill_n(&volume.block_values[offset / kBlockSize], length / kBlockSize, last_value_);
  }
  const TimePoint send_time = clock_.GetTime();
  const Future<Result<Payload>> pending =
      request.is_write ? volume.target->Write(offset, data) : volume.target->Read(request.range);
  const Result<Payload> reply = co_await pending;
  latencies_.Record(clock_.GetTime() - send_time);
  if (!reply) co_return ForwardError(reply);
  co_return request.is_write ? Result<>() : VerifyRead(volume, offset, *reply);
}

Result<> ClosedLoopLoad::VerifyRead(const Volume& volume, uint64_t offset, const Payload& data) {
  for (const ValueRun run : IdentifySectors(offset, data)) {
    for (const uint64_t end = offset + run.length; offset < end; offset += kSectorSize) {
      const WriteValue expected = volume.block_values[offset / kBlockSize];
      if (run.value == expected) continue;
      return MakeError(ErrorCode::kCorrupt, "offset {} holds write {}, expected write {}", offset,
                       run.value, expected);
    }
  }
  return {};
}

}  // namespace spindown
