#include "controller/volumes/volume_cut.h"

#include "rpc/snapshot_messages.h"

namespace spindown {
namespace {

constexpr Duration kRequestTimeout = 2s;

// Calls all managers in parallel.
template <typename Request, typename Response = Request::Response>
Task<Result<std::vector<Response>>> CallManagers(const LeaderEnvironment& environment,
                                                 std::span<const VolumeEntry* const> volumes,
                                                 Request request) {
  std::vector<PendingCall<Response>> calls;
  for (const VolumeEntry* const volume : volumes) {
    calls.push_back(CallManager(environment, *volume, request, kRequestTimeout));
  }
  std::vector<Response> responses;
  for (const PendingCall<Response>& call : calls) {
    const Result<Response> response = co_await call;
    if (HasError(response, ErrorCode::kConflict)) co_return ForwardError(response);
    if (!response) {
      co_return MakeError(HasError(response, ErrorCode::kOutOfOrder) ? ErrorCode::kTimeout
                                                                     : ErrorCode::kUnavailable,
                          "the manager of volume {}: {}", volumes[responses.size()]->record().name,
                          response.error().message);
    }
    responses.push_back(*response);
  }
  co_return responses;
}

}  // namespace

Task<Result<Cut>> CutVolumes(const LeaderEnvironment& environment, LeaderStore& store,
                             std::span<const VolumeEntry* const> volumes, uint64_t cut_id,
                             Duration hold_timeout) {
  // No manager should hold its writes while another one still reads its record.
  const auto applied = co_await CallManagers(environment, volumes, ApplyRecordRequest{});
  if (!applied) co_return ForwardError(applied);
  const auto begun = co_await CallManagers(
      environment, volumes, BeginCutRequest{.cut_id = cut_id, .hold_timeout = hold_timeout});
  const auto ended = co_await CallManagers(environment, volumes, EndCutRequest{.cut_id = cut_id});
  if (!begun) co_return ForwardError(begun);
  if (!ended) co_return ForwardError(ended);
  Cut cut;
  for (size_t index = 0; index < volumes.size(); ++index) {
    const EndCutResponse& response = (*ended)[index];
    const VolumeRecord& record = volumes[index]->record();
    if (!response.was_held && volumes.size() > 1) {
      co_return MakeError(ErrorCode::kTimeout, "volume {} resumed its writes after {:.0f} ms",
                          record.name, 1000 * ToSeconds(hold_timeout));
    }
    const auto epoch = co_await store.Get<EpochRecord>(record.id);
    if (!epoch || epoch->record.epoch != response.version.epoch()) {
      co_return MakeError(ErrorCode::kUnavailable, "volume {} has a new manager", record.name);
    }
    cut.versions.push_back(response.version);
    cut.conditions.push_back({MakeKey<EpochRecord>(record.id), epoch->revision});
  }
  co_return cut;
}

}  // namespace spindown
