// Builds the order greedily. Each write takes effect as late as it can, unless a read of zeros ends
// first: that read then uses the zeroing write with the earliest deadline.

#include "workload/zero_schedule.h"

#include <algorithm>
#include <cstdint>
#include <set>
#include <utility>

namespace spindown {
namespace {

struct Event {
  // In their order within one instant.
  enum class Type : uint8_t {
    kZeroingStart,
    kNonzeroDeadline,
    kZeroingDeadline,
    kReadDeadline,
    kZoneStart,
  };

  Duration time;
  Type type;
  size_t index;
  auto operator<=>(const Event&) const = default;
};

std::vector<Event> ListEvents(const ZeroConstraints& constraints) {
  const std::vector<TimeInterval>& zones = constraints.nonzero_zones;
  std::vector<Event> events;
  const auto add_starts = [&](const std::vector<TimeInterval>& intervals, Event::Type type) {
    for (size_t index = 0; index < intervals.size(); ++index) {
      events.push_back({intervals[index].start_time, type, index});
    }
  };
  // An access that ends within a zone must take effect before that zone.
  const auto add_deadlines = [&](const std::vector<TimeInterval>& intervals, Event::Type type) {
    for (size_t index = 0; index < intervals.size(); ++index) {
      Duration deadline = intervals[index].end_time;
      const auto zone = std::ranges::upper_bound(zones, deadline, {}, &TimeInterval::end_time);
      if (zone != zones.end()) deadline = std::min(deadline, zone->start_time);
      events.push_back({deadline, type, index});
    }
  };
  add_starts(zones, Event::Type::kZoneStart);
  add_starts(constraints.zeroing_writes, Event::Type::kZeroingStart);
  add_deadlines(constraints.nonzero_writes, Event::Type::kNonzeroDeadline);
  add_deadlines(constraints.zeroing_writes, Event::Type::kZeroingDeadline);
  add_deadlines(constraints.zero_reads, Event::Type::kReadDeadline);
  std::ranges::sort(events);
  return events;
}

}  // namespace

std::optional<size_t> FindUnexplainedZeroRead(const ZeroConstraints& constraints) {
  std::set<std::pair<Duration, size_t>> pending_zeroings;  // End time and index.
  Duration zeroing_time = Duration::min();                 // Of the latest zeroing write.
  Duration zero_end_time = Duration::max();                // Of the first nonzero write after it.
  const auto get_zeroing_key = [&](const Event& event) {
    return std::pair(constraints.zeroing_writes[event.index].end_time, event.index);
  };
  const auto apply_zeroing = [&](const Event& event) {
    zeroing_time = event.time;
    zero_end_time = Duration::max();
  };
  for (const Event& event : ListEvents(constraints)) {
    switch (event.type) {
      case Event::Type::kZeroingStart:
        pending_zeroings.insert(get_zeroing_key(event));
        break;
      case Event::Type::kNonzeroDeadline:
        // A write that had started by `zeroing_time` takes effect directly before that zeroing.
        if (constraints.nonzero_writes[event.index].start_time > zeroing_time) {
          zero_end_time = std::min(zero_end_time, event.time);
        }
        break;
      case Event::Type::kZeroingDeadline:
        if (pending_zeroings.erase(get_zeroing_key(event)) > 0) apply_zeroing(event);
        break;
      case Event::Type::kReadDeadline:
        if (constraints.zero_reads[event.index].start_time <= zero_end_time) break;
        if (pending_zeroings.empty()) return event.index;
        pending_zeroings.erase(pending_zeroings.begin());
        apply_zeroing(event);
        break;
      case Event::Type::kZoneStart:
        zero_end_time = std::min(zero_end_time, event.time);
        break;
    }
  }
  return std::nullopt;
}

}  // namespace spindown
