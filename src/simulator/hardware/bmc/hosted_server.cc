#include "simulator/hardware/bmc/hosted_server.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>

#include "base/files.h"
#include "power/system_uuid.h"

namespace spindown {
namespace {

constexpr Duration kShutdownTimeout = 10s;
constexpr Duration kPowerCutTimeout = 1s;

// An adopted process reports its share again, so the counters continue without it.
BmcReading GetInitialReading(SavedServerMeters saved, const DetachedProcess* process) {
  BmcReading& reading = saved.reading;
  if (process == nullptr || std::cmp_not_equal(process->process_id(), reading.process_id)) {
    return reading;
  }
  saved.process_share.resize(reading.disks.size());
  for (size_t index = 0; index < reading.disks.size(); ++index) {
    const DiskMeterReading& share = saved.process_share[index];
    reading.joules -= share.joules;
    reading.disks[index].joules -= share.joules;
    reading.disks[index].spin_up_count -= share.spin_up_count;
  }
  return reading;
}

}  // namespace

HostedServer::HostedServer(Host host, ServerDefinition definition, std::string system_uuid,
                           const SavedServerMeters& saved)
    : host_(host),
      definition_(std::move(definition)),
      report_path_(host.state_directory / (definition_.name + ".report")),
      process_(DetachedProcess::Find(GetServerPidPath(host.state_directory, definition_.name))),
      model_(host.model_clock, host.config, *this, GetInitialReading(saved, process_.get())) {
  model_.SetSystemUuid(std::move(system_uuid));
  if (process_) model_.PowerOnImmediately();
}

bool HostedServer::HasShutDown() {
  RefreshReport();
  return report_.has_shut_down;
}

SavedServerMeters HostedServer::SaveMeters() {
  BmcReading reading = model_.GetReading();
  return {definition_.name, std::move(reading), last_readings_};
}

uint32_t HostedServer::Start() {
  exit_monitor_.CancelAll();
  kill_timers_.CancelAll();
  if (process_ && is_power_cut_) {
    // The boot was shorter than the time that the previous process took to tear its writes.
    process_->SendSignal(SIGKILL);
    process_->WaitForExit(kShutdownTimeout);
    process_.reset();
  }
  is_power_cut_ = false;
  is_shutdown_requested_ = false;
  report_ = {};
  last_readings_.clear();
  if (!process_) {
    std::ignore = std::remove(report_path_.c_str());
    setenv(AgentReport::kPathVariable, report_path_.c_str(), /*replace=*/1);
    setenv(kSystemUuidVariable, model_.system_uuid().c_str(), /*replace=*/1);
    setenv(AgentReport::kOffSlotsVariable, absl::StrJoin(model_.GetOffSlots(), ",").c_str(),
           /*replace=*/1);
    auto started =
        DetachedProcess::Start({definition_.arguments, definition_.log_file,
                                GetServerPidPath(host_.state_directory, definition_.name)});
    if (!started) {
      spdlog::error("server {} did not boot: {}", definition_.name, started.error().message);
      return 0;
    }
    process_ = *std::move(started);
  }
  const pid_t process_id = process_->process_id();
  exit_monitor_.Spawn(WaitForExit());
  return process_id;
}

void HostedServer::RequestShutdown() {
  if (std::exchange(is_shutdown_requested_, true)) return;
  kill_timers_.Spawn(EndProcess(SIGTERM, kShutdownTimeout));
}

void HostedServer::CutPower() {
  is_power_cut_ = true;
  if (process_) kill_timers_.Spawn(EndProcess(SIGPWR, kPowerCutTimeout));
}

std::vector<DiskMeterReading> HostedServer::ReadDiskMeters() {
  RefreshReport();
  const Duration age = std::max(host_.loop.clock().GetWallTime() - report_.time, Duration::zero());
  last_readings_.resize(report_.disks.size());
  for (size_t index = 0; index < report_.disks.size(); ++index) {
    DiskMeterReading reading = report_.disks[index];
    const double watts = IsSpinning(reading.state)
                             ? ResolveDeviceProfile(host_.config, index).idle_watts
                             : reading.watts;
    reading.joules = std::max(reading.joules + (watts * ToSeconds(age) * host_.config.time_scale),
                              last_readings_[index].joules);
    last_readings_[index] = reading;
  }
  return last_readings_;
}

// Keeps the previous report if the file is absent or the read overlaps a write.
void HostedServer::RefreshReport() {
  const Result<std::string> bytes = ReadFile(report_path_);
  if (!bytes) return;
  if (auto report = UnwrapRecord<AgentReport>(Payload::FromBytes(*bytes))) {
    report_ = *std::move(report);
  }
}

Task<> HostedServer::EndProcess(int signal_number, Duration timeout) {
  process_->SendSignal(signal_number);
  process_->SendSignal(SIGCONT);
  co_await host_.loop.clock().SleepFor(timeout);
  process_->SendSignal(SIGKILL);
}

Task<> HostedServer::WaitForExit() {
  co_await host_.loop.WaitUntilReadable(process_->descriptor());
  kill_timers_.CancelAll();
  process_.reset();
  if (is_power_cut_) co_return;
  if (is_shutdown_requested_ || HasShutDown()) co_return model_.HandleShutdown();
  spdlog::warn("the process of server {} has crashed; see {}", definition_.name,
               definition_.log_file);
  model_.HandleCrash();
}

}  // namespace spindown
