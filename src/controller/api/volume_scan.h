#pragma once

// Responses that involve every volume. They are built in slices, so that no request delays a
// heartbeat. The slices can therefore reflect different instants.

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "controller/api/capacity.h"
#include "controller/api/representations.h"
#include "controller/api/route.h"

namespace spindown {

// Returns false to end the scan.
using VolumeVisitor = std::function<bool(const Leader&, const VolumeEntry&)>;

// Visits the volumes with an ID above `after_id` in ascending order. Fails with kNotLeader if the
// term ends meanwhile. Otherwise the controller is the leader when it completes.
Task<Result<>> ScanVolumes(const ApiCall& call, uint64_t after_id, VolumeVisitor visit);

// A JSON array as text, which takes a tenth of the memory of an ApiJson.
class JsonArrayText {
 public:
  void Append(const ApiJson& element);
  size_t size() const { return size_; }
  // Returns a response with this array as the field `name`, and with the fields of `others`.
  HttpResponse MakeResponse(std::string_view name, const ApiJson& others) &&;

 private:
  std::string text_;
  size_t size_ = 0;
};

// Appends the elements of one volume to a page.
using PageAppender = std::function<void(const Leader&, const VolumeEntry&, JsonArrayText&)>;

// Responds with the array `name`, for the query parameters `after` and `limit`. A page ends after
// the volume that reaches the limit.
Task<Result<HttpResponse>> ServePage(const ApiCall& call, std::string_view name,
                                     PageAppender append);

struct VolumeSummary {
  static constexpr size_t kMaxListedCount = 2500;

  void AddVolume(const LeaderView& view, const VolumeEntry& volume);
  // Call it after the last AddVolume.
  void SortUrgentVolumes();
  std::set<VolumeId> ListUrgentVolumes(size_t max_count) const;

  size_t volume_count = 0;
  std::array<uint32_t, GetEnumNames(VolumeCondition{}).size()> condition_counts{};
  uint32_t waiting_count = 0;    // Blocked or recovering.
  uint32_t unhealthy_count = 0;  // Blocked, degraded, or with data in one rack.
  uint32_t lost_record_count = 0;
  uint64_t offloaded_bytes = 0;
  struct {
    uint32_t degraded_count = 0;
    uint32_t migrating_count = 0;
    uint64_t remaining_bytes = 0;
    uint64_t unplaced_bytes = 0;
  } repair;
  struct {
    uint32_t volume_count = 0;
    uint64_t home_bytes = 0;
    uint64_t record_count = 0;
  } single_rack;
  RepairDemands repair_demands;
  // The volumes that are unhealthy, recovering or being repaired, each after its negated urgency.
  // It has the kMaxListedCount most urgent ones.
  std::vector<std::pair<int, VolumeId>> urgent_volumes;
};

// The last summary of a large cluster, which dashboards and scrapers share.
struct VolumeSummaryCache {
  std::shared_ptr<const VolumeSummary> summary;
  uint64_t term = 0;
  TimePoint expiry_time;
};

// If `allows_cached`, the summary of a large cluster can be a few seconds old. Fails like
// ScanVolumes.
Task<Result<std::shared_ptr<const VolumeSummary>>> SummarizeVolumes(const ApiCall& call,
                                                                    bool allows_cached);

}  // namespace spindown
