#pragma once

#include "cli/command.h"

namespace spindown {

void AddDaemonCommand(Command root);

}  // namespace spindown
