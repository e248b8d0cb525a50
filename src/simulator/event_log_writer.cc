#include "simulator/event_log_writer.h"

#include <fmt/chrono.h>

#include <algorithm>

namespace spindown {

void EventLogWriter::WriteNewEvents(SimulatedCluster& cluster, std::ostream& output) {
  const Leader* const leader = cluster.FindLeader();
  if (leader == nullptr) return;
  const std::deque<Event>& events = leader->events();
  for (auto event = std::ranges::upper_bound(events, last_event_time_, {}, &Event::time);
       event != events.end(); ++event) {
    const Duration time = event->time.time_since_epoch();
    output << fmt::format("{:%a %T}.{:03} {} {}: {}\n", fmt::gmtime(time / 1s), time % 1s / 1ms,
                          event->type, event->subject, event->reason);
    last_event_time_ = event->time;
  }
  output.flush();
}

}  // namespace spindown
