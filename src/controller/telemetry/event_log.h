#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>

#include "controller/election/leader_store.h"
#include "controller/state/trigger.h"
#include "metadata/event_records.h"

namespace spindown {

inline constexpr const char* kClusterSubject = "cluster";

// The most recent events. A failover loses at most those of the last few seconds.
class EventLog {
 public:
  static constexpr uint64_t kPageEventCount = 128;
  static constexpr uint64_t kPageCount = 64;
  static constexpr uint64_t kMaxEventCount = kPageEventCount * kPageCount;

  EventLog(Runtime& runtime, LeaderStore& store) : runtime_(runtime), store_(store) {}

  // Reads the events of earlier terms and starts saving new ones. Precedes the first RecordEvent.
  Task<Result<>> Load();
  void RecordEvent(std::string type, std::string subject, std::string reason);

  // In ascending, consecutive sequence order.
  const std::deque<Event>& events() const { return events_; }
  // The events of this term by type.
  const std::map<std::string, uint64_t>& event_counts() const { return event_counts_; }

 private:
  Task<> SavePages();

  Runtime& runtime_;
  LeaderStore& store_;
  std::deque<Event> events_;
  std::map<std::string, uint64_t> event_counts_;
  uint64_t next_sequence_ = 1;
  Trigger appended_;
  TaskScope tasks_;
};

}  // namespace spindown
