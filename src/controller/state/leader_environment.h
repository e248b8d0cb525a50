#pragma once

#include "base/config/config.h"
#include "device/disk_profile.h"
#include "runtime/runtime.h"

namespace spindown {

// The runtime and the configuration of a controller process. It holds no state of the cluster.
class LeaderEnvironment {
 public:
  LeaderEnvironment(Runtime& runtime, const Config& config) : runtime_(runtime), config_(&config) {}

  Clock& clock() const { return runtime_.clock; }
  Clock& model_clock() const { return runtime_.model_clock; }
  Network& network() const { return runtime_.network; }
  Random& random() const { return runtime_.random; }
  Probes& probes() const { return runtime_.probes; }
  const Config& config() const { return *config_; }
  const DiskProfile& disk_profile() const { return disk_profile_; }
  // For the rest of the term.
  void SetConfig(Config config) { config_ = &(changed_config_ = std::move(config)); }

  TimePoint GetTime() const { return runtime_.clock.GetTime(); }
  // Converts model time to the unscaled time of clock(), on which the controller's timers run.
  Duration ToClockDuration(Duration model_duration) const {
    return std::chrono::duration_cast<Duration>(model_duration / config_->time_scale);
  }
  // Clock time after which a boot or a shutdown is considered to have failed.
  Duration GetBootTimeout() const {
    return ToClockDuration((config_->node.boot_time * 3 / 2) + disk_profile().GetNodeStartTime()) +
           20s;
  }
  Duration GetShutdownTimeout() const {
    return ToClockDuration(config_->node.shutdown_time * 2) + 5s;
  }

 private:
  Runtime& runtime_;
  const Config* config_;
  Config changed_config_;
  DiskProfile disk_profile_ = ResolveDiskProfile(config_->disk);
};

}  // namespace spindown
