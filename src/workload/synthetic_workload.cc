#include "workload/synthetic_workload.h"

#include <boost/random/discrete_distribution.hpp>
#include <boost/random/exponential_distribution.hpp>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <queue>

#include "workload/access_pattern.h"
#include "workload/distributions.h"
#include "workload/guest_schedule.h"
#include "workload/synthetic_counter.h"

namespace spindown {
namespace {

constexpr size_t kBatchSize = 4096;
constexpr double kMisalignedVolumeShare = 0.08;
constexpr uint64_t kMisalignedPartitionOffset = 63 * kSectorSize;
constexpr Duration kBurstDuration = 5s;

// Each volume has one Poisson source for each AccessKind, and a last one that starts bursts.
constexpr size_t kSourcesPerVolume = kAccessKindCount + 1;

// Draws the arrivals of all sources as one Poisson process, and then the source of each arrival.
class SyntheticWorkload final : public Workload {
 public:
  SyntheticWorkload(SyntheticModel model, const SyntheticOptions& options)
      : description_{.volumes = model.volumes,
                     .calendar_start = options.calendar_start,
                     .duration = options.duration,
                     .volumes_per_server = options.volumes_per_server},
        model_(std::move(model)),
        options_(options),
        random_(MakeKeyedRandom({options.seed})),
        guests_(model_.guests, options) {
    const size_t volume_count = description_.volumes.size();
    std::vector<uint64_t> partition_offsets(volume_count);
    std::fill_n(partition_offsets.begin(), std::llround(volume_count * kMisalignedVolumeShare),
                kMisalignedPartitionOffset);
    std::ranges::shuffle(partition_offsets, random_);
    for (size_t index = 0; index < volume_count; ++index) {
      patterns_.emplace_back(description_.volumes[index].size, partition_offsets[index], random_());
    }
    AdvanceArrival();
  }

  const WorkloadDescription& description() const override { return description_; }

  std::unique_ptr<RequestCounter> MakeCounter() override {
    return MakeSyntheticCounter(model_, options_);
  }

  Result<std::span<const WorkloadRequest>> ReadBatch() override {
    batch_.clear();
    while (batch_.size() < kBatchSize) {
      const Duration burst_time = burst_reads_.empty() ? Duration::max() : burst_reads_.top().time;
      if (guests_.GetNextTime() < std::min(burst_time, arrival_time_)) {
        AddGuestRequest(guests_.TakeRequest());
      } else if (burst_time < arrival_time_) {
        AddRequest(burst_reads_.top().time, burst_reads_.top().volume_index, AccessKind::kColdRead);
        burst_reads_.pop();
      } else if (arrival_time_ < description_.duration) {
        HandleArrival();
        AdvanceArrival();
      } else {
        break;
      }
    }
    return batch_;
  }

 private:
  struct BurstRead {
    Duration time;
    uint32_t volume_index;
    auto operator<=>(const BurstRead&) const = default;
  };

  // Moves `arrival_time_` to the next arrival, or to the end of the run.
  void AdvanceArrival() {
    while (arrival_time_ < description_.duration) {
      if (arrival_time_ == interval_end_) StartRateInterval();
      const double gap_ns = boost::random::exponential_distribution()(random_) * mean_gap_ns_;
      if (gap_ns < static_cast<double>((interval_end_ - arrival_time_).count())) {
        arrival_time_ += Duration(static_cast<Duration::rep>(gap_ns));
        return;
      }
      arrival_time_ = interval_end_;
    }
  }

  void StartRateInterval() {
    const Duration calendar_time = description_.calendar_start + interval_end_ + kRateInterval / 2;
    interval_end_ = std::min(interval_end_ + kRateInterval, description_.duration);
    std::vector<double> rates;
    for (uint32_t index = 0; index < patterns_.size(); ++index) {
      const VolumeActivity activity = model_.get_activity(index, calendar_time);
      const double factor = options_.load_factor * DrawLogNormal(random_, kMinuteRateSigma);
      for (const double rate :
           {activity.read_rate, activity.write_rate, activity.sequential_read_rate,
            activity.sequential_write_rate, activity.cold_read_rate}) {
        rates.push_back(rate * factor);
      }
      rates.push_back(activity.burst_rate);
    }
    const double total_rate = std::accumulate(rates.begin(), rates.end(), 0.0);
    mean_gap_ns_ = INFINITY;
    if (total_rate == 0) return;
    mean_gap_ns_ = 1e9 / total_rate;
    sources_ = boost::random::discrete_distribution<uint32_t>(rates);
  }

  void HandleArrival() {
    const uint32_t source = sources_(random_);
    const uint32_t volume_index = source / kSourcesPerVolume;
    if (const size_t kind = source % kSourcesPerVolume; kind < kAccessKindCount) {
      AddRequest(arrival_time_, volume_index, static_cast<AccessKind>(kind));
      return;
    }
    do {
      const Duration delay(random_.DrawBelow(kBurstDuration.count()));
      burst_reads_.push({arrival_time_ + delay, volume_index});
    } while (!random_.DrawBernoulli(1 / kMeanBurstLength));
  }

  void AddRequest(Duration time, uint32_t volume_index, AccessKind kind) {
    const uint64_t length = (IsWrite(kind) ? write_sizes_ : read_sizes_).DrawSize(random_);
    const uint64_t offset = patterns_[volume_index].DrawOffset(random_, kind, length,
                                                               description_.calendar_start + time);
    batch_.push_back({time, volume_index, IsWrite(kind), {offset, length}});
  }

  void AddGuestRequest(const GuestRequest& request) {
    const uint32_t index = request.volume_index;
    if (!request.is_journal_write) {
      AddRequest(request.time, index, AccessKind::kRead);
      return;
    }
    batch_.push_back({request.time, index, true, patterns_[index].DrawJournalRange(random_)});
  }

  WorkloadDescription description_;
  SyntheticModel model_;
  SyntheticOptions options_;
  Random random_;
  GuestSchedule guests_;
  RequestSizeDistribution read_sizes_{kMeanReadSize};
  RequestSizeDistribution write_sizes_{kMeanWriteSize};
  std::vector<AccessPattern> patterns_;

  Duration arrival_time_{};
  Duration interval_end_{};
  double mean_gap_ns_ = 0;
  boost::random::discrete_distribution<uint32_t> sources_;
  std::priority_queue<BurstRead, std::vector<BurstRead>, std::greater<>> burst_reads_;
  std::vector<WorkloadRequest> batch_;
};

}  // namespace

std::unique_ptr<Workload> MakeSyntheticWorkload(SyntheticModel model,
                                                const SyntheticOptions& options) {
  return std::make_unique<SyntheticWorkload>(std::move(model), options);
}

}  // namespace spindown
