#include "controller/api/volume_scan.h"

#include <algorithm>

#include "base/text.h"
#include "controller/api/request_reader.h"

namespace spindown {
namespace {

// A slice is as long as the pause before it, so that a scan gets half of a saturated event loop.
constexpr Duration kMinSliceTime = 10ms;
constexpr Duration kMaxSliceTime = 100ms;

}  // namespace

Task<Result<>> ScanVolumes(Controller& controller, uint64_t after_id, VolumeVisitor visit,
                           std::function<void(const Leader&)> start_slice) {
  const Leader* leader = controller.leader();
  const uint64_t term = leader == nullptr ? 0 : leader->store().term();
  VolumeId last_id = std::min<uint64_t>(after_id, UINT32_MAX);
  for (Duration pause{}; leader != nullptr && leader->store().term() == term;
       leader = controller.leader()) {
    if (start_slice) start_slice(*leader);
    Clock& clock = leader->environment().clock();
    const TimePoint end_time = clock.GetTime() + std::clamp(pause, kMinSliceTime, kMaxSliceTime);
    const auto& volumes = leader->cluster().volumes();
    auto volume = volumes.upper_bound(last_id);
    do {
      if (volume == volumes.end() || !visit(*leader, volume->second)) co_return {};
      last_id = (volume++)->first;
    } while (clock.GetTime() < end_time);
    co_await clock.SleepFor({});
    pause = clock.GetTime() - end_time;
  }
  co_return MakeError(ErrorCode::kNotLeader, "the controller is no longer the leader");
}

void JsonArrayText::Append(const ApiJson& element) {
  if (size_++ > 0) text_ += ',';
  text_ += FormatApiJson(element);
}

HttpResponse JsonArrayText::MakeResponse(std::string_view name, const ApiJson& others) && {
  SPINDOWN_CHECK(!others.empty());
  text_.insert(0, fmt::format(R"({{"{}":[)", name));
  text_ += "]," + FormatApiJson(others).substr(1) + "\n";
  return MakeApiResponse("application/json", std::move(text_));
}

Task<Result<HttpResponse>> ServePage(const ApiCall& call, std::string_view name,
                                     PageAppender append) {
  const auto after = ReadQueryParameter<uint64_t>(call.target, "after", 0, ParseUnsigned);
  if (!after) co_return ForwardError(after);
  const auto limit = ReadQueryParameter<uint64_t>(call.target, "limit", UINT64_MAX, ParseUnsigned);
  if (!limit) co_return ForwardError(limit);
  if (*limit == 0) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "invalid query parameter limit: expected at least 1, not 0");
  }
  JsonArrayText page;
  VolumeId last_id = 0;
  std::optional<VolumeId> next_after;
  const Result<> scanned = co_await ScanVolumes(
      call.controller, *after, [&](const Leader& leader, const VolumeEntry& volume) {
        if (page.size() >= *limit) {
          next_after = last_id;
          return false;
        }
        append(leader, volume, page);
        last_id = volume.id();
        return true;
      });
  if (!scanned) co_return ForwardError(scanned);
  co_return std::move(page).MakeResponse(name, {{"next_after", ToNullable(next_after)}});
}

}  // namespace spindown
