#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "cli/client_commands.h"
#include "cli/cluster_command.h"
#include "cli/command.h"
#include "cli/config_command.h"
#include "cli/credentials_command.h"
#include "cli/daemon_command.h"
#include "cli/manual_command.h"
#include "cli/metadata_command.h"
#include "cli/replay_command.h"
#include "cli/simulate_command.h"
#include "cli/simulate_faults_command.h"
#include "cli/stress_command.h"

namespace spindown {
namespace {

void AddCommands(Command root) {
  AddClusterCommand(root);
  AddStatusCommand(root);
  AddVolumeCommand(root);
  AddSnapshotCommand(root);
  AddScheduleCommand(root);
  AddBackupCommand(root);
  AddPowerCommand(root);
  AddNodeCommand(root);
  AddDiskCommand(root);
  AddEventsCommand(root);
  AddReplayCommand(root);
  AddSimulateCommand(root);
  AddStressCommand(root);
  AddDaemonCommand(root);
  AddMetadataCommand(root);
  AddUnlistedCommand(root);
  AddSimulateFaultsCommand(root);
  AddCredentialsCommand(root);
  AddConfigCommand(root);
  AddManualCommand(root);
}

}  // namespace
}  // namespace spindown

int main(int argument_count, char** arguments) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("spindown"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l %v", spdlog::pattern_time_type::utc);
  return spindown::RunCommandLine(argument_count, arguments, spindown::AddCommands);
}
