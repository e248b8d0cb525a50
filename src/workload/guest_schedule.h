#pragma once

#include <queue>
#include <vector>

#include "base/random.h"
#include "workload/synthetic_workload.h"

namespace spindown {

struct GuestRequest {
  Duration time{};
  uint32_t volume_index = 0;
  bool is_journal_write = false;  // Otherwise a read of the working set.
  bool starts_read_group = false;
  auto operator<=>(const GuestRequest&) const = default;
};

// The endless sequence of the guests' background requests, in time order; see GuestActivity.
class GuestSchedule {
 public:
  GuestSchedule(std::vector<GuestActivity> guests, const SyntheticOptions& options);

  // Returns Duration::max() without guests.
  Duration GetNextTime() const {
    return requests_.empty() ? Duration::max() : requests_.top().time;
  }
  // Requires a guest with any activity.
  GuestRequest TakeRequest();

 private:
  Duration DrawDelay(Duration limit) { return Duration(random_.DrawBelow(limit.count())); }

  std::vector<GuestActivity> guests_;
  Random random_;
  std::priority_queue<GuestRequest, std::vector<GuestRequest>, std::greater<>> requests_;
};

}  // namespace spindown
