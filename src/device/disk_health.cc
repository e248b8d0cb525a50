#include "device/disk_health.h"

#include <spdlog/spdlog.h>

namespace spindown {
namespace {

constexpr uint32_t kMaxSlowCommandCount = 16;
constexpr Duration kSlowServiceTime = 500ms;
// The history of a busy disk thus spans seconds.
constexpr Duration kMinSampleInterval = 200ms;

// Inner tracks transfer at half the rate of outer ones.
Duration GetMaxServiceTime(uint64_t size, const AccessCosts& costs) {
  const double rate = costs.transfer_bytes_per_second;
  return costs.full_seek_time + costs.rotation_time +
         FromSeconds(rate == 0 ? 0 : 2 * static_cast<double>(size) / rate);
}

}  // namespace

bool IsSlowCommand(Duration service_time, uint64_t size, const AccessCosts& costs) {
  if (service_time < kSlowServiceTime) return false;
  const double rate = costs.transfer_bytes_per_second;
  return rate == 0 ||
         ToSeconds(service_time - kSlowServiceTime) >= static_cast<double>(size) / rate;
}

Task<> DiskHealth::WaitForFailure() {
  while (!failure_) co_await failed_.Wait();
}

void DiskHealth::Fail(std::string_view reason, std::optional<FailedCommand> command) {
  if (failure_) return;
  failed_command_ = command;
  failure_ = MakeError(ErrorCode::kIoError, "disk {} of node {} has failed: {}", disk_index_,
                       FormatNodeName(owner_.node), reason)
                 .error();
  spdlog::error("{}", failure_->message);
  probes_.RecordHit("disk.failed");
  failed_.NotifyAll();
}

void DiskHealth::RecordCommand(Duration service_time, uint64_t size, const AccessCosts& costs,
                               TimePoint now) {
  if (now >= next_sample_time_ && service_time > 0s) {
    next_sample_time_ = now + kMinSampleInterval;
    lateness_.AddSample(service_time >=
                        GetMaxServiceTime(size, costs) + LatenessHistory::kMinLateness);
  }
  slow_command_count_ = IsSlowCommand(service_time, size, costs) ? slow_command_count_ + 1 : 0;
  if (slow_command_count_ < kMaxSlowCommandCount) return;
  Fail(fmt::format("{} consecutive accesses took at least {} ms", kMaxSlowCommandCount,
                   kSlowServiceTime / 1ms),
       kSuperblockRead);
}

}  // namespace spindown
