#include "fault_simulation/retrying_client.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace spindown::fault_simulation {
namespace {

constexpr Duration kHandshakeTimeout = 30s;
constexpr Duration kRequestTimeout = 15min;

}  // namespace

SectorValues ListSectorValues(uint64_t offset, const Payload& data) {
  SectorValues values;
  for (const ValueRun run : IdentifySectors(offset, data)) {
    values.insert(values.end(), run.length / kSectorSize, run.value);
  }
  return values;
}

bool RetryingClient::Exists(const ExportName& name) {
  return std::ranges::any_of(
      context_.ListMetadata<VolumeRecord>(), [&](const VolumeRecord& record) {
        return record.name == name.volume_name &&
               (name.snapshot_name.empty() || record.FindSnapshot(name.snapshot_name) != nullptr);
      });
}

Task<SessionRequest::Response> RetryingClient::Call(ExportName name, SessionRequest request) {
  for (;; co_await context_.clock.SleepFor(DrawDuration(context_.random, 50ms, 2s))) {
    if (!Exists(name)) context_.ReportViolation("P1: {} has disappeared", name.Format());
    const std::shared_ptr<Session> session =
        gateways_[context_.random.DrawBelow(gateways_.size())].Connect(name);
    const absl::Cleanup closer = [&session] { session->Close(); };
    if (!session->is_closed) co_await context_.clock.WaitFor(session->changed, kHandshakeTimeout);
    if (!session->is_established || session->is_closed) continue;
    request.response = {};
    const TimePoint start_time = context_.clock.GetTime();
    auto response = co_await session->Call(request, context_.clock, kRequestTimeout);
    spdlog::debug("{} request type={} range={}+{} value={:#x}: {}", name.Format(),
                  std::to_underlying(request.type), request.range.offset, request.range.length,
                  request.value, response ? "success" : response.error().message);
    if (response) co_return *std::move(response);
    const Duration elapsed = context_.clock.GetTime() - start_time;
    const bool may_fail = request.type == SessionRequest::Type::kWrite &&
                          (HasError(response, ErrorCode::kDetached) ||
                           elapsed >= context_.cluster.config().manager.request_timeout);
    if (!session->is_closed && !may_fail) {
      context_.ReportViolation("P4: a request to {} failed: {}", name.Format(),
                               response.error().message);
    }
  }
}

Task<SectorValues> RetryingClient::ReadSectors(ExportName name, uint64_t size) {
  const SessionRequest::Response response = co_await Call(std::move(name), {.range = {0, size}});
  co_return ListSectorValues(0, response.data);
}

Task<> RetryingClient::CheckChanges(ExportName name, SectorValues contents,
                                    std::string base_snapshot_name, SectorValues base_contents) {
  const SessionRequest request{.type = SessionRequest::Type::kGetChanges,
                               .range = {0, contents.size() * kSectorSize},
                               .base_snapshot_name = base_snapshot_name};
  const SessionRequest::Response response = co_await Call(name, request);
  for (const ByteRange range : response.allocated) {
    std::copy_n(&contents.at(range.offset / kSectorSize), range.length / kSectorSize,
                &base_contents.at(range.offset / kSectorSize));
  }
  if (base_contents != contents) {
    context_.ReportViolation("P2: the changed blocks of {} since {} omit a change", name.Format(),
                             base_snapshot_name);
  }
}

void RetryingClient::CompareSectors(const ExportName& name, const SectorValues& actual,
                                    const SectorValues& expected) {
  if (actual == expected) return;
  const size_t index = std::ranges::mismatch(actual, expected).in1 - actual.begin();
  context_.ReportViolation("P2: offset {} of {} has the value {:#x} instead of {:#x}",
                           index * kSectorSize, name.Format(), actual.at(index),
                           expected.at(index));
}

}  // namespace spindown::fault_simulation
