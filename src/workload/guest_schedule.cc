#include "workload/guest_schedule.h"

#include "workload/distributions.h"

namespace spindown {
namespace {

constexpr uint64_t kGuestRandomKey = 300;
constexpr Duration kMinReadInterval = 45min;
constexpr Duration kMaxReadInterval = 75min;
constexpr double kMeanReadGroupSize = 8;
constexpr Duration kReadGroupDuration = 2s;

}  // namespace

GuestSchedule::GuestSchedule(std::vector<GuestActivity> guests, const SyntheticOptions& options)
    : guests_(std::move(guests)), random_(MakeKeyedRandom({options.seed, kGuestRandomKey})) {
  for (uint32_t index = 0; index < guests_.size(); ++index) {
    if (const Duration interval = guests_[index].journal_interval; interval > 0s) {
      requests_.push({DrawDelay(interval), index, /*is_journal_write=*/true});
    }
    if (guests_[index].reads_hourly) {
      requests_.push({.time = DrawDelay(1h), .volume_index = index, .starts_read_group = true});
    }
  }
}

GuestRequest GuestSchedule::TakeRequest() {
  const GuestRequest request = requests_.top();
  requests_.pop();
  GuestRequest next = request;
  if (request.is_journal_write) {
    next.time += guests_[request.volume_index].journal_interval;
    requests_.push(next);
  } else if (request.starts_read_group) {
    next.time += kMinReadInterval + DrawDelay(kMaxReadInterval - kMinReadInterval);
    requests_.push(next);
    while (!random_.DrawBernoulli(1 / kMeanReadGroupSize)) {
      requests_.push({request.time + DrawDelay(kReadGroupDuration), request.volume_index});
    }
  }
  return request;
}

}  // namespace spindown
