#pragma once

#include <map>
#include <string>
#include <vector>

#include "controller/state/leader_environment.h"

namespace spindown {

// The standby controllers that have recently probed the leader.
class StandbyRegistry {
 public:
  explicit StandbyRegistry(const LeaderEnvironment& environment) : environment_(environment) {}

  void RecordProbe(const std::string& api_url) {
    std::erase_if(probe_times_, [&](const auto& entry) { return !IsRecent(entry.second); });
    if (probe_times_.size() < kMaxCount) probe_times_[api_url] = environment_.GetTime();
  }

  std::vector<std::string> ListApiUrls() const {
    std::vector<std::string> urls;
    for (const auto& [url, time] : probe_times_) {
      if (IsRecent(time)) urls.push_back(url);
    }
    return urls;
  }

 private:
  static constexpr size_t kMaxCount = 64;

  bool IsRecent(TimePoint time) const { return environment_.GetTime() - time < 10s; }

  const LeaderEnvironment& environment_;
  std::map<std::string, TimePoint> probe_times_;
};

}  // namespace spindown
