#pragma once

#include "cli/command.h"

namespace spindown {

void AddStressCommand(Command root);

}  // namespace spindown
