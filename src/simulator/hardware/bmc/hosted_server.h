#pragma once

#include <memory>
#include <string>

#include "deployment/server_definition.h"
#include "runtime/posix/detached_process.h"
#include "runtime/posix/event_loop.h"
#include "simulator/hardware/bmc/agent_report.h"
#include "simulator/hardware/server_power_model.h"

namespace spindown {

// The counters of a server, as they are saved across restarts of the BMC simulator.
struct SavedServerMeters {
  std::string name;
  BmcReading reading;
  std::vector<DiskMeterReading> process_share;  // The part that the running process had reported.
};

// A server of the BMC simulator: a power model that controls a real process.
class HostedServer final : private ServerProcess {
 public:
  // The referenced objects must outlive the server.
  struct Host {
    EventLoop& loop;
    Clock& model_clock;
    const Config& config;
    const std::filesystem::path& state_directory;
  };

  // The server is on if its process still runs, and off otherwise.
  HostedServer(Host host, ServerDefinition definition, std::string system_uuid,
               const SavedServerMeters& saved);

  ServerPowerModel& model() { return model_; }
  const ServerDefinition& definition() const { return definition_; }
  bool has_process() const { return process_ != nullptr; }
  // True if the last process, also of a previous BMC simulator, ended deliberately.
  bool HasShutDown();

  void SetDefinition(ServerDefinition definition) { definition_ = std::move(definition); }
  SavedServerMeters SaveMeters();

 private:
  uint32_t Start() override;
  void RequestShutdown() override;
  void CutPower() override;
  std::vector<DiskMeterReading> ReadDiskMeters() override;

  void RefreshReport();
  // Sends `signal_number`, and SIGKILL if the process still runs after `timeout`.
  Task<> EndProcess(int signal_number, Duration timeout);
  Task<> WaitForExit();

  Host host_;
  ServerDefinition definition_;
  std::filesystem::path report_path_;
  std::unique_ptr<DetachedProcess> process_;
  bool is_shutdown_requested_ = false;
  bool is_power_cut_ = false;
  AgentReport report_;
  std::vector<DiskMeterReading> last_readings_;
  ServerPowerModel model_;
  TaskScope kill_timers_;
  TaskScope exit_monitor_;
};

}  // namespace spindown
