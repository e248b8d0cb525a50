#include "controller/api/volume_scan.h"

#include <algorithm>

#include "base/text.h"
#include "controller/api/request_reader.h"
#include "controller/state/time_slicer.h"

namespace spindown {
namespace {

constexpr size_t kMinCachedVolumeCount = 1000;
constexpr Duration kMaxSummaryAge = 5s;

}  // namespace

Task<Result<>> ScanVolumes(const ApiCall& call, uint64_t after_id, VolumeVisitor visit) {
  const Result<Leader*> first_leader = call.GetLeader();
  if (!first_leader) co_return ForwardError(first_leader);
  const Leader* leader = *first_leader;
  const uint64_t term = leader->store().term();
  TimeSlicer slicer(leader->environment().clock());
  auto volume = leader->cluster().volumes().upper_bound(std::min<uint64_t>(after_id, UINT32_MAX));
  while (volume != leader->cluster().volumes().end() && visit(*leader, volume->second)) {
    const VolumeId id = (volume++)->first;
    if (!slicer.ShouldYield()) continue;
    co_await slicer.Yield();
    leader = call.controller.leader();
    if (leader == nullptr || leader->store().term() != term) {
      co_return MakeError(ErrorCode::kNotLeader, "the controller is no longer the leader");
    }
    volume = leader->cluster().volumes().upper_bound(id);
  }
  co_return {};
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
  const Result<> scanned =
      co_await ScanVolumes(call, *after, [&](const Leader& leader, const VolumeEntry& volume) {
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

void VolumeSummary::AddVolume(const LeaderView& view, const VolumeEntry& volume) {
  const VolumeStatus status = GetVolumeStatus(view, volume);
  const bool is_blocked = !status.blocked_reason.empty();
  const bool is_recovering = status.condition == VolumeCondition::kRecovering;
  const bool is_degraded = status.redundancy < volume.record().replica_count;
  const bool has_single_rack_data =
      status.single_rack_home_bytes > 0 || status.single_rack_record_count > 0;
  const bool is_unhealthy = is_blocked || is_degraded || has_single_rack_data;
  ++volume_count;
  ++condition_counts[std::to_underlying(status.condition)];
  if (is_blocked || is_recovering) ++waiting_count;
  if (is_unhealthy) ++unhealthy_count;
  if (status.has_lost_records) ++lost_record_count;
  offloaded_bytes += volume.observation.report.offloaded_bytes;
  if (is_degraded) ++repair.degraded_count;
  if (status.is_migrating) ++repair.migrating_count;
  repair.remaining_bytes += status.repair_bytes;
  repair.unplaced_bytes += status.unplaced_bytes;
  if (has_single_rack_data) ++single_rack.volume_count;
  single_rack.home_bytes += status.single_rack_home_bytes;
  single_rack.record_count += status.single_rack_record_count;
  repair_demands.AddVolume(volume.record());

  // Each condition outweighs all later ones.
  int urgency = 0;
  for (const bool condition :
       {status.has_lost_records, is_blocked, status.redundancy == 0, is_degraded,
        has_single_rack_data, is_recovering, status.repair_bytes + status.unplaced_bytes > 0}) {
    urgency = (2 * urgency) + (condition ? 1 : 0);
  }
  if (urgency > 0) urgent_volumes.emplace_back(-urgency, volume.id());
}

void VolumeSummary::SortUrgentVolumes() {
  std::ranges::sort(urgent_volumes);
  urgent_volumes.resize(std::min(urgent_volumes.size(), kMaxListedCount));
}

std::set<VolumeId> VolumeSummary::ListUrgentVolumes(size_t max_count) const {
  std::set<VolumeId> ids;
  for (const auto& [urgency, id] : urgent_volumes) {
    if (ids.size() < max_count) ids.insert(id);
  }
  return ids;
}

Task<Result<std::shared_ptr<const VolumeSummary>>> SummarizeVolumes(const ApiCall& call,
                                                                    bool allows_cached) {
  const Result<Leader*> leader = call.GetLeader();
  if (!leader) co_return ForwardError(leader);
  const uint64_t term = (*leader)->store().term();
  const TimePoint start_time = (*leader)->environment().GetTime();
  VolumeSummaryCache& cache = call.summary_cache;
  if (allows_cached && cache.term == term && start_time < cache.expiry_time) {
    co_return cache.summary;
  }
  const auto summary = std::make_shared<VolumeSummary>();
  const Result<> scanned =
      co_await ScanVolumes(call, 0, [&](const Leader& current, const VolumeEntry& volume) {
        summary->AddVolume(current.view(), volume);
        return true;
      });
  if (!scanned) co_return ForwardError(scanned);
  summary->SortUrgentVolumes();
  cache = {};
  if (summary->volume_count >= kMinCachedVolumeCount) {
    cache = {summary, term, start_time + kMaxSummaryAge};
  }
  co_return summary;
}

}  // namespace spindown
