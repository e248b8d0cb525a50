#pragma once

#include "cli/command.h"

namespace spindown {

void AddSimulateFaultsCommand(Command root);

}  // namespace spindown
