#pragma once

#include "cli/command.h"

namespace spindown {

void AddReplayCommand(Command root);

}  // namespace spindown
