#include "office_load/office_shard.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/result_macros.h"
#include "workload/office_week.h"

namespace spindown {
namespace {

constexpr Duration kCalendarStart = 58h;

// Divides every size and offset of another workload, which preserves its locality.
class ScaledWorkload final : public Workload {
 public:
  ScaledWorkload(std::unique_ptr<Workload> source, uint32_t divisor)
      : source_(std::move(source)), description_(source_->description()), divisor_(divisor) {
    for (WorkloadVolume& volume : description_.volumes) {
      volume.size = AlignUp(volume.size / divisor_, kMiB);
    }
  }

  const WorkloadDescription& description() const override { return description_; }

  Result<std::span<const WorkloadRequest>> ReadBatch() override {
    SPINDOWN_ASSIGN_OR_RETURN(const auto requests, source_->ReadBatch());
    batch_.assign(requests.begin(), requests.end());
    for (WorkloadRequest& request : batch_) {
      const uint64_t offset = ScaleOffset(request.range.offset);
      request.range = {offset, std::max(ScaleOffset(request.range.end()) - offset, kSectorSize)};
    }
    return batch_;
  }

 private:
  uint64_t ScaleOffset(uint64_t offset) const { return AlignDown(offset / divisor_, kSectorSize); }

  std::unique_ptr<Workload> source_;
  WorkloadDescription description_;
  uint32_t divisor_;
  std::vector<WorkloadRequest> batch_;
};

VolumeActivity GetShardActivity(const OfficeShardOptions& options, OfficeVolume volume,
                                uint32_t /*volume_index*/, Duration calendar_time) {
  if (!options.volume_names.contains(volume.description.name)) return {};
  volume.daytime_rate *= options.load_factors.at((calendar_time - kCalendarStart) / 1min);
  return GetOfficeActivity(volume, calendar_time);
}

}  // namespace

std::unique_ptr<Workload> MakeOfficeShard(const OfficeShardOptions& options) {
  SyntheticOptions synthetic{.node_count = options.node_count,
                             .seed = options.seed,
                             .calendar_start = kCalendarStart,
                             .duration = std::ssize(options.load_factors) * 1min,
                             .volumes_per_server = options.volumes_per_server};
  SyntheticModel model = MakeOfficeModel(synthetic, std::bind_front(GetShardActivity, options));
  for (size_t index = 0; index < model.guests.size(); ++index) {
    if (!options.volume_names.contains(model.volumes[index].name)) model.guests[index] = {};
  }
  // The shards share the volumes, but not the random arrivals.
  for (const std::string& name : options.volume_names) synthetic.seed += ComputeCrc32c(name);
  return std::make_unique<ScaledWorkload>(MakeSyntheticWorkload(std::move(model), synthetic),
                                          options.size_divisor);
}

}  // namespace spindown
