#pragma once

// The command groups that call the HTTP API. Each is defined in the file of its name.

#include "cli/command.h"

namespace spindown {

void AddStatusCommand(Command root);
void AddEventsCommand(Command root);
void AddVolumeCommand(Command root);
void AddExportCommands(Command volume_group);
void AddLatencyCommand(Command volume_group);
void AddScheduleCommand(Command root);
void AddSnapshotCommand(Command root);
void AddBackupCommand(Command root);
void AddNodeCommand(Command root);
void AddDiskCommand(Command root);
void AddPowerCommand(Command root);
void AddUnlistedCommand(Command root);

}  // namespace spindown
