#include "device/disk_health.h"

#include <spdlog/spdlog.h>

namespace spindown {
namespace {

constexpr uint32_t kMaxSlowCommandCount = 16;
constexpr Duration kSlowServiceTime = 500ms;

}  // namespace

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

void DiskHealth::RecordServiceTime(Duration service_time) {
  slow_command_count_ = service_time >= kSlowServiceTime ? slow_command_count_ + 1 : 0;
  if (slow_command_count_ < kMaxSlowCommandCount) return;
  Fail(fmt::format("{} consecutive accesses took at least {} ms", kMaxSlowCommandCount,
                   kSlowServiceTime / 1ms));
}

}  // namespace spindown
