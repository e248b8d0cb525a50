#include "deployment/evacuation.h"

#include <utility>

#include "deployment/api_requests.h"

namespace spindown {
namespace {

constexpr Duration kPollInterval = 250ms;

Task<Result<>> RunEvacuation(ApiSession& session, ApiRequest start_request,
                             std::string progress_target) {
  const Result<ApiJson> started = co_await session.Call(std::move(start_request));
  if (!started) co_return ForwardError(started);
  for (std::string reported_line;; co_await session.SleepFor(kPollInterval)) {
    const Result<ApiJson> response = co_await session.Call({.target = progress_target});
    if (HasError(response, ErrorCode::kConflict)) co_return ForwardError(response);
    if (!response) {
      co_return MakeError(response.error().code,
                          "{}; the operation is stored, so repeat the command to wait for it",
                          response.error().message);
    }
    const ApiJson& progress = *response;
    if (progress.at("is_complete") == true) co_return {};
    if (reported_line.empty()) {
      session.ReportProgress("The migration continues if this command is interrupted.");
    }
    const std::string reason = progress.at("blocked_reason");
    const std::string line = fmt::format(
        "Left to migrate: {} homes, {} log streams{}{}", progress.value("home_count", 0),
        progress.value("stream_count", 0), reason.empty() ? "" : "; ", reason);
    if (std::exchange(reported_line, line) != line) session.ReportProgress(line);
  }
}

}  // namespace

Task<Result<>> RunNodeDrain(ApiSession& session, const std::string& node_name) {
  const ApiRequest request = MakeDrainRequest(node_name);
  return RunEvacuation(session, request, request.target);
}

Task<Result<>> RunNodeRemoval(ApiSession& session, const std::string& node_name) {
  const std::string target = GetNodeTarget(node_name);
  return RunEvacuation(session, {"DELETE", target + "?wait=false"}, target + "/drain?removal=true");
}

Task<Result<>> RunDiskDrain(ApiSession& session, const std::string& node_name,
                            uint32_t disk_index) {
  const std::string target = GetDiskTarget(node_name, disk_index) + "/replacement";
  return RunEvacuation(session, {"PUT", target}, target);
}

}  // namespace spindown
