#pragma once

#include "cli/command.h"

namespace spindown {

void AddSimulateCommand(Command root);

}  // namespace spindown
